# F668: a waiting machine reported an outage, and two damaged files named no remedy

**Found by** an independent, model-run test of the clients, as leads.

**How it showed.** In the tests only. A machine that had been online, and then waited for another one with the same key, displayed "The network does not answer".
A damaged `device.json` or an empty `used-examples.msgpack` ended `check` and `contribute` with only the decoder's message.

**Cause.** The display measured silence from the last reply, and a refusal is none. Both files were read without a remedy.

**Fix.** While refusals arrive, the status says that another machine uses the account. A damaged `device.json` is replaced, with a warning, since it holds only a random id and a counter.
The record of used examples cannot be rebuilt, so its error says to restore it, or to delete it and continue with new data.

**Cost.** A new device id is another device, which waits until the old one is offline.

**Tests.** The first three of `tests/contributor/test_misleading_reports.py`.

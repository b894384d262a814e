# F40: one false `seen_time_ms` made others pay for an outage

**Found by** reasoning in [the journal](../fees.md), and shown on real processes by an independent, model-run test of the record of clients' requests.

**Symptom.** During a loss of all replies, an account without a ticket reported a time in the future. Three honest turns paid 10 to 61.

**Cause.** The leader took any increasing value for a round trip.

**Fix.** `AcknowledgmentVerifier` remembers the times of the replies to each account with a ticket or a turn. A poll counts only if it names one of the last half
lease, so replies cannot be stored for later. A recent or future time that the account never got suspends it for 60 s, which leaves one wrong guess a minute.

**Rejected.** A random token in each reply. Released clients echo none, so every expiry among them would be free, and accepting polls without it fixes nothing.

**Cost.** Up to 32 integers for each online account. An account without a ticket counts only while a member is the only called or assigned device. Ignoring it even then made that member's dropout free. Ledger time is no secret: an account that
predicted every step of the leader's clock to the millisecond would still count. So does one that really is connected, because the others' failure then looks like that of their own links.

**Test.** `scheduling/test_outages.py::test_one_account_cannot_hide_an_outage`, with four kinds of claim, each of which fails without the fix.

## Found in the fix

An independent, model-run attempt to break it showed that stalls were free in small networks. The leader did not record replies to an account without a ticket, which every contributor is after its verdict.
The honest acknowledgment of such a reply then suspended it. Every reply is now recorded, and only the acknowledgment is filtered.
`scheduling/test_outages.py::test_device_that_was_idle_between_tickets_still_refutes_an_outage` fails without that.

**Removed tests.** Commit 2f2e6659 ("Delete the tests of fees and fault attribution") removed `test_one_account_cannot_hide_an_outage`,
`test_device_that_was_idle_between_tickets_still_refutes_an_outage`.

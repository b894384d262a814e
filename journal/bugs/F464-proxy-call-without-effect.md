# F464: the documented call of `use_system_proxies` had no effect

**Found by** an independent, model-run test of the clients (promises K17 and K18).

**How it showed.** A Python client that followed the manual connected directly, and so revealed its address.

**Cause.** The function was a generator's context manager, which does nothing outside `with`.

**Fix.** The call applies the settings at once. Its result still restores them at the end of a `with`. Correcting only the manual would have left existing programs unprotected.

**Cost.** None.

**Test.** `contributor/test_proxy.py::test_plain_call_enables_the_proxy`.

# F84: one address took all download slots

**Found by** an independent, model-run test of the HTTP layer (promise S18).

**How it showed.** One address stalled 128 downloads without ALPN and 128 with `mirelay-turn/1`, and every other address got `overloaded`.

**Cause.** An address has two quota keys, and each could use half of a total. Long polls and rebuilds were alike.

**Fix.** The key for claimed turn traffic gets half of an address's concurrency, so both together have three quarters of a total.
One shared limit was rejected: a flood behind a NAT would then block a called device before it proves its priority.

**Cost.** None for proven turn traffic, which uses its account's key. Two addresses can still use up a total, as documented.

**Test.** `test_both_keys_of_an_address_stay_below_a_total` in `tests/replica/serving/test_quota_routes.py`.

# F2234: a sponsored link kept an earlier deposit

**Found by** two independent, model-run tests: of the upgrade from 0.4.0, and of concurrent commands.

**Symptom.** Newcomers got 400 credits for a deposit of 800, if 0.4.0 had changed the deposit, or if `set` overlapped `link --sponsor`.

**Cause.** Only `set` renewed the link's voucher, and only once.

**Fix.** `activate-rules` and a `link` that changes the enrollment renew it too, until it equals the deposit. Of two concurrent commands, the later one therefore sees both changes.

**Test.** `end_to_end/test_join_link.py::test_command_renews_a_link_with_an_earlier_deposit`

# F22: another account could redeem a voucher of 0.1.0 after a restore

**Found by** an independent, model-run test of restores, with the reproduction `keyless_voucher_redeemed_by_other_account`.

**How it showed.** The owner redeemed the voucher, a restore lost that entry, and another account redeemed what the public
ledger had shown. It withdrew 5,000 credits, and the owner got `voucher_redeemed`.

**Cause.** Such a voucher has no redemption key, so its redemption publishes all of it.

**Fix.** After that, the owner and a stranger know the same bytes, so no replica can tell them apart. The leader therefore
refuses keyless vouchers once the ledger may have lost entries. The refusal names the command with which the operator, who
knows whom she gave the voucher, issues one with a key: `network voucher AMOUNT --serial SERIAL`. The ledger takes a serial once,
so she need not find out whether the old one was redeemed.

The full stop of the upgrade from 0.1.0 can be a cold start too. It is recorded under rules version 1, and does not count, since
the upgrade must keep vouchers valid. A restored backup of 0.1.0 looks the same, so there the vouchers end with
`network accept-restore` under rules version 3.

**Rejected.**
- Refusing only while payouts are held: the stranger would wait for the next batch.
- Proving knowledge of the operator's signature without publishing it: that needs cryptography of our own, and does not help a
  voucher that an earlier release has published.

**Cost.** A reboot of most replicas cannot be told from a restore, so it also ends unredeemed vouchers of 0.1.0. Their credits
are not lost, but each owner must ask for a new one.

**Test.** `tests/end_to_end/test_lost_entries.py::test_published_keyless_voucher_is_refused_and_can_be_reissued`.

**An independent, model-run attempt to break the fix** restored a backup that 0.1.0 had written. Between the first
`accept-restore` and `activate-rules`, another account withdrew 5,000 credits (the reproduction `old_backup_admits_keyless_voucher`).
This is open, and no fix was built. Counting a cold start under rules 1 would end all vouchers at an ordinary upgrade. A marker
from `backup restore` reaches only the restored replica, which need not lead, and rules 2 have no entry for it.
`docs/recovery.md` states the gap, and how to avoid it. `tests/releases/test_restored_vouchers.py` is an expected failure.

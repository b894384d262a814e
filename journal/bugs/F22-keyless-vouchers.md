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
the upgrade must keep vouchers valid.

**Rejected.**
- Refusing only while payouts are held: the stranger would wait for the next batch.
- Proving knowledge of the operator's signature without publishing it: that needs cryptography of our own, and does not help a
  voucher that an earlier release has published.

**Cost.** A reboot of most replicas cannot be told from a restore, so it also ends unredeemed vouchers of 0.1.0. Their credits
are not lost, but each owner must ask for a new one.

**Test.** `tests/end_to_end/test_lost_entries.py::test_published_keyless_voucher_is_refused_and_can_be_reissued`.

**An independent, model-run attempt to break the fix** restored a backup that 0.1.0 had written. Between the first
`accept-restore` and `activate-rules`, another account withdrew 5,000 credits (the reproduction `old_backup_admits_keyless_voucher`).

- **Cause.** The restore and the upgrade's full stop were the same entry, a cold start under rules 1.
- **Fix.** A replica that starts with an empty, restored or damaged log, or with `--trust-disk`, creates `data/log-replaced`,
  and reports that in its `AppendReply`. Unless a majority reports an intact log, the leader adds `payout_hold_changed` to the
  upgrade's entry. That entry has rules 2, so it suspends the vouchers before the first request. The file survives a restart in
  between, and the replies reach a leader whose own log is intact.
- **Rejected.** Counting every cold start under rules 1 ends all vouchers at an ordinary upgrade on macOS or after a reboot.
  An entry appended by `backup restore` would compete with a surviving log. A separate entry after the upgrade can be lost in a
  change of leader.
- **Limit.** Disks of 0.1.0 that return from a snapshot, or whose restore has already run under 0.1.0, are byte for byte those
  of a reboot. There the refusal starts with `accept-restore` under rules 3.
- **Cost.** One trailing field, which 6b06b76 ignores, and one empty file. The verifier of 6b06b76 refuses such an upgrade entry.
- **Test.** `tests/releases/test_restored_vouchers.py`.

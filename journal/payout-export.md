# Payout export

## Problem

A withdrawal only records that the operator owes money. The first release told her to read
`credits_withdrawn` events from a ledger export, which pays twice after any slip in her own
bookkeeping. The export must survive a crash, a rerun, a second operator machine and a restored ledger.

The design of 0.4.0 is [below](#one-rule-without-state). The next two sections describe its predecessor.

## Options for 0.1.0

Only the last was built.

| Option | Failure |
|---|---|
| A cursor file in the operator's directory | A second machine, or a restored directory, has an older cursor. |
| A cursor in the ledger, advanced by "export what is new" | After a crash between the commit and the write, the rerun exports the next batch, and the first is never paid. The command cannot know whether its last file reached the bank. |
| Marking each withdrawal as paid, by request id | A restore can remove the withdrawal. The credits return, and she withdraws them again under a new id. |
| Numbered batches that the operator names, with totals per account | See the next section. |

The number comes from the payment system, which is the only party that a restore does not roll back.
Asking for batch 7 from a ledger with 5 reveals the restore. The ledger takes each number once, with
the file's hash and the count of withdrawals covered, so the request has a constant size. Any machine
recomputes the file from the withdrawals and checks the hash.

Amounts are the account's withdrawn total minus her paid total, so a payment whose withdrawal was lost
is subtracted from her next one. That needs the lost batch's file. The copy in `operator/payouts/` is
the CSV itself, so the file that went to the bank also serves.

## A number that is reused after a restore

The first version had a limit. If the ledger lost batch 5, and the operator asked a machine without its
copy for batch 5, nothing that the command could read knew of the first. It wrote a different batch 5 and
called it new, although the help text promises the same file for the same number. An end-to-end test
reproduced that with a real backup. The root cause is that the ledger did not know that it was restored.

| Option | Failure |
|---|---|
| An option that every new batch needs | It would be typed by habit, also after a restore. |
| One directory that may create batches | A restore also undoes the record of a handover, and that directory can be an old copy itself. |
| The same `payment_id` for the same credits | The two files can divide an account's credits differently, and not every payment system has idempotency keys. |
| `backup restore` appends an entry | With the old term it conflicts with a surviving log, and with a new term it beats a newer one. |
| `backup restore` leaves a marker file | That replica may not lead. It also misses `--accept-data-loss`, and one outdated survivor beside two empty disks. |
| **Consensus marks a cold start** | Chosen |

Committed entries can be lost only in an election that no ACTIVE majority decided. That leader sets a flag
in its first entry, so the flag commits before anything else of its term. A separate proposal would have
left a window for a crash. The ledger then refuses a new batch until the operator confirms its number.
Recording a lost batch again from its file does not end the hold, because a later one may be lost too.

The price is one needless confirmation after a majority reboots. The network's first election is exempt,
so a log that has only the genesis entry is no longer backed up. A false confirmation still repeats a
payment: only the payment system knows the truth. The machine with the copy then refuses to go on.

## One rule without state

By 0.3.0 the exporter had 854 lines: recorded batches, copies with hash files, holds, confirmations, corrections and
advice for settling by hand. Eighteen bug entries concern it, most of them found in the fix of another. It still paid one
voucher of 5,000 twice on three real replicas, although every statement of the operator was true (U1): after a restore,
a second account redeemed it. A directory without a correction's file repeated paid credits (U5), and so did an unnoticed
rollback ([F852](bugs/F852-unreported-rollback.md)) and a habitual confirmation ([F480](bugs/F480-output-of-lost-batch.md)).

The common cause: the ledger and the operator directory know what was *exported*, and a restore rolls both back. Only the
payment system knows what was *paid*. The old code asked it only after it had detected a loss, so each undetected loss was
a double payment, and each detected one a procedure that nobody had practised. Now every export takes the paid rows, and is
a function of them and of the current ledger. It records nothing.

| Rejected design | The case that breaks it |
|---|---|
| Withdrawals minus paid, for each account | U1: the second account was paid nothing. |
| Totals for each payout reference | The second account gives another reference. |
| Total payments of at most the ledger's `funded` | The reward pool and idle balances leave room for the second payment. When the limit does bind, it stops whoever withdraws last, who is honest. |
| One cumulative sum from the payment system | It shows that something is missing, but not for whom. |
| Redeemed serials in the ledger's batch, or in the operator directory | They are lost in the same restore as the redemption. |
| Commit corrections to the ledger; require three replicas | A repeated recovery loses the correction, and U1 had three replicas. |
| Void all vouchers at a restore | Honest holders lose theirs, and an unnoticed rollback voids none. |
| A voucher belongs to the first account that was paid from it | A is paid 100 of 5,000, and B redeems it after a restore. Nobody can get the other 4,900. |
| Charge the second redeemer, and keep charging the payee | A is paid voucher 1. After a restore B redeems it, and A redeems voucher 2. One payment is deducted twice, and voucher 2 is never paid. |
| Attribute a payment to the account's oldest voucher | A payment of 0.3.0 names no voucher, so the oldest looks unused. The voucher that really funded the payment can then be paid again. |
| Attribute it to the newest | A withdrawal that survives the restore is attributed to a lost voucher, and is due again once another account redeems that. |
| `payment_id` from the account's paid total, as in 0.3.0 | Of two rows, only the second is paid. The next export reuses its id, and the payment system drops the row. |
| `payment_id` from the batch number | A row that is paid late is also in the next batch, under another key. |

These were rejected on paper, by the case shown. What was built:

- Withdrawals use up the vouchers that were redeemed before them, oldest first, and each row names those parts. A paid part is
  charged to the voucher's redeemer in the current ledger. Each paid credit is charged exactly once, and no voucher funds more than its amount.
- While nobody has redeemed the voucher again, the payee is charged. Charging nobody would pay twice if the operator replaces the lost voucher with a new serial.
- `payment_id` is the first hash of network, account, reference and a counter that is not paid yet. All exports agree on it until it is paid.
- The batch number remains only to detect a forgotten file. A checksum in each row detects another network's file, and a cleared `vouchers` cell.
- A batch that an earlier release recorded counts as paid in full. Its rows have other ids, so a row that is missing from its
  file would otherwise be paid again, and no idempotency key would stop that.

**Results.** The reproduction of U1 pays 5,000 and 0. In 40 random histories of 100 steps, with silent rollbacks, shared vouchers, partial
payments and resubmitted files, the total paid equals the sum of the vouchers. Of 62 generated variants of a file, 30 gave the
same payments, 31 were refused with their cause, and one had no rows. Exponents are now refused, because a spreadsheet rounds when it writes one.

**Costs.** Every export needs the paid files, and reads the whole ledger, since no route lists redemptions. In one run without the download,
10,000 entries with 5,000 encrypted withdrawals took 0.8 s.

**Limits.** A restore returns paid rewards to the pool, which pays them again for other turns. Refusing that would leave honest work
unpaid, so the operator bears it, and the command reports the amount. The same holds for a challenger's share of a deposit that came from a voucher that was
redeemed again. An omitted row cannot be told from an unpaid one, so only its unchanged `payment_id` protects it.

## Totals from the payment system

A review proposed to delete the paid files, and to pay each account its cumulative withdrawals minus one total that the payment system reports. Commit aaef76b4 has three variants in
`tests/operator/payout_designs.py`. Each ran on the real ledger, in histories of 80 actions by three accounts: turns, vouchers, withdrawals to two references, batches that are paid in part or
not at all, and restores of any earlier backup, also of an abandoned history. At the end all vouchers are redeemed and all credits withdrawn, and each account takes one more turn. An account may keep a lost reward that
it had withdrawn. Anything above that is a double payment, and anything missing, also of that last turn, is withheld.

| Histories of 100 (seeds 100 to 199) with a double / a withheld payment | Rewards | Own vouchers, rewards | Shared vouchers | Shared vouchers, rewards |
|---|---|---|---|---|
| The paid files of 0.5.0 | 0 / 28 | 0 / 16 | 0 / 0 | 0 / 13 |
| One total for each account | 0 / 30 | 0 / 14 | 34 / 34 | 0 / 19 |
| The same, and a restore writes off what exceeds the backup's debt to the account | 0 / 0 | 38 / 0 | 67 / 0 | 25 / 0 |
| One total for each voucher, and for an account's rewards between two restores | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |

With shared vouchers the bound is on the sum of all accounts, so lost rewards can hide a double payment. That explains the 0 in the second row's last column.

**No rule on totals by account can pass.** A was paid 100, a restore lost the credits' origin, and B now redeems a voucher of 100 and withdraws it. If A's credits were that voucher, B is due nothing. If they were a
reward, B is due 100. The ledger and the totals are the same in both cases. Voiding all vouchers at a restore would separate them, and withholds the honest ones.

So the export must know each payment's source, and the last variant shows that this suffices. As a product it needs one bank transfer for each source, and it would keep both the flows of vouchers and the reader of paid files, which
earlier releases' payments need. It would delete almost nothing. A row already carries several sources in one transfer, so rows now name their rewards too ([F2233](bugs/F2233-lost-rewards-are-withheld.md)).
They name turns instead of periods, which also covers a rollback that the ledger does not notice. That costs about 130 lines.

## Spreadsheets

Prefixing an apostrophe only before `=`, `+`, `-` and `@` leaves `007` to become 7, and cannot be
undone unambiguously. It is always added. CSV quotes do not help in locales where the spreadsheet
splits at semicolons: `a;=1` yields a cell that starts with `=`. Semicolons, quotes and control
characters are therefore percent-encoded. The tests split with three delimiters. No real spreadsheet
program was run.

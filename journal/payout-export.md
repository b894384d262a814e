# Payout export

## Problem

A withdrawal only records that the operator owes money. The first release told her to read
`credits_withdrawn` events from a ledger export, which pays twice after any slip in her own
bookkeeping. The export must survive a crash, a rerun, a second operator machine and a restored ledger.

## Options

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

## Spreadsheets

Prefixing an apostrophe only before `=`, `+`, `-` and `@` leaves `007` to become 7, and cannot be
undone unambiguously. It is always added. CSV quotes do not help in locales where the spreadsheet
splits at semicolons: `a;=1` yields a cell that starts with `=`. Semicolons, quotes and control
characters are therefore percent-encoded. The tests split with three delimiters. No real spreadsheet
program was run.

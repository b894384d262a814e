# Changing, restricting and closing a network

## Parameter changes

Parameters were part of the network id, so a wrong deposit meant a new network. A change must not alter
a turn that has begun, or lock more than a contributor expects.

| Option for open turns | Outcome |
|---|---|
| Apply a change once no turn is pending | Drains the pipeline, and accepted turns still need their old reward. |
| Copy the terms into each turn | Twenty fields in every record and presence reply. |
| Keep all revisions, and one number in the turn (chosen) | One lookup, which clients cache. |

The ledger's tests passed while the leader still read the current `lease_ms` for open turns. A shorter
lease would have expired a holder who polled exactly as she was told. The upload quota and the gate's
timeout had the same fault.

| Option for tickets after a raise of the deposit | Outcome |
|---|---|
| Cancel them | Discards up to 83 days of waiting. |
| Honour the old deposit | A raise against an attack takes a whole queue to act, and an old deposit with a new reward makes cheating pay. |
| Suspend them until the owner agrees (chosen) | Needs one number per account, and a check at each poll. |

The client version travels in the signed poll, and not in a header. A device can be ready before a
change and assigned after it without another request, so the leader must remember the version.

## Which parameters are refused

The design prototypes' gate accepted 25 to 44% of the data-free deltas that reached its slope test on
short turns. The rules therefore assume that a cheat passes every second time. They compare the reward
with both ways of failing, because an inconclusive verdict costs only `expiry_fee`. They do not make
history attacks unprofitable, which pass nearly always (history-attacks.md).

The first rule for uploads accepted `turn_timeout_ms=1001` for a turn of 1000 ms, because a test model
uploads in 1 ms. It now adds a second for the self-check and the commit.

## Closing

Paying accepted turns at once would pay before the window closes, so that an operator could cash a
backdoor by closing. Waiting for verdicts without a limit keeps deposits locked if the validators are
switched off, which is likely at the end. A second command to force the end depends on the operator
too. The ledger therefore voids what is left one gate timeout after the window, by itself. Half of the
random histories in the ledger's tests end this way, and must leave nothing locked.

One event cancels all tickets. An event for each would make one entry of tens of megabytes.

## Diagnosis

A validator with the wrong secret data exited before its first poll, so the leader could not tell it
from one that was switched off. It now reports the error first. An expired certificate allows no
request at all, so the status command recognizes a replica's by the failed handshake.

A replica serves its metrics on the public port that it already has. A validator otherwise listens on no
port, and its metrics server has neither TLS nor authentication, so it is off until the operator names an
address. `network status` needs none of it: the leader reports which validators poll.

## The slowest commands

With 40,000 accounts and 200M parameters, `ledger verify` took 46 s and `model export` 20 s. Every
`network` command but `init` took under 2.5 s, and about 0.5 s of each is imports. Three alternating
runs at a load average near 20:

| Change | Before | After |
|---|---|---|
| Request signatures in four threads, their share of 36,000 entries | 4.4, 4.5, 4.6 s | 1.6, 1.5, 1.5 s |
| The mean of eight versions in blocks of 1 MiB, in threads | 4.0, 4.0, 2.6 s | 0.9, 1.4, 1.7 s |

A first comparison of the whole `ledger verify` process showed almost no gain (7.7, 8.6 and 8.4 s
against 8.1, 6.8 and 8.3 s), so the threads need idle cores. The large inputs then took 34 and 14 s, in
one run each. What remains of `verify` is the serial replay, which includes the vouchers' signatures.

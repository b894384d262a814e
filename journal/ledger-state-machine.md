# The ledger as decide and apply

## Problem

Four parties need the same rules: the leader (to refuse a bad request before it costs a log entry),
every replica (to apply the log), the offline verifier, and tests. Rules written twice drift apart.

## Options

These were compared by reasoning, not by measurement.

| Option | Why not, or why |
|---|---|
| Handlers that validate and mutate, plus a separate precheck on the leader | Every rule exists twice. |
| The same handlers, run on a copy of the state for the precheck | A copy costs time in proportion to the number of accounts. |
| No precheck: log everything, refuse at apply time | Anyone could grow a log that is never compacted, at no cost. |
| **`decide_command(state, command) -> events` without mutation, and `apply_event`** | Chosen. The precheck is `decide_command` with its result dropped. The verifier replays commands and compares events. |

## Decisions that follow

**One uncommitted proposal at a time.** Pipelining would need a speculative state that is rolled back
at a leader change. The chain needs about five commits per turn, and batches of up to 128 requests
absorb registrations. The cost is up to one extra commit latency per request. Two signers can still
conflict inside one batch (a submission and its lease's expiry), so a refusal at apply time exists and
is recorded as `command_refused`.

**The request id is the hash of signer and payload.** Per-account sequence numbers need less state, but
two processes on one account then block each other, and a lost counter locks the account. Ids chosen by
the client need a rule for one id with two payloads. A content hash has neither case. The signature is
left out of the hash, because a signer can make many valid Ed25519 signatures of one message.

**A replay gets an error code with the original index**, not a second success. The client library turns
it into success. A caller who did not intend a retry finds out.

**Accounts exist only through vouchers.** Free registration would need its own flood defence.

**No floating-point value is hashed.** Languages print floats differently. Scores are integer
millionths, and the calibration is an opaque JSON string.

**The last line of an export carries the signed head.** A hash chain alone cannot show that lines were
removed from its end. A trailer line would break the rule of one entry per line.

**Priority among turns on one parent is turn id order.** A separate holder role would need a promotion
event whenever the holder fails.

**The challenge bond doubles with each open challenge.** The first idea was one open challenge per turn,
or a fixed number of slots. A cheater can fill either with cheap self-challenges until her window closes.
With doubling, the backlog is at most the logarithm of the funded credits, and shutting out a challenger
costs about that challenger's whole balance per round of verdicts.

**A challenge award is sponsored as far as the deposit was.** Otherwise a sponsored account could cheat,
challenge itself from a second account, and withdraw half of a deposit that was never withdrawable.

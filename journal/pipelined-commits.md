# The gate beside the first commit, and entries behind a barrier

## Problem

A version needed 4.7 entries, during whose commits nothing else was proposed. The gate started after the submission's commit, and both the
submission and the verdict often waited for an assignment, an audit or a payment. With a quorum 70 ms away, those waits were 129 ms of 813.

## Options

| Option | From the submission to the version | Cost |
|---|---|---|
| Before | Two commits and the gate, plus waits | |
| Hold the verdict until the submission commits | The longer of commit and gate, plus a commit | |
| Attach other commands to the two entries | No waits | A payment or an assignment waits for a submission, so an idle chain needs a second path. |
| Plan everything on the uncommitted fork | The gate and a commit | The scheduler's soft state would follow entries that can be lost, and refusals could reveal them. |
| **Let only submissions and verdicts pass a barrier (chosen)** | **The gate and a commit** | The other entries still commit one at a time, off the serial path. |

The leader offers the gate when it proposes the submission, and proposes the verdict as soon as its fork admits it. The log's order makes that safe: the
verdict cannot commit before the submission, and a follower appends neither without the segment. If the submission is lost, so is the verdict, and
`require_subject` refuses it for other content. A request that the fork refuses stays in the queue, and gets its answer from the committed state.

The waits fell from 129 ms to 12. The gate grew from 53 ms to 69 to 80, because the segment then arrives during it. [The handoff's transport](handoff-transport.md) has the runs.

## What had depended on the barrier

- **A restart infers commits from the log** ([F03](bugs/F03-backup-beats-salvaged-log.md)): any later entry proved the commit of a submission. With a verdict behind an uncommitted
  submission, a replica would have stored a false commit index. One predicate, `is_strict_barrier`, now serves both the proposer and that inference. It covers
  every entry that can release a blob, and nothing passes those. Release 0.5.0 has the old inference, and takes no part in a network of rules 6.
- **The scheduler plans only when every barrier is applied.** An acceptance is strict, so that happens at least once a version.
- **A follower that awaits a segment** would reject the verdict's entry, and the leader would send both again. It now adds that entry to the held request.

## The gate's validator

A job and its verdict add the validator's round trip to each version. Gates stayed wherever the first had run: 78 ms a version in one run, and 150 in another.
Validators now measure their round trip with pings on the channel, and a gate goes to the nearest that polls for gates, with a margin of 30 ms.
A gate whose claim is not renewed for 1.5 s goes to another validator. That took 4 s before.

## Checks

The deterministic simulator's validator now takes the job at the proposal. 320 new seeds, from 5000, had 2,189 early verdicts, 171 submissions behind an assignment, and no violation.
A new checker refuses any entry behind an uncommitted strict barrier, and the mutant `overtake_strict_barriers` shows that it can fail.
`benchmarks.promise_check run-server-faults --seconds 75 --seed 8`, without its two phases of link faults, had 67 versions and no violation.
A complete run with seed 7 passed through those phases without a failed assertion, but my time limit ended it before the final check.

## Open

A version still has about four barriers, which are uncommitted for 74 to 89% of the time at two versions a second. Tickets then wait 0.31 s instead of 0.23, and audits
0.22 instead of 0.19. One entry has one assignment, so that becomes the limit at about three versions a second.

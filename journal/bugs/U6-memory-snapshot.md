# U6: a replica that was restored with its memory voted with an old disk (F1031 remains)

**Problem.** The write counter is in memory, so a snapshot restores it together with the disk. In the simulator, the restored replica and a lagging one then replaced a committed entry.

| Option | Why not |
|---|---|
| The hypervisor's generation id | It depends on the hypervisor and the kernel, and no virtual machine was available to test it. |
| A step of the wall clock | It comes only after the next time synchronization, and ordinary steps would cost availability. |
| The leader reports the acknowledged index | Only the leader knows it, and the dangerous election happens without that leader. |

**Decision.** Peers observe each other's monotonic clock, which a restore sets back by the snapshot's age. Even a peer that was cut off ever since can extrapolate it. Every message carries a lower bound of its target's clock,
with 1% for drift. A delay only lowers the bound, so it causes no false alarm. The clock's id is stored with the write counter, so a restarted process is covered too.

**What failed.** Detection alone did not cover a restored leader. Before it hears anybody, it proposes other entries with the indexes and the term of committed ones. Its log then looks as new as the true one, and a lagging follower stores them.
- It now deletes its own uncommitted proposals. Deleting every uncommitted entry was rejected, because a suspension of most machines could then lose committed ones.
- A follower stores entries only within 1 s of a message whose clock met the bound. Requiring that of each message was rejected, because a batch on a slow link is always late.
- **That rule stopped a follower whose messages became over 2 s late (F1001),** for 100 times the excess. An unchanged test of the lag monitor found it. Adding the last message's delay to the
  tolerance was unsafe: it hid a restore in 1 of 400 seeds (9264). A late message now counts if it advances the clock and follows a confirmed one within 1 s. A review found that it must not vouch for other messages, or a long queue would cover a restore. After a sudden delay, the follower still stores committed entries, which a restored leader cannot have replaced. The table precedes this change. With it, 1 of 3,000 seeds fails (11751), as it does without: a restored leader's delayed message reached a peer that had restarted, which is F1031.

| `--schedule memory_snapshot`, from seed 5000 | Failed seeds |
|---|---|
| No detection | 105 of 200 with a safety error. Another 89 waited for a detection in vain. |
| Without the deletion | 91 of 200 |
| Without the follower's rule | 48 of 200 |
| Complete | 0 of 1,000, with 2,346 detected rollbacks |

The default schedule, `moved_replica` and `salvaged_log` passed 1,000 seeds each, and a false alarm fails a seed. The schedule keeps the peers running, and a restore takes 3 s in it.
Real processes were tested with a clock that goes back, but no real virtual machine was restored.

**Cost.** A machine whose clock stops for over 2 s, as in a suspension, recovers. If another replica of three is down then, the ledger waits for it.

**Restarted peers (F1031).** A peer's new process knew nothing of the old clock. An ACTIVE replica now stores its samples beside its write counter, at each new clock id and every 5 s, and a trusted start reads them.
They are deleted with the counter, so they always refer to the same local clock. That costs one small write in memory every 5 s.

The schedule `suspension` then raised a false alarm in seed 9. The simulator gave a suspended machine its 2,744 ms back at the next start of its process, which no monotonic clock does, so the schedule now keeps the offset.
It and `memory_snapshot` passed 300 seeds each, as did the default schedule.

**What remains.** A peer that has rebooted or recovered has no samples. It and the restored replica then have exactly the state of a history in which that replica was cut off at the snapshot, and in which they must elect a leader.
Samples on disk would need the time that passed during the reboot, which only the wall clock has. A snapshot that is younger than the tolerance of 2 s is likewise equal to a pause of the clock, and no tolerance helps against a shorter one.
Samples on disk with the wall clock's time are untried: they would cover a rebooted peer, but not one with a new disk, and a step of that clock would raise a false alarm.
Only the hypervisor knows, and its generation id could not be tried without a virtual machine. [docs/consensus.md](../../docs/consensus.md#memory-snapshots) lists the other limits.

**Tests.** `tests/consensus/test_memory_snapshots.py`, with an expected failure for each of those two cases, and `tests/end_to_end/test_lost_machines.py`. Queued messages and a hypervisor that advances the clock have no test.

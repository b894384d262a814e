# F1560, F1561: two figures that assumed segments of 2.25 bits

**Found by** reading every constant that counts versions, for segments of 3 MB and snapshots of 100 MB.

## F1560: a mirror deleted a snapshot during its download

**Cause.** `mirror publish` deleted a snapshot 32 versions after it, which is 16 after a newcomer can last select it. At 2.25 bits a parameter, the slowest
link that can follow the head needs 14 versions for a snapshot. At 0.96 bits it needs 33. Its remaining chunks then came from a replica, which may have to rebuild the version.
The publisher also deleted only the snapshot 32 versions before one that it published, so each outage left up to two behind for ever.

**Fix.** A snapshot stays until the segments after its successor are as large as it is. Each publication deletes all older ones since the last deletion.
A new process searches the last 256 versions, because listing a bucket needs a permission that publishing does not. After a longer stop, a few snapshots still remain.

**Cost.** A mirror holds up to four snapshots instead of two at 0.96 bits.

**Test.** `tests/client/test_publishing.py`.

## F1561: `network init` omitted checkpoints from the disk estimate

They add 11% at 2.25 bits, and 26% at 0.96. The estimate now includes them. `test_dry_run_estimates_a_day_and_writes_nothing` checks it.

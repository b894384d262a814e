# F500: a downgrade hid a lost log write

**Found by** a model-run review of the write counter. A unit test showed it; no run on real processes has.

**How it showed.** A replica ran this release, then 6b06b76 through an election, and lost its last write before it was upgraded again. It recorded no loss.
It still had to recover, but a majority of such replicas would have continued without the operator's consent.

**Cause.** A disk whose term exceeds the counter's has run on another machine, so it has lost nothing. That term is in a file of its own, which 6b06b76 does not update.

**Fix.** The file also names the process of the counter's write. If the counter names another one, the file is ignored.

**Cost.** One more small write to memory at each start. A disk that is downgraded, moves and returns is taken for one that has lost a write, and recovers from its peers.

**Test.** `tests/replica/test_disk_trust.py::test_write_that_is_lost_during_a_downgrade_is_recorded`.

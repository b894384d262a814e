# F2202: a salvage wrote a log on which every start crashed

**Found by** an independent, model-run test of the salvage. Release 0.4.0 has it too.

**Symptom.** One sector of one replica's log failed some of its reads. After the salvage, each start ended with `IndexError: range [129, 193) is outside a log with last index 154`, also on a healthy disk.

**Cause.** The salvage counted the prefix in one pass and copied it in another, and both suppress read errors. The hard state came from the first, so its commit index could exceed the copy.

**Fix.** The hard state is derived from the last entry that was written. A short copy is repeated once, with a new choice of the reader. A start treats a commit index above the last index as damage, which repairs the logs of earlier salvages.

The scan without a freelist had the same mistake: one pass checked the chain against the state row, and after a read error the next could continue with a replaced entry on a free page. It now yields only the entries whose checksums were checked. Only a unit test showed this.

**Cost.** A short copy doubles the salvage's reads. The scan without a freelist holds one checksum per entry in memory. A sector that fails repeatedly still ends the prefix, even if a later read would succeed.

**Test.** In `tests/consensus/test_log_salvage.py`: `test_salvaged_state_matches_a_copy_that_a_read_error_shortened`, `test_commit_index_above_the_last_index_is_salvaged` and `test_intermittent_read_error_selects_no_replaced_entry`.

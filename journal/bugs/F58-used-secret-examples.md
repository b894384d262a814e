# F58: `rotate-secret` accepted used examples

**Found by** an independent, model-run test of real data and custom tasks (the reproduction
`rotate_secret_accepts_used_examples`).

**Symptom.** It committed 1,049 of the first secret dataset's 1,050 photos, and then the training data.

**Cause.** The ledger compares only whole hashes, and nothing remembered examples.

**Fix.** `init` and `rotate-secret` write a record of each dataset to `operator/used-examples/`: its ids and aliases,
and the signatures that recognize re-encoded photos. For a task without ids, it has the content hashes of up to 4,096
examples. A rotation is refused if over 1% of its dataset is in one record. Discrete data has equal examples by chance,
so the record's own share of duplicates is subtracted, with four standard errors. A record is written before the commit
and counts only after it, so an interruption neither loses it nor blocks a corrected dataset. Datasets in local
validator directories that lack a record get one first.

**Rejected.** Ids in the ledger: anyone could test whether a photo is secret. Refusing one shared example: the operator
cannot find it, and text has boilerplate. Requiring the training data as an argument on older networks: it breaks the
documented command for operators who have deleted that data.

**Cost.** About 200 bytes per photo, and up to 4,096 single loads per dataset. **Still open:** a network of an earlier
release has no record of its training data, or of secret datasets that no local validator directory holds. An expected
failure shows the former.

**Test.** `tests/operator/test_rotation.py` and `tests/operator/test_used_examples.py`.

## Follow-up: partial copies, copied rows and shifted text

**Found by** an independent, model-run attempt to break this fix (the reproduction
`interrupted_rotation_cannot_be_repeated`, and `duplicate_rows_hide_reuse` and `rotate_secret_accepts_shifted_text`).

**Partial copies.** A regression. A command that was killed while it copied a directory left a part of it, with another
fingerprint. The repetition recorded that part as used, and refused its own dataset for good. A rotated path is now
skipped if its name matches the new hash or a record, which is written before the copy. An atomic rename alone would not
cover the partial copies of earlier releases.

**Copied rows.** With 500 repeats in 4,000 training rows, a dataset with 25% training rows passed, because every repeat
counted as chance. Chance produces duplicates in the new dataset too, so its rate of equal pairs now bounds the
allowance. The reproduction is refused with an estimate of 22%. The cost: discrete data whose duplicates were removed
only from the new dataset gets almost no allowance.

**Shifted text.** One new first line changed every id. A text record now has the hashes of its 32-byte blocks, and 4,096
new sequences are searched for them at every offset (`operator/text_overlap.py`). The share that repeats within either
dataset is subtracted. The reproduction's two datasets are refused with estimates of 96% and 93%. Content-defined chunks
were rejected, because a pack does not keep the order of its sequences. The record grows by a quarter of the text's size.

The block search refused none of 45 random splits by file (three corpora, sequences of 16, 64 and 256 bytes, five seeds).
At 64 bytes, its estimate was below zero by 1 to 3 points on this journal, 22 to 27 on Python's standard library and 13 to
42 on C headers. That margin can hide shifted reuse. The comparison of ids refused all 15 splits at 16 bytes and the C
headers at 64, where over 1% of the sequences are equal.

**Test.** `test_partial_copy_uses_no_examples`, and `tests/operator/test_used_examples.py`.

## Follow-up: copies that look like chance

Copied rows in both datasets hid reuse, and so did repetitive text, because every repeat counted as chance.

- Chance also produces triples. An example's number of matches follows a mixture of Poisson distributions, so
  p1² ≤ 2 p0 p2. The allowance is now cut to that bound, with three standard errors. With four, the repetitive text still passed.
  No fresh pair of discrete datasets was refused in 1,800 trials (2,000 examples, 3,000 to 100,000 values).
- Real code has enough triples to keep a large allowance. A text source of which 95% matches now counts in full, unless
  most of it occurs three times in the record. That exception came from generated files of torch, which a first version refused.
- [F482](F482-fresh-text-refused.md) replaced the allowance for equal sequences.

Ten new seeds each split up to 300 distinct files 2:1. The reuse adds old files of at least 10% of the new text's size, each with a new
first line. The table has the refusals of 10, before and after. Reuse without the new line was always refused, before and after.

| Corpus | Fresh, 16 bytes | Fresh, 64 | Fresh, 256 | Shifted reuse, 64 | Shifted reuse, 256 |
|---|---|---|---|---|---|
| The journal of 6b06b76 | 0, 0 | 0, 0 | 0, 0 | 10, 10 | 10, 10 |
| Python's standard library | 10, 0 | 0, 0 | 0, 0 | 0, 10 | 0, 10 |
| torch's Python files | 10, 0 | 0, 0 | 0, 0 | 0, 10 | 0, 10 |
| C headers | 10, 0 | 6, 1 | 0, 1 | 5, 10 | 0, 10 |

**Still open.**
- Two samples with replacement from one table are exactly what a discrete distribution produces. No test of equality separates them.
- An earlier release stored nothing of `training_data`, so no check of it is possible. It has an expected failure. Refusing until
  the operator supplies that data would stop the documented command on every such network, also when a secret has leaked.

## Follow-up: short sequences

With 16-byte sequences, only 8-byte blocks can be compared, and about 80% of fresh sequences match one at some offset. But a copied file has one shift. At that offset
all its blocks match, and those that would have missed match exactly once. A source now counts as copied if one offset has at most a tenth of the median offset's misses,
that median is at least 8, and at least half as many blocks match once. The last condition excludes records of a fixed width.

The rule was written before any measurement, and checked on seeds 0 to 3. Seeds 100 to 109 then used the splits above, with a new first line of a random length:

| Corpus | Fresh, 16 bytes | Fresh, 32 | Shifted reuse, 16 | Shifted reuse, 32 |
|---|---|---|---|---|
| The journal of 6b06b76 | 0, 0 | 0, 0 | 0, 10 | 10, 10 |
| Python's standard library | 0, 0 | 0, 0 | 0, 10 | 0, 10 |
| torch's Python files | 0, 0 | 0, 0 | 0, 10 | 0, 10 |
| C headers | 0, 1 | 0, 1 | 0, 10 | 0, 10 |

**Cost.** One split of C headers is refused at each length, as at 64 and 256 bytes. Whether it has a near copy was not examined. A file with too few sampled sequences, or with
insertions throughout, still passes. The expected failure in `tests/operator/test_used_examples.py` passes unchanged.

**The training data of an earlier release stays unknown.** Its only trace is version 0. In the expected failure's network, that has a loss of 1.181 on the training rows and 1.197 on fresh ones, and
a dataset of 1,000 rows has a standard error of 0.087. So even a complete reuse is invisible, and everything else that the command can read is equal in both cases.

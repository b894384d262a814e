# F1743: `epsilon` was untrue

**Found by** a model-run comparison with OpenDP's documentation, and a model-run review of the journal.

| Symptom | Cause | Fix |
|---|---|---|
| The noise for epsilon 8 gave 17.7. | It assumed that an example is added or removed. A turn reads a public number of examples, so one replaces another. | The sensitivity is 2, which doubles the noise. |
| A failed or undone turn spent epsilon again. | Only the lineage used examples up, but the operator sees every upload. | Under `epsilon`, an example is used for ever before the first byte of its upload. |
| A running client went on when the operator removed `epsilon`. | The notice came only before an account's first turn. | The state directory records the epsilon that was shown. Weaker terms stop the client before its turn, and also after a restart, until `--accept-weaker-privacy`. |

OpenDP's [`make_metric_bounded`](https://docs.rs/opendp/0.8.0/opendp/transformations/fn.make_metric_bounded.html) maps `SymmetricDistance` to `ChangeOneDistance` for a dataset of known size.
Replacing a unit vector by its opposite moves a sum by 2. Adding one example to a collection that exceeds a turn also replaces at most one.

**Rejected, without a trial.** Poisson sampling has a sensitivity of 1, but must keep the number of examples secret, which a submission publishes.

**Cost.** The gain with twice the noise was not measured. A refused private turn loses its examples. An upload under `epsilon` can wait for the self-check, which shares the thread that writes the record.

**Tests.** `tasks/test_private_training.py::test_noise_meets_the_exact_bound_of_the_gaussian_mechanism`, and `contributor/test_privacy_terms.py`.

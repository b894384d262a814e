# F1748: the public metric reveals whether an example is secret (open)

**Found by** the project's own [membership attack](../metric.md#what-the-blob-reveals). A model-run reading of the journal gave it a number, because it had no test.

**How it shows.** Someone with a candidate example and other data of the same kind measures a metric of their own, and compares the dual norms of the candidate's gradient in both.
The AUC is up to 0.81 on CIFAR-100, 0.72 on chat, and 0.63 on the tests' classifier. A turn on secret examples earns far more ([F72](F72-scores-leak.md)).

**Cause.** The metric is a covariance of the gradients of 1,024 secret examples, without noise. A member's gradient lies slightly more in its leading directions.

**Tried.** Nothing since it was measured. A metric from `training_data` cost 0.7 points in one chain, and validators do not have that data.
**Not tried:** noise in the covariances, separate secret examples for the metric, and whether a cheater can really narrow down a superset and profit from it.

**Test.** `tests/validation/test_leakage.py::test_metric_does_not_reveal_whether_an_example_is_secret`, an expected failure.

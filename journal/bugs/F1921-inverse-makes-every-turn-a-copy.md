# F1921: after an inverse of the newest version, the gate refused 11 honest turns in a row

**Found by** an independent, model-run check of the record of clients' requests, at 21e9e3c1.

**Symptom.** After `network undo` of the head, every submission of every account was sometimes refused as `copied_delta`, until the gate relented.
Five honest accounts were deferred 9 times.

**Cause.** The gate compares a delta with each sum of the newest ones, and computed that sum's squared norm from products in float32. A turn plus its
inverse has about 0.1% of the turn's norm, so the products cancelled to 0 or less, and the cosine became 1e26.

**Fix.** The products are in float64, and a squared norm is at least their rounding error.

**Cost.** One product of 33 by 32,768 values in float64 instead of float32 for each gate. It was not timed.

**Test.** `validation/test_recent_copies.py::test_turn_and_its_inverse_make_no_later_delta_a_copy`.

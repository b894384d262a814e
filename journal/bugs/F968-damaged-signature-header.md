# F968: a damaged header of the stored signatures gave a traceback

**Found by** an independent, model-run test of the clients.

**How it showed.** With a damaged header in `signatures-1.npy`, the client ended with a traceback that did not name the file.

**Cause.** NumPy raises several types of errors for a header, and a header that still parses can describe other fields.

**Fix.** Every such error, and an unexpected type or shape, gives the existing message, which names the file.

**Cost.** None.

**Test.** `test_damaged_header_of_the_signatures_is_reported` in `tests/contributor/test_copies.py`.

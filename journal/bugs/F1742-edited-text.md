# F1742: one new line made a text file unused

**Found by** an independent, model-run test of `chat` and `speech`.

**Symptom.** After a line was added at the top of a used file, a second turn published all of it again, also under `epsilon`.

**Cause.** Text is cut at fixed offsets, and an example's id is its hash. A continued conversation and a corrected transcript were new for the same reason.

**Fix.** Used examples have [signatures](../used-text.md), which are found at any offset.

**Cost.** After an edit, each used example can make one further example unusable. `signatures-1.npy` has 24 to 72 bytes for each example.

**Test.** `contributor/test_used_text.py`.

# F1170: each new batch shape of `chat` cost memory

**Found by** a measurement of the time that oneDNN takes to generate a kernel.

**How it showed.** SmolLM2's five matrix shapes, forward and backward in bfloat16 with 60 different token counts, raised a process from 345 MB to 1,744 MB.
The first use of a count took 136 ms, and the second 87 ms. Almost every batch of conversations has a new count.

**Cause.** oneDNN and torch keep objects for each shape. With both caches disabled, the process stayed at 359 MB, but every call took 120 ms.
I suspect that those small objects fragment the heap between the large tensors.

**Fix.** Token counts are rounded up to a multiple of 32, and target counts to one of 16. With such counts, the same test ended at 562 MB.

**Cost.** 16 tokens and 8 targets of padding per batch, on average.

**Test.** `test_packed_rows_have_few_shapes` in `tests/tasks/test_chat.py`.

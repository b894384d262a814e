# F829: the distilgpt2 example could split text into unusable datasets

**Found by** a model-run review, and reproduced with the real tokenizer.

**How it showed.** Python's documentation, and its library reference alone, were each split with six seeds. Two splits, one with the script's own seed, had one or two equal sequences in the training and the secret data,
which `network init` refuses. In two more, a whole dataset was skipped, because one paragraph showed the header of a private key.

**Cause.** `split_text.py` removed only equal paragraphs, and read files that the task skips. [F621](F621-equal-text-sequence.md) covers only the built-in text task.

**Fix.** The script reads the files that the task would, and drops a paragraph that shares 32 tokens with an earlier one. All 12 splits now load, and share nothing.

**Cost.** The script needs the tokenizer. For a custom task with ids, `network init` still refuses a single shared example, and names their number.

**Test.** `tests/tasks/test_example_split.py`. Both cases fail without the fix.

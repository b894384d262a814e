# F1833 and F1273: `model run` differed from the export

**Found by** independent, model-run tests of photo and language models.

**Symptom.** 9.1% of photos got another class. With a template like Mistral's, `model run` printed other replies.

**Cause.** Thumbnails were JPEG files, decoded at a reduced scale. A chat prompt ended with a space that belongs to the reply's first token.
An export's generation prompt could also differ from the trained one, by a reasoning tag or the date.

**Fix.** New networks store lossless thumbnails with the library's own resizing and crop, which timm and transformers round differently. Existing ones export their loader (F1832).
`model run` omits the space only if the tokenizer merges it into the next word. A space that stays a token is never a target, so stripping it always would be wrong too.
The exported template builds a prompt from the network's separators, and falls back to the original for anything else. Recording the generation prompt at `init` would not have helped existing networks.

**Cost.** For a noisy photo of 12 megapixels at 224 pixels, indexing takes 147 ms instead of 46, a thumbnail has 93 kB instead of 13, and reading it takes 1.5 ms instead of 0.5.
The index's limit is 8 GiB for such networks. Validators in bfloat16 still differ from float32 by rounding, which changed the class of 1.5% of the finder's photos.

**Test.** `tasks/test_export_agreement.py`.

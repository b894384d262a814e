# F1831: the exported Whisper could not write tokens that the network trained

**Found by** an independent, model-run test of `chat` and `speech`.

**Symptom.** `model run` printed `0:00`, and the export `0:「 0`. Quotes, brackets and slashes were affected too.

**Cause.** The export copied the original's `generation_config.json`, with its `suppress_tokens`. Training and validators suppress nothing.
The same held for a chat model's sampling and repetition penalty, and for the speech pipeline's default of five beams.

**Fix.** An export keeps only token ids, lengths and Whisper's language settings, and names greedy decoding. It is an allowlist, because transformers keeps adding
settings. It applies at the export, so existing networks gain too. `model run` stops at the export's end tokens, instead of at any special token.

**Cost.** An exported chat model samples only with `do_sample=True`. **Test.** `tasks/test_export_agreement.py`.

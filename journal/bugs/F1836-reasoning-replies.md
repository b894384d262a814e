# F1836: replies with reasoning were trained in a form that the template never produces

**Found by** an independent, model-run test of `chat` and `speech`.

**Symptom.** With a template like Qwen3's, a reply got an empty `<think>` block before its own.

**Cause.** Contributors apply fixed separators instead of the template, which splits a reply at `</think>`.

**Fix.** The reader finds the closing tags that the template's source splits at or tests for, and skips and lists conversations that have one. Recording them at `init` would not have helped existing networks.

**Cost.** Such conversations cannot be contributed. **Test.** `tasks/test_reasoning_replies.py`.

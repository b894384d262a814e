# Built-in `chat` and `speech`

## Problem

Fine-tuning SmolLM2 or Whisper needed a custom task of 50 to 73 lines, and a script for its checkpoint. Every contributor had to trust that
code, and to download an unpinned tokenizer. Each operator would meet the same faults again: an untrained end token, an empty loss mask, two
start tokens, or audio that is cut while its transcript stays whole.

## How the tokenizer reaches contributors

| Option | Verdict |
|---|---|
| From the hub, at a commit | Impossible for a local directory, and a validator's service has no home directory |
| Compressed in the genesis record | SmolLM2's has 425 kB after xz, before base64. An entry has at most 1 MiB, which a vocabulary of three times that size would exceed. |
| As a frozen tensor | A contributor checks her data before she downloads any weights. |
| **A second blob of the genesis record** | Built. Replicas already store, repair and back up such blobs. |

`fetch_task` downloads it, and puts its path into the local copy of the task's options. So no code that creates a task changed.

A chat template is a Jinja program, which would be the operator's code in a sandbox on every laptop. `network init` instead renders it
with placeholders, and records the text between each pair of roles. It then requires the template's own output for 64 training conversations.
The offsets of the replies follow from that text, so the loss mask needs no `{% generation %}` block and no search for tokens. The cost: a
template that moves the system message loses conversations that have one, and a date in a template stays that of `init`.

## What validators record

They differentiate the loss with respect to the last module's output. For 32 conversations of 512 tokens, SmolLM2's logits would have 3.2 GB.
So the output layer runs only on target positions, and a last module without parameters returns each target token's log-odds, of which the loss
is a function. The gate therefore does not see changes among wrong tokens. **No cheater was run against these tasks.**

## Defaults

Turns train the top quarter of the blocks, up to 25M parameters: 7 of SmolLM2-135M's 30, and 2 of Whisper-Tiny's decoder. That follows an
offline chain on CIFAR-100, in which one LoRA reached 53.7% and the top three blocks 64.5%. It was not compared on chat or speech.

The table has the held-out loss after one pass with AdamW and batches of 8, for one seed. The chat data were 256 questions about docstrings of
Python packages, and the speech data 128 recordings of the Free Spoken Digit Dataset.

| Rate | Pretrained | 0.00001 | 0.00003 | **0.0001** | 0.0003 | 0.001 |
|---|---|---|---|---|---|---|
| SmolLM2-135M-Instruct | 4.61 | 4.39 | 4.08 | 3.77 | 3.64 | 3.74 |
| Whisper-Tiny | 1.478 | 0.243 | 0.042 | 0.025 | 0.037 | 0.173 |

A fixed rate saves `init` its search. LoRA's rate of 0.0005 is a guess.

## Computing the frozen layers once

This was the first design, and the measurements below are of it. [prefix-cache.md](prefix-cache.md) has its successor.

For Whisper the cached value is the encoder's output. For a causal model it is the last frozen block's. Calling the upper blocks directly would
need each architecture's masks and positions. So the model's own `forward` runs, while the frozen blocks return the cached tensor.
`init` tests that on the model, and disables it if the logits differ or it fails, as for Bloom. Dropout is off, so the value depends only on the example.

- An entry's key includes a hash of the frozen weights, because a contributor practices on random weights first.
- It is in memory only, up to 3 GiB or an eighth of the available memory, and is erased whenever the dataset is loaded.
- An evaluation adds entries, and training does at an example's second use. So validators and `init` gain now. A contributor gains once she evaluates her examples while she waits, which is not built.
- `photo-classes` does not use it yet, because its augmentation must first depend on the example alone.

## Reading files

PyAV was chosen over libsndfile because phones record M4A and browsers WebM. FFmpeg gets a list of permitted containers, since a playlist
can name other files. A table's row can only select a file that the scan returned.

My first reader never unquoted TSV, because Common Voice has unbalanced quotation marks. Generated variants of a table showed that it then kept half
of a spreadsheet's quoted cell with a line break. TSV is now unquoted if that is valid and merges no rows.

A second run had 275 variants of seven samples: JSONL, JSON and text for chat, and CSV, TSV, JSONL and LJSpeech's table for speech. It found:

| Variant | Result | Now |
|---|---|---|
| LJSpeech's table, saved by a spreadsheet | The cell's quotation marks became part of the transcript | Unquoted like TSV |
| The same with a further column, such as the speaker | That column became the transcript | Refused, unless it equals the second one in half of the rows |
| The same with a trailing separator | Every transcript was "empty" | Read |
| Decomposed letters in a conversation | Other tokens, and not recognized as a copy | NFC |
| An indented JSON array with one error | Every line was listed, and a nested object on one line could pass as a record | Listed once, with the error's line |
| NUL or terminal escape sequences in a text | Trained on | Listed |

Curly quotation marks, letter case and spaces inside a text still change its tokens, because they are its content.
A test of concatenated recordings showed that a change of the sample rate within a file was reported as damage. Each part now has its own resampler.

A turn still needs 100 examples, because a delta of fewer reveals more of each ([membership-inference.md](membership-inference.md)).
The readers drop no remainder: the last part of a text is an example of its own.

## Measurements

All are from a shared Xeon with bfloat16 instructions, whose cores other work also used, so times are rough.

`benchmarks/frozen_prefix.py` gave these examples per second, on one thread in bfloat16, in alternating rounds.
The plain loop runs transformers with fused AdamW on the same layers.

| | Plain loop | Uncached | Cached |
|---|---|---|---|
| SmolLM2-135M-Instruct | 4.7, 4.8, 5.6 | 5.8, 5.2, 5.5 | 9.9, 10.9, 8.5 |
| Whisper-Tiny | 4.3, 3.8, 3.9 | 4.3, 4.2, 5.2 | 20.7, 20.8, 25.8 |
| SmolLM2, first run, beside a busy process | 4.4, 2.5, 3.0 | 3.9, 3.4, 4.6 | 5.6, 8.0, 8.7 |
| Whisper, likewise, until its timeout | 3.5, 2.7 | 2.9, 2.4 | 25.8, 20.0 |

So the cache gains a factor of 4.8 to 6.6 for Whisper, but only 1.5 to 2.3 for SmolLM2, whose frozen output layer is as large as its trained blocks.

A real `chat` network had one replica, one validator and one contributor, without access to the hub. It used `turn_seconds = 40`, `step_count = 16`,
`initial_training_seconds = 0` and depth 1. On two threads, `init` took 20 minutes and 5.3 GB. The contributor needed 2.7 GB, and her turn was
paid. Loaded by transformers alone, the loss on 128 test conversations was 4.583 for the pretrained model, 3.501 for version 0 and 3.477 for the export.

`speech` ran through the same commands only with a tiny random Whisper. Its turn was accepted and settled as `paid`, without a reward.

What went wrong:

- `init` refused both networks with the real Whisper-Tiny ([F1060](bugs/F1060-whisper-calibration.md)).
- Its check of the secret data decoded 1,024 recordings for minutes, and discarded the word error rate. Only the training of version 0 computes that now.
- While other processes shared their cores, two runs of `init` stayed at 0% for 15 minutes. I suspect OpenMP's busy waiting.

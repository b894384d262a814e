# Pinning a custom task

## Problem

A custom task was an import path in the genesis record. An operator had to publish a package, and
nothing checked that two machines ran the same code. A contributor with an older recipe could lose a
deposit, and validators with different versions could disagree.

## Decision

The genesis record has the task's name and the SHA-256 of one source file. Each process reads its own
copy once, hashes those bytes and executes them (`tasks/source.py`, `tasks/pinning.py`).

| Option | Verdict |
|---|---|
| Serve the file as a blob, and ask for consent | Rejected. A prompt is accepted without reading, and an invite would then be enough to run code. |
| Hash the file, then import it | Rejected. The file can change between the two reads, and the import system may run a cached `.pyc` that nobody hashed. |
| Hash the raw bytes | Rejected. Git and editors on Windows add CRLF or a byte order mark, which would refuse an identical program. |
| Hash the syntax tree | Rejected. Its form changes between Python versions, and no standard tool confirms it. |
| Remove the byte order mark and CRLF, then hash and compile the result | Chosen. The bytes that run are the hashed ones. |
| Hash a whole package | Not built. Its imports have no natural boundary, and PyTorch would be outside it anyway. |

The rest of the project hashes with BLAKE3. This hash is SHA-256 because people compare it by hand,
with `sha256sum`.

## Details that matter

- The name comes from the network, so it never selects a file. A network whose task is named
  `setup.py` does not make a client read `./setup.py`.
- Finding a module's source imports its parent packages. A contributor's client therefore compares
  `--task` with the import path first. A validator follows the import path without an option, because
  its operator wrote both the genesis record and its configuration.
- The module is registered under a name derived from its hash, not its own. A file named `json.py`
  cannot replace that module, and `dataclasses` can still look it up.
- `network init` copies the file before the warm-up, which can take an hour. Without that, an edit in
  the meantime would pin code that was never calibrated.

## The example

distilgpt2 was chosen over MiniLM, which has no language-model head: its loss would fall because a
random head is trained, which shows nothing about the pretrained weights. The cost is a slow gate,
since the output layer alone has 39M weights. Freezing the embeddings cuts an upload to 12 MB.

The example saves the checkpoint with `save_pretrained` first, which gives exactly the tensors of the
installed `transformers` version. That file has the tied output matrix under one name only, so the
loader accepts any one name of a tied tensor. The tokenizer is downloaded by name and is outside the
hash. A different vocabulary changes the fingerprint of the secret data, which validators detect.
Contributors do not. [F425](bugs/F425-unpinned-imports.md) changed that, and added the task's own package to the pin.

[examples/distilgpt2/README.md](../examples/distilgpt2/README.md) has the measured run.

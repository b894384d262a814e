# When a holder uploads

## Problem

Successors get a version only once it is accepted. Within one interval the next holder must download it, train
on it and upload, and the gate must judge her. At full size the transfers alone take 4.5 and 22 s of 45 s. An upload
after the last step leaves few steps on the head. An earlier one needs a planner, a second encoding, and a second
copy of the weights. An upload before the head exists also needs a segment format without the parent's hash.

## Options

`benchmarks/upload_timing.py` trains 64 versions offline, at depth 4 and a fixed interval, with the product's
sessions and codec. The table gives the test loss of the export at versions 24 and 64. Each cell is one run on seed 0.

| Uplink | Plan, in bits per parameter | Classification | Text | Masked photos |
|---|---|---|---|---|
| Home | 2.25 after the last step | 1.673, 1.559 | 1.915, 1.777 | 0.1912, 0.1872 |
| Home | 1.125 after the last step, which is later | 1.667, 1.562 | 1.941, 1.799 | |
| Home | 1.5 early in the last interval, then 0.75 | 1.673, 1.566 | 1.898, 1.765 | 0.1911, 0.1872 |
| Home | 1.5 before the head, then 0.75 | 1.670, 1.575 | 1.907, 1.773 | |
| Half | 1.125 after the last step | 1.672, 1.571 | 1.951, 1.816 | |
| Half | 1.5 before the head, then 0.75 | 1.671, 1.576 | 1.911, 1.772 | |

On seed 100, classification had 1.678 and 1.581 in the first row, and 1.674 and 1.587 in the third.

**One segment after the last step wins on simplicity, and loses a little on text.** Around version 24, 0.01 of
text loss is about 5% of the versions. So splitting gains about 8% there on a home link and 20% on half of one, and
nothing on either photo task. Fine-tuning was not run. If text networks on slow links come to matter, the last row is
the design to build. The stream planner was deleted in "Decide a contributor's turn in a state machine without I/O".

A first round misled: with a learning rate 2.5 times as high and no correction for skewed labels, splitting won clearly on
classification, 1.909 against 2.100. That chain was far worse than any in the table.

A link that cannot make the due time sends fewer bytes, but at least those of a quarter interval. On text, half of the
bytes cost about 13% of the versions, and waiting for the other half would cost 25% of the time.

Nearly everyone is on a first turn, so a member measures her uplink with random bytes while she trains. Without a
measurement she assumes that all bytes take half an interval.

## The critical path

From the acceptance there are three round trips: half for the held poll, which carries the head's record, one for the
download, one for the upload, and half for the submission. The self-check and the fsync of the result run beside the upload.
At full size the computed roofline is 27.3 s and one step: 4.5 s down, 0.2 s to decode, 0.5 s to encode, 22 s up and the round
trips. It was not measured on shaped links.

The table is from `scenarios/real/classification.toml` without cheaters, with unscaled round trips of 40 ms, an
interval of 1.25 s and a lease of 1 s. Each column is one run of 30 turns at a load average of 16 to 30, and has medians.

| | First version | Reconnect margin | Also the idle connection | Roofline of the last |
|---|---|---|---|---|
| Bytes that fit, of 385 kB | 201 | 325 | 379 | 379 |
| Download, ms | 212 | 168 | 170 | 162 |
| Reply to the first step on the head, ms | 254 | 186 | 191 | 162 |
| Encoding, ms | 29 | 22 | 20 | |
| Upload, ms | 494 | 667 | 670 | 651 |
| End of the upload, after the due time, ms | 117 | 60 | -103 | |

Both losses were TLS handshakes:

- A poll that is unanswered after 1.25 heartbeats discards all connections. With a heartbeat of 250 ms, the handshake
  made the next poll late too, for ever. The margin is now at least 250 ms.
- The poll that reports the end of training took the only idle connection, while the upload hashed its segment in a thread.

Left alone: sending the submission with the last chunk would save one round trip, or 3% of a small interval. At full
size, each chunk of 1 MiB waits for a round trip, which is a computed 9% of the upload.

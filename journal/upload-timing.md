# When a holder uploads

## Problem

Successors get a version only once it is accepted. Within one interval the next holder must download it, train
on it and upload, and the gate must judge her. At full size the transfers alone take 4.5 and 22 s of 45 s. An upload
after the last step leaves few steps on the head. An earlier one needs a planner, a second encoding, and a second
copy of the weights. An upload before the head exists also needs a segment format without the parent's hash.

## Options

`benchmarks/upload_timing.py`, since deleted, trained 64 versions offline, at depth 4 and a fixed interval, with the product's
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

## Finishing early with fewer bits

The handoff took 0.82 intervals, and most classifier members were idle. Without any transfer it would take 0.27: the rebase, the encoding,
the commit and the gate. One step on the head adds about 0.18. Each bit per parameter adds 0.25. Runs without shaped links gain
19% of efficiency, which bounds every change to the transfers. At depth 1 the handoff is a fifth of a turn, so even streaming
everything would raise 1.8 only to about 2.3.

Offline, at a fixed interval, these are the test losses at version 32 on seed 32. The codec's least-squares scale shrinks a coarse
delta, so two rows enlarge each chunk again.

| Bits; scale | Classification | Fine-tuning | Masked photos | Text |
|---|---|---|---|---|
| 2.25 | 1.512 | 0.868 | 0.1841 | 1.774 |
| 1; 0.5 | 1.525; 1.538 | 0.870; 0.877 | 0.1851; 0.1869 | 1.814; 1.876 |
| The same, with the norm preserved | 1.520; 1.530 | 0.870; 0.870 | 0.1847; 0.1860 | 1.813; 1.885 |
| The same, unbiased | 1.513; 1.525 | 0.872; 0.881 | 0.1845; 0.1857 | 1.828; 1.951 |

The guess that an unbiased scale makes one bit free was wrong on text, where the noise costs more than the shrinkage. There, a step
size for each tensor gained 0.01 at one bit and nothing at 2.25, and 6 bits gained 0.006 at version 16.

So only small collections were sped up: they ran all steps but one before their promotion, and uploaded about one bit with the norm preserved.
That code is the parent of "Send all bytes of a small collection again". Each cell is one run, before and after, on an 8-vCPU
machine. Both share version 0 and the ideal relay. The runs on seed 31 also had an [early due time after stalls](stalling-holders.md).

| Scenario, seed, versions | Seconds per version | Efficiency at 50% | At 100% | Last test loss |
|---|---|---|---|---|
| Classification, 31, 235 | 1.29, 1.14 | 7.2, 7.2 | 8.0, 7.2 | 1.216, 1.233 |
| Classification, 32, 48 | 1.28, 1.12 | 3.5, 3.5 | 6.2, 6.3 | 1.449, 1.479 |
| Classification, 33, 48 | 1.34, 1.16 | 3.5, 3.8 | 6.0, 6.4 | 1.461, 1.461 |
| Fine-tuning, 31, 205 and 208 | 1.31, 1.23 | 3.0, 4.9 | 3.5, 3.5 | 0.580, 0.573 |
| Fine-tuning, 32, 48 | 1.35, 1.30 | 4.1, 3.1 | 2.6, 2.6 | 0.818, 0.816 |

**It was removed.** Versions came up to 13% faster, each was worth about that much less, and the network used more people's data for
the same loss. The first runs, at 7.2 against 6.4 and 3.9 against 2.9, misled: the crossing of the halfway loss is too noisy for one run.
The last loss is noisy too: after the removal, the first row had 1.228, and the second 1.441.

With those shorter uploads, depths 5 and 6 gave a version every 0.9 to 1.1 s on text and the classifiers. At the loss after 100%, text had 4.3 and 4.6 against
4.5 at depth 4, fine-tuning 3.3 and 3.8 against 3.5, and classification 8.2 and 8.7 against 7.0. The load average was 7 to 9, so
the machine may hide a gain.

Not built: an upload before the promotion. It needs a further copy of the weights, which takes a contributor from 4.7 to 5.5 GB at
200M parameters, and the first table shows a gain only on text.

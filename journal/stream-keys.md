# Who can read a stream

## Problem

The next holders must download a turn's segments while it trains, and nobody may copy work in flight
or work that was superseded. These options were decided by argument. [pipeline.md](pipeline.md) has
what following and the provisional start gain.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who encrypts | The leader, as it serves each chunk. Blobs stay plaintext under their hashes. | The holder: replicas and validators would need a replicated key, and the ledger would name ciphertext. |
| Cipher | AES-256-CTR, so any byte range can be served as it arrives. The segment's hash authenticates it. | An authenticated cipher per chunk, which fixes the chunk boundaries and adds nothing to the hash |
| When the key is released | Once the ledger has a submission of exactly these segments | When the final segment is stored, which [leaked](#the-leak-of-withdrawn-deltas) |
| Who may download | Each called account has its own unguessable stream id, which also selects its quota | The segment's hash alone, which the ledger publishes; or a signature on every request |
| Where streams live | In the leader's soft state. A new leader rebuilds a submitted turn's stream from the ledger. | In the ledger: a commit for each segment, for data that is usually not needed after a minute |

The cost of encryption is that a successor applies all segments after the last one has arrived. That
was 1.25 s of a 3.4 s gap in the [full-size run](full-size-run.md).

## Attacks that following created

Followers learn the hashes of segments before the ledger does.

- **Declaring another turn's hash as one's own** would have the leader serve that blob under a key that
  an accomplice gets. The route serves a segment only if its header names the stream's turn.
- **Appending garbage to another turn's partial upload** would make the honest upload fail. The first
  defence refused a hash that another pending turn had declared. The [promise check](promise-check.md)
  still made an honest upload fail, so each turn now has its own partial files.
- **A second attempt under the first key** would let a successor read a halved delta in flight.
  Replacing a segment starts a stream with a new key.

The first version also assigned no standby once the holder's stream was complete, since that standby
would start too late. A cheater could thus complete a stream at once and stall without one.

## The leak of withdrawn deltas

Commit 4cd41ba released the key when the final segment was stored, to keep the self-check out of the
handoff. So successors decrypted deltas that their authors then withdrew or halved. The key now follows
the submission, the one signed statement that a delta is meant for publication.

The cost on `scenarios/home-links.toml`, with 16 turns of 4 s, five honest contributors and no cheaters
or dropouts. Both variants of each seed, 201 to 203, ran at the same time on a shared 32-core machine,
at load averages of 11 to 17. They differ only in the condition for the key.

| The key is released | Gap p50, ms | Gap p95, ms | Utilization |
|---|---|---|---|
| With the final segment | 75; 73; 68 | 129; 100; 104 | 96.8%; 97.3%; 97.6% |
| With the submission | 195; 188; 191 | 242; 241; 241 | 94.8%; 94.8%; 94.4% |

The difference is the self-check and one commit. The self-check grows with the model, and the cost at
200M was not measured. Running it beside the final upload could save at most that upload's 20 ms.

A submission that is then rejected has still reached its successors. Only waiting for the verdict
prevents that, which [removes the provisional start](pipeline.md#each-stage-alone).

# What the reference pages leave out

## Problem

The five pages on the protocol, limits, weights, formats and consensus had 9,000 words. The author of a client
read 1,600 of them before the steps of a turn, and met tuning constants and past runs between the rules.

| Option | Verdict |
|---|---|
| Denser tables | They were already the hardest part to read. |
| Leave the constants to the source | Outside checkers rely on some, and their reasons would be lost. |
| **Keep what a client or an operator must know, and move the rest here** | Chosen. The binary formats and the error codes are specifications, so they shrank least. |

The rest of this file is the detail that was removed, as it held then.

## Protocol

### Ambiguous messages

Key order, whitespace and escapes are free. A replica refuses what two programs could read differently:

| Refused | Code |
|---|---|
| A duplicate key, compared after unescaping, at any depth of the message, its payload or its voucher | `malformed_request` |
| An integer of magnitude 2^53 or more, a fraction or exponent in an integer field, or a lone surrogate | `malformed_request` |
| A signer or a signature's R of small order, or in a non-canonical encoding | `invalid_signature` |
| A new account, member or voucher whose key is not a point of prime order | `invalid_signature` |

These checks apply when a message arrives. An older ledger entry may fail them: a verifier takes the last
value of a duplicate key, and checks signatures with the cofactorless equation of RFC 8032.

### Monotonic reads

Every response of a serving replica has the header `Mirelay-Index`, the ledger index that it reflects.
Store the highest one and send it as `Mirelay-Min-Index`. A replica that is behind waits for up to 2 s
and then answers `replica_behind`. Sending the index plus one is a long poll for the next entry.
Without the header, each replica's answers are monotonic, but another replica's may be older.

Responses also have `Mirelay-Replacements`, the sum of the replicas' generations. A generation counts the
[replacements](../docs/recovery.md#replacing-a-machine) of one replica. When the sum grows, read
`GET /v1/network`, and store the `url` of each replica whose generation is above 0.

### Checkpoints

A ledger that was [restored from a backup](../docs/recovery.md#disaster-recovery) reuses indexes, turn ids and
versions, so an index does not identify a history. A checkpoint does: it is `INDEX:HASH` of one entry.

1. Send your checkpoint in the header `Mirelay-Checkpoint` of every request. It takes up to two,
   separated by a comma, for processes that share a stored one. `INDEX` alone is valid if you lack the hash.
2. The replica checks them before it reads, writes or forwards anything. If its ledger has them, the
   response has `Mirelay-Hash`, the hash of the entry at `Mirelay-Index`.
3. Store the pair with the highest index. Ignore the index of a response without `Mirelay-Hash`, and
   the pair of a response to a request that left your checkpoint out.

| The replica's ledger | Answer |
|---|---|
| Has another hash at that index | `history_diverged`, at once |
| Is shorter after 2 s, and a majority confirmed the replica as leader in that time | `history_diverged` |
| Is shorter after 2 s, on any other replica | `replica_behind` |
| Is recovering | `replica_recovering` |

After `history_diverged`, stop and tell the user. To continue, discard the checkpoint and everything that
you keep by turn id or version. `GET /v1/replica` ignores the header.

### Forwarding

On a [connection of the default or draw class](../docs/limits.md#connections-and-priority), a follower instead obtains
the leader's reply for a valid `redeem_voucher` or `join_queue`, and for a poll without `turn_id` and `seen_revision`.

A client that cannot reach the leader that the followers name repeats the request on a follower, with
the header `Mirelay-Unreachable: LEADER_ID`. If that is the follower's leader, it forwards the request
to the leader's internal port and returns the leader's response, index and hash. Otherwise it answers as
usual. The internal port never forwards, so there is no loop.

The client library does this after two failed connections or 1.3 s of unexpected silence, and tries
the leader again after 30 s. A contributor who is not called does it only after four failed
connections. [Limits](../docs/limits.md#overload) has the rules for retries.

### Other routes

| Route | Request | Response |
|---|---|---|
| `GET /v1/overview` | | `Overview`: the dashboard's live state, also during recovery |
| `GET /v1/pages/network` | | `NetworkPage`: task, invite, recent pay, reverts and exclusions |
| `GET /v1/pages/turns?before=ID` | | `TurnList`: the 25 newest turns with a lower id. `before` is optional. |
| `GET /v1/pages/turns/ID` | | `TurnPage` |
| `GET /v1/pages/versions/N` | | `VersionPage` |
| `GET /v1/pages/accounts/ID?before=ID` | | `AccountPage`: statement, queue position, and the account's `TurnList` |
| `GET /v1/pages/matches/PREFIX` | | Array of up to 25 account ids that start with 8 to 64 given digits |

Replicas and validators use a second port with mutual TLS. It serves the routes above, every blob that
the replica holds, and these routes, which answer `unauthorized` to any other caller:

| Route | Caller | Purpose |
|---|---|---|
| `GET /internal/v1/consensus` | Replica | WebSocket that carries consensus messages |
| `POST /internal/v1/jobs` (L) | Validator | `JobPoll`. Without `job_id`, waits for up to 2 s for a `Job` of the given `kinds`. With it, renews that job's lease. The response is the validator's current `Job`, or `null`. |
| `POST /internal/v1/problems` (L) | Validator | `ValidatorProblem`: why it cannot load the task or the secret data |
| `POST /internal/v1/clock` | Replica | The caller's reading of the shared clock, which the leader adopts if that clock is older. The response is the leader's reading. |
| `POST /internal/v1/uploads` (L) | Replica, validator | A list of `UploadCursor`. The response is MessagePack, with one `UploadPart` for each expected upload, and at most 512 KiB of their bytes. It is held for up to 2 s until an upload is complete or has passed a multiple of 256 KiB ([why](streamed-uploads.md)). |
| `POST /internal/v1/poll-batches` (L) | Replica | Up to 128 polls whose signatures the caller has verified. The response lists the status and body for each. |
| `POST /internal/v1/request-batches` (L) | Replica | The same for signed requests |

### Replies

A `Statement` has totals that add up to the balance, and the last 10 receipts. A `Receipt` has `refusal` if the ledger
recorded one. `Content-Disposition` names a snapshot. A probe needs no account. A ticket keeps its position after
`client_outdated` and `deposit_not_agreed`. In a turn, a poll's `position` counts the turns before it.

## Limits

### Size

| What | Limit | Code |
|---|---|---|
| Request line, and each header | 4,096 bytes | `malformed_request` |
| Headers | 32 | `malformed_request` |
| JSON body | 64 KiB | `request_too_large` |
| JSON nesting | That of the message type; no field takes free-form JSON | `malformed_request` |
| Integers | 2^53 - 1 | `malformed_request` |
| `payout_reference`, `explanation` | 1,000 characters | `malformed_request` |
| `evidence` | 16,384 characters | `malformed_request` |
| Compressed body | Never decompressed | `malformed_request` |
| Body without `Content-Length` | Refused | `length_required` |
| Upload chunk | 1 MiB, and not past the declared size | `request_too_large` |
| Submission | 16 segments, `max_upload_bytes` in total | `malformed_request`, `request_too_large` |
| All uploads of one turn | Twice a submission. What no submission names is deleted about 20 s after the turn ends. | `request_too_large` |
| Ledger entry | 1 MiB. The leader splits batches, and settles at most 128 due turns in one entry. | `request_too_large`, if one request's events exceed it |
| Page of the ledger, versions, withdrawals or payouts | 1,000 items | `malformed_request` |
| `Range` | One interval | `invalid_range` |

### Time

| What | Limit | Result |
|---|---|---|
| TLS handshake and the first request's headers | 10 s | Closed |
| Reading a response and sending the next headers | 30 s | Closed |
| Sending a body | 30 s | `request_timeout` |
| Reading each 128 KiB of a download | 30 s | Closed |
| Long poll | 2 s | `replica_behind` |

### Rate

Each of these is refused with `rate_limited`.

| What | For each | Burst | Sustained | Not counted |
|---|---|---|---|---|
| Ledger writes, in whole KiB of payload | Account, renewed by each turn | 64 | 1 a minute | Vouchers, `submit_turn`, `withdraw_turn`, replays, refusals, the operator, validators |
| Invalid requests | Address | 256 | 16 a second | Status 408, 429 and 503, and a `GET` that finds nothing |
| Upload probes, at most 4 at once | Address | 32 MiB | 6 MiB a minute | |
| Upload probes, at most 16 at once | Replica | 128 MiB | 4 MiB a second | |
| Time spent on rebuilds | Address | 60 s | 15 s a minute | Cached versions, and the snapshot that newcomers start from |

The limit on invalid requests never refuses a valid one, so it is safe behind a NAT. Past it, each
invalid request delays its own connection by 1 s, and a conflict (409) keeps its code. Reads, polls and
valid registrations have no rate limit.

### Worker processes

Once the port has 32 connections, a replica on Linux starts one worker for each core but the first, and at most 8.
`worker_count` in its `config.toml` starts that many at once instead; 0 disables them.

| Process | Does |
|---|---|
| Main | Consensus, the internal port and turn traffic. It accepts all sockets, and decides every answer, checkpoint and quota. |
| Worker | TLS, HTTP, signature checks and file reads of the draw and default classes, at a lower priority |

A worker has no ledger and no listening socket. It repeats the answer to an identical read, with identical checkpoints,
until the next entry is applied. If the main process is paused, workers fall silent within 0.1 s, and
when it ends, they exit. A worker that exits is replaced after 1 s, and its clients reconnect. The metrics
`process_*` cover only the main process.

### Bulk downloads

Downloads without [priority](../docs/limits.md#connections-and-priority) share one rate for each replica, which needs no setting. Validators and peers are not paced.

| What | Value |
|---|---|
| Signal | Queueing delay: the round trip of a TCP handshake with a peer, less the shortest of the last 60 s. The median over the peers counts. |
| Probes | 10 a second to each peer's internal port during downloads, and otherwise one in 2 s |
| Target delay | 3 ms above 90 MB/s, rising to 40 ms at the lowest rate. A main process above 55% of a core counts as delay too. |
| Rate | From 8 MB/s, to which it returns when idle; at least 0.5 MB/s, and no maximum. Unpaced downloads use up to 90% of it. |
| No peer is reachable | The rate follows the demand, and is a third of that for 1 s after an unpaced download. |

A client downloads from one replica until that fails or refuses. A called device sends its first read to all
replicas, and then uses the one that answered first.

### Connections and priority

The port holds 8,192 connections (7,168 on macOS). The process raises its file descriptor limit, and keeps 3,072
descriptors for peers, the disk and sockets that await admission; under a lower hard limit the port
holds fewer. The main process and the workers together each have that capacity. When a process is full, the address with the most connections loses its least recently active
one. One address can thus use only the capacity that no other needs.

In each process, all work of the port passes through one queue for each class below. A queue serves addresses in turn,
in batches of a few milliseconds. Consensus and validators use the internal port, and run between the
batches.

| Class | A connection that | Gets |
|---|---|---|
| Priority | Carried a valid poll, upload or priority token of a called or assigned account in the last 60 s | Its account's quotas instead of its address's, no totals for long polls and downloads, and no eviction. The newest 4 connections of 49 accounts have it: the newest ones, and in the main process first those with a turn. |
| Turn | Offers the ALPN protocol `mirelay-turn/1` | Quotas apart from the rest of its address, and its own queues in the main process |
| Draw | Offers `mirelay-draw/1` | Its own queues, and no shedding of its requests |
| Default | Offers neither | The rest |

The client library offers `mirelay-turn/1` while it is called or has a turn, and `mirelay-draw/1` while
its position is below 256. These claims are not verified. Whoever abuses one competes with that class.
Priority is verified: the leader signs a token into each reply to a called or assigned device, and every replica
accepts it for 60 s of ledger time.

### Overload

"Behind a backlog" means that at least 64 others are in the same queue. The rows on requests apply to the default class.

| What | When | Result |
|---|---|---|
| New socket | 512 of its class wait, or 256 if its address is among them; or it waited 1 s behind a backlog | Closed before TLS |
| `GET` | It waited 0.25 s behind a backlog | `overloaded` for one in 8, or for all if the backlog is that of the workers' requests to the main process |
| Write, through a worker | It waited 0.25 s behind a backlog in the main process | `overloaded` |
| Poll | It waited 0.25 s behind a backlog | Answered; from position 256 on with 8 times the interval, up to 300 s |
| Poll at a follower, also of the draw class | Always, unless it has `turn_id` or `seen_revision` | Passed to the leader in a batch of up to 128; `not_leader` after 2 s without an answer |
| Registration or ticket at a follower | Always, unless that follower's ledger refuses it | Passed to the leader in a batch of up to 128; `outcome_unknown` after 2 s without an answer |
| Connection | After a poll whose interval exceeds 15 s | Closed |

The client library retries as follows. Each delay is multiplied by a random 0.5 to 1.

| Client | Hedges and probes | Backoff |
|---|---|---|
| Called contributor, holder, validator | After 0.5 s, plus the time for which the leader may hold the request | Up to 0.2 s in an election, and 1 s in an outage |
| Any other contributor, the registration of `mirelay join`, and any other client for 10 s after `overloaded` | Never | From 0.5 s, doubling up to the poll interval, or to 60 s without one; for a download, up to 1 s plus a fifth of its wait. Outside the draw, once two replicas have shed its sockets: 4 s more after each failure, up to 60 s. |
| Others | After 0.5 s, and ever more rarely after 2 s | Up to 0.2 s in an election, and 10 s in an outage |

### What is not covered

- Other clients on a flood's address share the flood's share of each queue. They are slowed, and
  their new connections, reads and long polls may be refused. So is a restarted holder until its
  first poll is answered, and every holder if the flood claims to be turn traffic.
- A flood from many addresses gets a share for each, and can use up the totals.
- A flood that claims to be turn traffic is served by the main process.
- A flood that fills the inbound link or the kernel's listen queue needs a firewall.
- Behind a proxy that hides source addresses, all clients count as one address. One that terminates
  TLS also hides the ALPN claims.

### Measured floods

`python -m benchmarks.overload` floods the leader of three replicas for 15 s from the holder's address,
while the turn has a lease of 3 s. The table is one run at f95fb6e, without workers, on an AMD EPYC virtual machine with 8 cores.
No flood caused an election or cost the lease.

Latencies are median / maximum. The refusal is that of an invalid request on a new TLS connection, and
the commit is an operator's request; both come from the flood's address, without priority. The holder
uploads 4 MiB, which disk growth includes. Floods of thousands of connections spend most of their time
on handshakes, and may end before all are open.

| Flood | Connections | Refusal, ms | Commit, ms | Upload, s | Peak RSS, MiB | Disk growth, MiB |
|---|---|---|---|---|---|---|
| `reads` | 64 | 38 / 124 | 50 / 82 | 0.31 | 85 | 5.1 |
| `valid_vouchers` | 256 | 15 / 1,392 | 127 / 646 | 1.88 | 108 | 27.7 |
| `invalid_vouchers` | 2,000 | 11 / 2,876 | 100 / 1,474 | 2.08 | 169 | 4.7 |
| `forged_signatures` | 2,000 | 10 / 2,351 | 78 / 1,453 | 1.21 | 179 | 4.1 |
| `queue_cycles` | 1 | 8 / 79 | 16 / 112 | 0.10 | 82 | 4.8 |
| `pipelined_reads` | 2,000 | 9 / 2,432 | 58 / 1,422 | 0.80 | 290 | 4.1 |
| `long_polls` | 4,000 | 13 / 2,077 | 60 / 1,411 | 0.53 | 236 | 4.1 |
| `tiny_chunks` | 500 | 9 / 721 | 17 / 387 | 0.10 | 133 | 4.4 |
| `unfinished_bodies` | 4,000 | 122 / 694 | 55 / 516 | 0.37 | 676 | 4.1 |
| `unread_responses` | 1,000 | 77 / 831 | 94 / 829 | 0.88 | 340 | 1.8 |
| `silent_sockets` | 16,000 | 9 / shed | 16 / 263 | 0.12 | 650 | 4.3 |
| `idle_connections` | 4,000 | 30 / 481 | 53 / 452 | 0.51 | 271 | 5.3 |

The `reads` flood got 3,400 answers a second, and `valid_vouchers` 470 registrations a second.

### Snapshot rebuilds

After every 16th version, each replica rebuilds the snapshot that newcomers start from. For weights of 1 MiB or more, a child
process does that at a lower priority. A download of that snapshot waits for the rebuild,
and a command [waits up to 600 s](bugs/F87-export-during-rebuild.md) for it.
`python -m benchmarks.snapshot_rebuild` measures the reads of one replica meanwhile.

## Weights

### Arithmetic

The product is exact, so fused multiply-add gives the same result. The parameters of version 0 are finite and not subnormal. The bounds on the scale keep them so in every version, so flush-to-zero has no effect. Besides the segment and the weights, decoding needs memory for one chunk per thread.

### Sizes

The encoder is not part of the format. It quantizes all layered chunks with one step, and never exceeds its byte budget. It may leave 7% of the budget plus 0.01 bit per value unused, and more if the update needs no more. The header, the buffers, the dense chunks and 18 bytes per layered chunk are a fixed cost of each segment (`get_minimum_segment_size`). The budget for `b` bits per parameter is that cost plus `b / 8` bytes per value in layered chunks (`get_turn_byte_budget`).

### Segments of a turn

The stock client sends one segment, after its last step, and [sizes it](../docs/contributing.md) to arrive at the turn's due time. A submission may have several, each of which carries what the earlier ones left unsent. [Upload timing](upload-timing.md) compares both.

### A snapshot's header

The header is compact JSON padded with spaces to a multiple of 8 bytes. It has the metadata first and then the tensors in storage order: by descending item size, then in manifest order, each followed by its aliases. Each entry has `dtype`, `shape` and `data_offsets`, in that order. A file with any other header is refused.

### Blob store

| Path | Content |
|---|---|
| `format` | `mirelay blob store 1` and a newline |
| `blobs/HASH` | A durable blob. It is removed when a read or a verification finds it corrupt. |
| `partial/NAME` | The received prefix of a resumable transfer. The name is the blob's hash or, for an upload, its first 48 digits and the turn id. |

### Speed

`python benchmarks/codec.py 5000000` and `python benchmarks/codec.py 200000000 --repeat-count 3`, at commit `f95fb6e` on an otherwise idle 32-vCPU AMD EPYC virtual machine, with Gaussian updates. The small model uses 1 thread and the large one 4. Times are median (minimum-maximum) in milliseconds. The total covers encoding the final segment, hashing the result, applying all segments to the parent, and loading the model.

| Parameters | Bits per parameter, by segment | Final segment | Hash | Apply | Load | Total | Squared update left unsent |
|---|---|---|---|---|---|---|---|
| 5M | 2.25 | 35 (31-49) | 6 | 11 (11-16) | 3 (3-4) | 56 (51-77) | 6.1% |
| 5M | 1.35, 0.9, minimum | 2 (2-2) | 6 | 23 (21-24) | 3 (2-4) | 34 (30-35) | 9.4% |
| 200M | 2.25 | 454 (366-516) | 63 | 114 (108-146) | 46 (46-53) | 689 (583-776) | 6.0% |
| 200M | 1.35, 0.9, minimum | 11 (8-13) | 80 | 309 (279-392) | 42 (39-45) | 438 (426-521) | 9.1% |

## Formats

### All format versions

| Stored | Version | Where the version is |
|---|---|---|
| [Ledger entries](../docs/formats.md#the-ledger), in the log and in exports | 2 | `format_version` of each entry |
| The ledger's [rules](../docs/formats.md#changing-the-rules-or-a-format) | 4 | `rules_version` of each entry |
| The [consensus log](../docs/consensus.md#log-storage), `log.sqlite` | 1 | The first byte of its record of term and vote |
| The record of a log's lost end, `log.sqlite.loss` | None | An unreadable one means a loss of unknown extent |
| The blob store, `store/` | 1 | Its file `format` |
| [Segments](../docs/formats.md#segment) | 2 | Bytes 4 to 7 |
| [Tensor manifests](../docs/formats.md#manifest) | 1 | `format_version` |
| [Weight snapshots](../docs/formats.md#snapshot) and exported models | 1 | The metadata key `mirelay.format_version` |
| Calibration, in entry 1 | 2 | `format_version` |
| Photo packs | 1 | `format_version` in their safetensors metadata |
| Synthetic datasets and trigger evidence | 1 | `format_version` |
| Signing keys and unencrypted key backups; encrypted ones | 1; 2 | `format_version` |
| Invites; vouchers | 1; 2 | The prefix, such as `mirelay-invite-1:` |
| A process's identity, in its certificate | 1 | The URI, which starts with `urn:mirelay:node:1:` |
| `config.toml`, network specifications and replacement plans | 1 | `format_version` |
| Known and issued generations, `generations.json` and `issued-*.json` | 1 | `format_version` |
| The public keys of the last `network reissue-keys`, `operator/reissued-members.json`. `key_epoch` in a `config.toml` is their generation. | None | It is a list of the ledger's member records |
| The patterns and confirmed directories of one data directory, in base64, `selection-HASH.json` | 1 | `format_version` |
| The earlier addresses of replaced replicas, `earlier-urls.json` | 1 | `format_version` |
| A contributor's `index.marker` and `index.lock`; a replica's `restored` and `log-replaced` | None | They are empty |
| Backups | 1 | `format_version` in `backup.json` |
| Payout batches | 2 | The first column |
| The [write counter](../docs/consensus.md#recovery) | 1 | The first array item |
| A contributor's [state files](../docs/contributing.md#state-directory); `used-examples.msgpack` | 1; 2 | `format_version` |
| A contributor's photo signatures | 1 | The file name |
| The duration of a task's shortest turn, `operator/minimum-turn.json`, which is optional | 1 | `format_version` |
| JSON logs | 1 | `format_version` of each line |
| Simulation reports | 4 | `format_version` |
| Text packs | 1 | The metadata key `mirelay_text_format_version` |
| Scenarios, and a simulation's `cluster.json`, `machine.json` and `clock.json` | 1 | `format_version` |
| A simulation's `run.json` and history files | 2 | `format_version`, which a history has in its first line |

| Cache | Version | Where the version is |
|---|---|---|
| The state snapshot, `state/`, a RocksDB database | 3 | Its root record has a hash of the version and of the state's fields |
| An unsubmitted turn, `submission.msgpack` | 4 | `format_version` |
| Learned addresses, `replicas.json` | 1 | `format_version` |
| Photo indexes | 1 | Hashed into the file's name |

| Wire | Version | Where the version is |
|---|---|---|
| The [HTTP API](../docs/protocol.md) | 1 | The path: `/v1/`, and `/internal/v1/` between the operator's processes |
| Signed messages | 1 | `format_version`, and `mirelay/1` in the signed bytes |
| [Traffic classes](../docs/limits.md#connections-and-priority) | 1 | The ALPN protocol, such as `mirelay-turn/1` |
| Consensus messages | 1 | The first byte |
| The contributor, for `min_client_version` | 2 | `client_version` in its requests |

Certificates and TLS keys are standard PEM files.

Replies, and the unsigned requests between the operator's processes, may gain fields, which a reader
ignores. An unknown field in a signed message or a configuration file is an error. So is an unknown value
of an enumeration, so a release that adds one to a contributor's replies increments the client version.

### Ledger entries

Events hold codes and numbers. A turn that expired has, for example:

    "reasons":[{"code":"no_heartbeat","values":{"timeout_ms":8000}},{"code":"fee_expiry"}]

Receipts render the words from `protocol/reasons.py`, so rewording changes no hash. The code `quotation`
holds text that an operator or a validator signed.

A replica checks each committed entry, and `ledger verify` each line:

| Check | On failure, the process exits and |
|---|---|
| It knows the entry's format and rules | Says to upgrade |
| `previous_hash` is the hash of its own previous entry | Names both hashes |
| Its rules give the stored events from the stored commands | Names the first event that differs |

The entries that [consensus appends](../docs/consensus.md#recovery) have no stored body. Theirs is a fixed byte
template in `replica/entry_reader.py`.

### Retiring rules

Deleting a field of an event or of `Parameters` changes no hash.
A later release may delete the old rule and raise `MIN_RULES_VERSION`. It applies the stored events of
older entries without deciding them again. `ledger verify` still checks their hashes, signatures and
balances, and reports their number as `retired_entry_count`. Such a release cannot lead a network that has
those rules active or a turn open under them. No rules of format 2 are retired.

`python -m benchmarks.rolling_upgrade DIRECTORY` makes such a change in a copy of the package, rolls it out
under load and checks the promises.

### Format 1

A log of format 1 holds only commands, and its hashes cover the events and texts that the first release
computed from them. The package `format1` is a frozen implementation of those rules, and imports nothing
else from Mirelay. Replicas and `ledger verify` run it on such entries, so old logs, backups and exports
keep their hashes and are never rewritten. The first leader of a later release appends an entry that
activates rules version 2. It pays every standby fee, from the reward pool or, if that is short, as new
funding. It voids the turns in training and the spot checks. Submitted and accepted turns settle with the
parameters of their assignment. The API shows a standby as a successor, and a superseded turn as voided.

### The archives

[tests/releases/archives](../tests/releases/archives) has one archive for each release that changed a stored
format or the rules. It holds a stopped network of three replicas with its validator, operator, contributors
and backup, and ledger exports with every command, event and outcome. `make test` starts each network,
compares its hashes, models, balances and payouts, and runs another turn. `open-turns/` has replicas that
were killed with a submission, a standby and an owed fee. The archives' keys are public, and protect nothing.

## Consensus

### Recovery

Each process draws a random boot nonce and is either ACTIVE or RECOVERING.

1. A process starts ACTIVE if the write counter shows that its disk is current, or if the operator
   asserts it. Otherwise it starts RECOVERING.
2. A quorum, for elections and commits alike, is a majority of ACTIVE replicas, or all N replicas
   replying to the same list of boot nonces.
3. The leader appends a `Rejoin` entry for each RECOVERING process. That process becomes ACTIVE once
   its log is committed and durable through that entry, and it holds the blobs that its log names.
4. A leader that no ACTIVE majority elected marks its first entry as a cold start. The ledger then
   [holds payouts](../docs/payouts.md), because a majority's disks may be old.

The write counter is a file under `/dev/shm/mirelay-<uid>/` that names the last log write. It
survives a process crash, but not a reboot. macOS has no counter, so every start there is RECOVERING.
A single replica keeps its counter on disk, and refuses to start on a log that lost a write
([operating.md](../docs/recovery.md#damaged-logs)).

### Handovers

Twice a second, each replica reports to all others its round trip to the nearest majority, the duration
of its log writes, and how many validators have contacted it in the last 3 s. The sum of the two times is
its **latency**. A leader hands over to the follower with the lowest latency that meets the condition, is
ACTIVE, and has stored every entry that was committed 2 s ago.

| Cause | Condition |
|---|---|
| The leader is slow | For 3 s, its latency exceeds the follower's by 250 ms and by half, and the follower's writes take under 250 ms |
| Validators cannot reach it | For 3 s, the follower hears from more validators than the leader |
| SIGTERM or SIGINT | None. The process exits once it knows its successor, or after 3 s. A second signal ends it at once. |

So leadership stays where it is if all replicas are equally slow, or if no validator runs. A successor leads
for at least 8 s, unless it stops or no validator reaches it. If it hands over within twice its minimum,
the next minimum is four times as long, up to an hour. The leader logs each handover with its cause.

The leader stops proposing, waits until its log is committed and on the successor's disk, and asks the
successor to start an election without a pre-vote. If it still leads after 2.1 s, it resumes, and avoids that
successor for 30 s. Pending turns continue under the new leader. A slow leader and a handover are both
[network faults](../docs/pipeline.md). Reports and handovers start once rules version 2 is active.

### Log storage

The log is one SQLite file in WAL mode with full sync, and it is never compacted. Entries have
chained BLAKE3 checksums, which are verified on every read, and in rotation by a scrubber that uses at
most a fiftieth of the replica's time. Each pass also empties the write-ahead log. A start verifies the
entries after the state snapshot, or the whole log if the write counter contradicts the disk. After a
reboot there is no counter, and the replica checks the file's structure while it runs.

| Event | Result |
|---|---|
| Torn last transaction | It is rolled back |
| Damage found at start | The file is kept as `<name>.damaged-<n>`, its valid prefix is salvaged, and the replica starts RECOVERING |
| Damage found at run time, or a failed write | `LogCorruptionError` or `LogWriteError`, and the replica stops |
| Another format version | `LogFormatError`, and nothing is salvaged |

`backup_log` writes a verified copy while the replica runs.

### Parameters

| Parameter | Value |
|---|---|
| Heartbeat interval | 100 ms |
| Election timeout | Random, from 700 to 1,400 ms. A candidate scales it to at least two round trips, by a factor of up to 16. |
| A leader without a quorum steps down after | 700 ms, or two round trips of its election while replies are slow |
| Entry payload | At most 1 MiB |
| Batch | At most 1 MiB of payload and 1,024 entries |
| Sent to a follower but not yet on its disk | No further batch beyond 8 MiB or 256 batches |
| Retransmission of a batch | After 100 ms, doubling to 800 ms, and only to a follower that answers |

### Code

| Module | Job |
|---|---|
| `node`, `state` | Interface to the host, terms, votes and role changes |
| `election`, `leader`, `follower` | One role each |
| `quorum` | The quorum rule |
| `progress` | Flow control and retransmission for one follower |
| `messages` | Entries, messages and wire format |
| `log`, `buffered_log` | Storage interface, and the entries that are not yet durable |
| `log_store`, `log_format`, `log_files`, `log_pages` | SQLite store, checksums, salvage and backup |
| `transport`, `peers` | WebSockets between replicas, and their current addresses |
| `write_counter` | The counter, and the host's obligations in its docstring |

`replica/health_monitor.py` produces the reports, and `replica/handover.py` decides on handovers.

### Simulation

The simulator runs the production nodes on a simulated clock, network and disk. It checks for one
leader per term, one committed history, a majority of disks behind each commit, a true quorum contact
time, valid handovers, and progress after healing. It prints each failing seed.

    python -m tests.consensus.simulator --seed-count 20000 --jobs 8

At commit f95fb6e, no seed fails. The run includes 82,444 old or empty disks,
18,415 whole-cluster restarts, 104,740 crashes and 299,650 partitions. `--mutant NAME` runs a node
that lacks one rule. `tests/consensus/test_safety.py` has the schedules that random runs rarely reach.
At 10f0147, which adds handovers, none of the 5,000 seeds from 100000 fails, with 11,391 transfers started.

Time from a fault until a new leader has committed an entry, in simulated time at the same commit, with 500
seeds per row. Processes restart instantly after the power loss, and a write takes 50 to 100% of the stated time.

    python -m tests.consensus.measure_timing

| Fault | Replicas | Round trip | Write | Median | p95 | Maximum |
|---|---|---|---|---|---|---|
| Leader crash | 3 | 2 ms | 2 ms | 878 ms | 1205 ms | 1350 ms |
| Leader crash | 5 | 2 ms | 2 ms | 785 ms | 1055 ms | 1235 ms |
| Leader crash | 3 | 150 ms | 2 ms | 1408 ms | 1770 ms | 1925 ms |
| Leader crash | 5 | 150 ms | 2 ms | 1305 ms | 1580 ms | 1825 ms |
| Leader crash | 3 | 2 ms | 500 ms | 1720 ms | 2054 ms | 2205 ms |
| Power loss | 3 | 2 ms | 2 ms | 850 ms | 1190 ms | 1325 ms |
| Power loss | 5 | 2 ms | 2 ms | 815 ms | 1020 ms | 1190 ms |
| Power loss | 3 | 150 ms | 2 ms | 1455 ms | 1765 ms | 1920 ms |
| Power loss | 5 | 150 ms | 2 ms | 1422 ms | 1665 ms | 1930 ms |
| Power loss | 3 | 2 ms | 500 ms | 1740 ms | 2065 ms | 2310 ms |

## Performance fields of a simulation's report

| Field | Definition |
|---|---|
| `performance.handoffs` | Count and total time of direct handoffs, during which no other turn was the holder, and of interrupted ones. `phases` has the mean, median and maximum of each phase of a direct one. |
| `performance.honest_step_count`, `.surviving_step_count`, `reference.step_count` | Optimizer steps of all honest training, of the part in the surviving lineage, and of the ideal relay |
| `performance.max_upload_bytes`, `.mean_upload_bytes` | Of the honest submissions |
| `resources` | By role, CPU seconds and the peak resident size of one process, sampled every 0.25 s. The core count and the load average are sums over all machines. |

# What the user's manual leaves out

## Problem

The eleven pages for contributors and operators had 14,400 words. A first reader met every edge case of a command before
the next step, and the same fees stood in several places.

| Option | Verdict |
|---|---|
| Shorter sentences and more tables | The pages were already too dense to read. |
| A second tier of reference pages | It would keep the words, and the duty to update them. |
| **Cover what a user must do or decide, and leave the rest to messages and `--help`** | Chosen: about 6,400 words, with recovery on its own page |

The rest of this file is the detail that was removed, as it held then.

## Operators

### Refused parameters

`network init` and `network set` require the following. The first two mean that a cheat that passes the
gate every second time gains nothing.

| Rule | Otherwise |
|---|---|
| `deposit` > `max_reward` | Cheats that are rejected pay off |
| `expiry_fee` ≥ `max_reward` | A stall costs less than its turn could have earned |
| 1 ≤ `withdrawal_fee` ≤ `expiry_fee` ≤ `deposit` | Holding the chain is free, or vanishing is cheaper than withdrawing |
| `window_ms` ≥ T | Nobody can challenge a backdoor |
| `max_upload_bytes` ≥ the codec's budget | No submission fits |
| `turn_timeout_ms` ≥ T + that budget's time at `uplink_mbit_s` + 1 s | Uploads miss the deadline |
| `lease_ms` ≥ 1000 | Honest turns expire |
| `min_client_version` ≤ that of this release | No client qualifies |

### Directories

Each directory is self-contained and has mode 0700. Move it to its machine, and never run two copies.

| Directory | Holds | If it leaks |
|---|---|---|
| `operator/` | The operator's signing key, the certificate authority's key, the invite, `payouts/` | Anyone can issue credits and certificates |
| `replica-N/` | `config.toml`, its keys, certificate and systemd unit, and `data/` with the ledger and weights | Anyone can act as that replica |
| `validator-N/` | `config.toml`, its keys, certificate and systemd unit, the secret data, a custom task's `task.py`, and a cache in `data/` | Anyone can sign verdicts |

Back up everything outside `data/`: keys cannot be recovered from the network. No server needs
`operator/`.

`network init` writes each `config.toml`. These keys are optional, and apply from the next start:

| Process | Key | Default | Meaning |
|---|---|---|---|
| Validator | `thread_count` | One per core, up to 8 | Compute threads |
| Validator | `[metrics]` | `validator_metrics` | `host` and `port` of this validator's metrics |
| Replica | `write_counter_file` | In `/dev/shm`, or in `data/` for a single replica | The write counter. A path that is rolled back with `data/` makes an old disk look current. |

### From ledger format 1

This one upgrade does not roll, and cannot be undone. Stop all replicas and validators, install the new
release, and start them. Then run:

    mirelay network set min_client_version=2 --explanation "Upgrade Mirelay"

Older contributors cannot read the new replies, and this makes `contribute` say so. The network id, hashes,
balances and submitted turns are kept, and old backups still restore. Standby fees are paid, and turns in
training are voided. The first start replays the whole log, and may be interrupted.

The network continues with `pipeline_depth=1`. For overlapped turns, run:

    mirelay network set pipeline_depth=4 --explanation "Overlapped turns"

It then pays four times as many rewards per hour.

### Payouts after a restore

After a restore, the ledger may lack batches that you have paid. The command
records them again from their copies in `operator/payouts/`, and subtracts them from those accounts'
later withdrawals. If a copy is missing, it refuses and names the file.

A payment can repeat after a false confirmation, a false `--trust-disk`,
or a rollback that the replicas cannot see: of a single replica's whole directory,
or of all data directories to their state before the first start.

### Closing

    mirelay network close --explanation "The model is finished."

Closing is final. Run `network pause` first and wait, if turns in progress should still earn their pay.

| At closing | Result |
|---|---|
| A ticket | Cancelled. |
| A turn that is not accepted | Voided, with the whole deposit |
| An accepted turn | Paid or overturned as usual, after its window, audit and challenges |
| The same, if a verdict is missing `gate_timeout_ms` after both closing and its window | Voided without pay. The deposit and the bonds return. |
| Balances and unredeemed vouchers | Can be redeemed and withdrawn while the replicas run. Sponsored credits cannot be withdrawn. |

### Repair progress

A replica fetches every blob that it must keep and its disk lacks. Its scrubber rehashes all blobs in
rotation, with at most a twentieth of the disk's time. `network status` shows both:

    replica 2: recovering, follower, term 4
      log:   120 entries, 118 applied, 31 behind
      blobs: 14 stored, 6 missing (1.2 MB)
      scrub: 9 of 14 checked, 2 passes complete, 0 damaged blobs found

Entries behind and missing blobs are relative to the longest log. If a blob does not arrive, its line
gives the cause. The scrub counts restart with the process.

| State | Meaning | Counts toward a majority |
|---|---|---|
| `current` | It serves, and has every blob that it must keep | Yes |
| `catching_up` | It restarted with a current disk, and does not serve yet | Yes |
| `repairing` | Blobs or base checkpoints are lost or corrupt, and are being fetched | Only if it has every blob |
| `recovering` | Its disk may be old or empty | Only while all replicas run |

`state/` in the data directory is a snapshot of the ledger's state, from which a replica
restarts. It needs no backup. If it is missing, damaged or
from another release, the replica verifies and replays its whole log before it serves.

### Replacements

| Case | Result |
|---|---|
| The command is interrupted or times out | Repeat it. `operator/replacement-ROLE-INDEX.json` holds the new key until the directory exists. |
| The other replicas lack a `current` majority, or there is only one replica | It refuses, and changes nothing |
| The old process still runs, or starts again | Its votes, acknowledgments and verdicts are refused. It exits with `member_replaced` when it reaches a replica. |
| The old replica reaches no peer | It answers outdated reads until it does. Clients stop using it after any response from a current replica. |
| The old replica was the leader | The others elect a new one |
| A contributor or validator has the old addresses | It learns the new ones, and stores them in `replicas.json` |
| It was offline until all its addresses had changed | A contributor runs `mirelay join` with the new invite. A validator needs the new `replicas` in `config.toml`. |

### Restores

| Lost | Consequence |
|---|---|
| Versions, turns and their pay | Version numbers and turn ids are issued again, for other content. A lost verdict applies only to the submission that it judged. |
| Fundings | Repeat them |
| Redeemed vouchers | Their owners redeem them again. The lost entry is useless to any other account, unless the voucher starts with `mirelay-voucher-1:` and so has no key. |
| Withdrawals | The credits return. `network payouts` does not pay them again, and asks for a confirmation. |
| Parameter changes, exclusions, pauses, secret rotations and closing | Repeat them |
| Replacements | The old keys are valid again, and the new ones are not. Repeat the replacement. |

Whoever saw a lost entry is refused with `history_diverged`, for reads and
writes, until the restore is accepted:

| Client | Accepts with |
|---|---|
| Each copy of the operator's directory | `mirelay network accept-restore`. `network status` works without it. |
| A contributor | `mirelay ledger accept-restore` |
| A validator that was not stopped | A restart. It exits, and keeps nothing on disk that depends on the history. |

### What a replica keeps

| Files | Until | A day, at 200M parameters and a version every 45 s |
|---|---|---|
| Segments of versions, undone ones too | They are archived | 108 GB |
| Checkpoints: the full weights of every 128th version, and of a restore that reaches back past one | They are archived | 12 GB |
| Segments of other turns | The turn is settled | |
| Three snapshots, one of them for newcomers | They are the least recently used | |
| Version 0 and the ledger | For ever | |

A version is fewer than 128 turns from a checkpoint. A replica writes missing or corrupt checkpoints
again. It deletes a blob 10 to 20 s after the ledger entry that follows the settlement or the archiving.

### Mirrors and the archive

| Mirror | The client |
|---|---|
| Answers 403 or 404 | Takes that file from the next source |
| Does not answer in 3 s, sends under 10 Mbit/s, fails or redirects | Resumes at the next source, and skips the mirror for 5 minutes |
| Sends wrong bytes | Discards the file, and skips the mirror for 5 minutes |

It uploads each new version's segments and every 16th version's weights, and deletes the weights of 32
versions earlier unless they are a checkpoint. The `AWS_*` variables select the server. For MinIO:

    micromamba create --yes --prefix ./minio --channel conda-forge minio-server minio-client
    export MINIO_ROOT_USER=operator MINIO_ROOT_PASSWORD=$(openssl rand -hex 16)
    minio/bin/minio server --address 127.0.0.1:9000 ./objects &

    export MC_HOST_local=http://$MINIO_ROOT_USER:$MINIO_ROOT_PASSWORD@127.0.0.1:9000
    minio/bin/mc mb local/models
    minio/bin/mc anonymous set download local/models
    export AWS_ENDPOINT=http://127.0.0.1:9000 AWS_ALLOW_HTTP=true
    export AWS_ACCESS_KEY_ID=$MINIO_ROOT_USER AWS_SECRET_ACCESS_KEY=$MINIO_ROOT_PASSWORD

`make test` uses MinIO if `minio` is on the path, and otherwise only a directory.

Later versions do not depend on it. A replica deletes archived segments only after it has verified its
own **base checkpoints**: those of the first remaining version, and of each later one that restores an
archived version. It verifies them every 10 minutes, and is `repairing` until it has copied a lost one
from the archive or a peer. Backups contain them.

After `network revert` to a version that is archived, or whose last 320 ancestors include one, turns
need the archive until the lineage has grown by that many. The replicas need it only until they have
written the new version's checkpoint.

## Contributors

### Small uploads

If the whole delta cannot arrive in time, the segment has fewer bytes: at least what uploads in a quarter
of an interval, and at least 12% of the budget. A holder who still lacks the head halfway from her due time
to her deadline withdraws.

### Verdicts of `check`

The exit code is 1 if a topic fails. A full turn's bytes are the codec's budget, which is 7% of the
model's size by default.

| Topic | Fails | Warns |
|---|---|---|
| Disk | Less is free than the smallest `--max-disk` | Less is free than the client would use |
| Download | A full turn's bytes take longer than an interval | Below three times that rate, or not measured |
| Upload | 12% of a full turn's bytes take longer than half of the slack | Below three times that rate, or not measured |
| Memory | The peak exceeds what was available. The practice turn is skipped if five copies of the weights and 0.3 GB do. | The peak exceeds 90% of it |
| Speed | Under 8 steps, or encoding and the self-check miss the deadline | Under three quarters of the steps of the operator's machine, or they use over half of the slack |
| Data | Under 100 unused examples, or the self-check fails | |
| Power, credits | | On battery, or less than one deposit |

Each direction of the link is measured against one replica, for about 2 s or at most 10 requests.
Available memory is the machine's, within `ulimit -v` and a container's cgroup v2 limit. `contribute` refuses
to start, and to answer a call, with less than the minimum of memory or disk.
One passed practice turn does not
guarantee that later turns pass their self-check.

Calls are drawn at random, so the wait is a range: its 10th to 90th percentile, at the mean interval of
the accepted turns among the network's last 16. It assumes that the queue keeps its length, and excludes
the download of the model.

### Stopping

Ctrl-C, SIGTERM, SIGQUIT and SIGHUP all stop `contribute` in the same way, with the exit code 128 plus
the signal's number. A closed terminal or pipe, or any other failed output, counts as SIGHUP, which
`nohup` ignores. A terminal that only blocks delays nothing but the exit.

| State | The first signal | Another one, at least 1 s later and not SIGHUP |
|---|---|---|
| No turn, or a submitted one | Exits, at no cost | |
| Training | Withdraws the turn, for its fee | Does not interrupt the withdrawal, which has 3 s |
| The holder has 8 steps, one of them on the head | Ends the training, and checks, uploads and submits the result | Submits it if it is checked and uploaded, and otherwise withdraws |

After 30 s without a reply from the network, the client acts as after a second signal. Give a service
manager a stop timeout of at least `turn_timeout_ms`, because SIGKILL lets the turn expire. Ctrl-Z is
refused while the device has a turn or is ready for one.

### The state directory

| File | Content |
|---|---|
| `key.json` | The private key. A damaged or missing one is an error, and `key restore` keeps a damaged one as `key.damaged-*.json`. |
| `invite.json` | The network id, its certificate authority and its URLs. |
| `replicas.json` | The URLs of replicas that were replaced since the invite. |
| `index.json` | The index and hash of the newest ledger entry seen, so that no restart goes backward or to another history. |
| `device.json` | The device id and the poll sequence. |
| `signatures-1.npy` | The class and an 8 x 8 thumbnail of each used or current photo, to recognize resized copies. |
| `used-examples.msgpack` | For each submission, a 64-bit hash of each example that it used. |
| `submission.msgpack`, `withdrawal.json` | A turn or a withdrawal in progress. |
| `weights/` | Downloads, verified on every use. It holds at most four times the model's size, or down to two under `--max-disk`. |
| `lock`, `files.lock` | Empty. The operating system releases their locks when a process ends. |

### Photos

| Input | Result |
|---|---|
| EXIF or HEIC orientation | Applied |
| Greyscale, 16-bit, palette, CMYK | Converted to 8-bit RGB. Color profiles are ignored. |
| Transparency | Shown as white |
| Any aspect ratio | The central square is used |
| Animation or burst | The first or primary image is used |
| Deleted, hidden and program-generated files | Skipped |
| Link to a file | Followed, unless its target would be skipped |
| Link to a directory | Skipped, because it could lead to photos that you did not select |
| Video, sidecar, RAW, any other format | Skipped |
| Empty, truncated, damaged or unreadable file | Skipped |
| Over 256 MiB, or under 16 pixels wide or high | Skipped |
| Over 80 megapixels, or 178 for a baseline JPEG | Skipped before decoding |
| A copy, also with another name or other tags | Counted once |
| A resized or re-encoded copy in the same class | Counted once, as are almost identical frames of a fixed camera. A cropped, recolored or heavily degraded copy counts as new. |

- The directory that you name is entered whatever it is called, and so is a class directory such as
  `trash`. The rules apply below them. To use an album that was skipped by mistake, rename it or name it.

### Used photos

A photo's id is a hash of its compressed image data without tags, so no library version, rename or
tag edit changes it. A photo also counts as used if the state directory has the id of a copy, also a
resized one, that is still in the directory, or the hash of its thumbnail, which is what version
0.1.0 recorded. The original need not exist any more.

### Elections and partitions

A replica reports a missing leader after 5 s. For its first 5 s, a new leader draws no conclusion from
missing polls. Meanwhile the commands ask again, for up to 12 s, and the displays keep their last state.
A gap of up to 2 s between two turns is no stall.

A replica that reaches no other cannot tell whether they are down, so its dashboard says `no_majority`
in both cases. The commands ask every replica before they report a cause of scope `ledger`.

An answer can be about a second old. `contribute` asks every 5 s at the front of the queue and every 30 s
behind it, but never more often than it polls.

## Past runs

### The operator's commands

`python -m benchmarks.operator_commands` times each command against one replica on loopback. The large
case adds `--account-count 40000 --parameter-count 200000000`, and has a ledger export of 181 MB. Cells
are seconds, as the range of three runs at f95fb6e, on a 32-core AMD EPYC at a load average of 16 to 24.

| Command | 10 accounts, 2M parameters | 40,000 accounts, 200M parameters |
|---|---|---|
| `network voucher`, one per account | 0.6 to 0.7 | 1.9 to 2.7 |
| `network payouts`, one payment per account | 0.6 to 0.7 | 2.1 to 2.4 |
| `network` with `invite`, `renew`, `status` or any other command that sends one request | 0.4 to 0.8 | 0.4 to 0.8 |
| `backup create` | 0.3 to 0.4 | 5.4 to 5.8 |
| `backup verify` | 0.3 | 2.0 to 3.3 |
| `ledger export` | 0.7 to 0.9 | 6.9 to 7.8 |
| `ledger verify` | 0.6 to 0.8 | 37 to 39 |
| `model export`, the mean of 8 versions | 1.0 to 1.1 | 11 to 14 |

### The contributor's commands

`python -m benchmarks.contributor_commands` at f95fb6e, installed from a wheel, on loopback and a shared
32-core AMD EPYC at a load average of 21 to 34. The large case adds `--initial-model DIRECTORY
--account-count 40000`, and ran once. The small one gives the range of four runs. Within a run, each quick
command but `key backup` is the median of 9. That commit precedes the current recipe and self-check.

| Wall time | Tiny task, 10 accounts, 1 thread | 200M parameters, 40,000 accounts, 2 threads |
|---|---|---|
| `--help` | 0.19 to 0.24 s | 0.21 s |
| `status` | 0.32 to 0.40 s | 0.38 s |
| `join`, `statement`, `withdraw`, `key backup`, `key restore` | 0.31 to 0.45 s | 0.31 to 0.41 s |
| `check` | 6.7 to 7.1 s | 204 s, with 181 s of training and a peak of 4.2 GB |
| `contribute --once` | 9.1 to 10.8 s | 208 s, with turns of 180 s |

The target for `--help` and `status` is 0.3 s, and **`status` misses it**. Its time is nearly all CPU time
for imports, of which aiohttp is the largest part. Two threads are too few for the large model: `check`
warned that they completed 113 of 320 steps.

### Failover

Time from a fault of the leader to the client's next receipt, with five replicas on loopback
(`python -m benchmarks.failover`, 20 faults each, at f95fb6e, on a 32-core AMD EPYC at a load average of 26).
Fault tests measures it under load.

| Fault | Median | Maximum |
|---|---|---|
| Paused (SIGSTOP) | 0.92 s | 1.13 s |
| Killed (SIGKILL) | 1.15 s | 1.27 s |

### Indexing

    taskset -c 0-3 python benchmarks/photo_index.py DIRECTORY

| Files | First run | Second run | Peak memory | Index |
|---|---|---|---|---|
| 50,486 small files, up to 160 x 120 pixels, nearly all distinct | 77 s | 1.5 s | 99 MiB | 155 MiB |
| 400 JPEG files of 12 megapixels, 8 distinct | 5.1 s | | 45 MiB | |
| 16 copies of a 12-megapixel HEIC file with no embedded thumbnail | 2.1 s | | 473 MiB | |

At those rates, 50,000 camera photos would take 11 minutes as JPEG, and 110 as such HEIC files. The
files were in the page cache, and a slow disk adds its reading time.

### Deployment

The commands of docs/deployment.md ran on five `systemd-nspawn` containers of Debian 12 with systemd 252, each
in its own network namespace, with Prometheus 2.42. `systemd-analyze verify` reported nothing. The
network then accepted a turn, and recovered from a killed replica, a lost majority and the expiry of
all ten certificates. `ssh` was replaced by `nsenter`, and PyPI by a directory of wheels. Real DNS,
firewalls, reboots and an upgrade between two releases were not tried.

## The second reduction

The manual grew again, to 40,700 words in 41 pages: each feature had added a page, and each fix a sentence. The install steps, the parameters' defaults and the same figures each stood in
several places, and had diverged. One page still called the payout reference public, and two gave different default depths.

Pages now follow a reader's task, and there are 24. A rule stays if a reader must act on it. If a command's message names the case and its remedy, the manual omits it.
The specifications for client authors shrank least. [The exact rules](manual-details.md) and [the earlier figures](earlier-figures.md) moved here.

# Assumptions about libraries and operating systems

## Problem

Every test had run on one Linux machine, with Python 3.11 and SQLite 3.40. The README promises macOS and
later Pythons, and a race inside a library does not show in a test that passes. The code was read against
each library's documentation, source and issue tracker. No Mac was available, so the macOS rows rest on
those sources.

## Mismatches

| Assumption | What holds, and the source | Change |
|---|---|---|
| Any connection may checkpoint the log. | Before SQLite 3.51.3, a checkpoint that overlaps another connection's commit can lose committed pages ([the WAL-reset bug](https://sqlite.org/wal.html#walresetbug)). The scrubber ran two checkpoints in a row every few seconds, which is its documented sequence. Not reproduced. | One lock covers commits and checkpoints. A commit can now wait for a checkpoint, as it does for SQLite's automatic ones. |
| Threads may share a serialized connection. | Since Python 3.12, they can run the same cached statement (CPython issue 118172). On 3.15, concurrent page reads failed at once, as "damage" that restarts the replica. | `cached_statements=0` for `state.sqlite` and the photo index |
| `sqlite3.connect` takes a positional timeout. | Not in Python 3.15: the photo index raised `TypeError`. | A keyword |
| A small write reaches the file soon. | Python 3.14 buffers 128 KiB in place of 8, so a crash on a slow link lost the download's last chunks. | A flush after each chunk |
| Every other SQLite error is damage. | `SQLITE_PROTOCOL` is a lost race for a lock. | It starts no salvage. |
| macOS always has `F_FULLFSYNC`. | SMB, NTFS and WebDAV volumes refuse it with `ENOTSUP`, `ENOTTY` or `EINVAL` (libuv pull request 2135, Go issue 64215). | `fsync` after those errors, and never after an I/O error |
| Any descriptor limit below the hard one is valid. | macOS reports no hard limit, and its `setrlimit(2)` asks for at most `OPEN_MAX`, 10,240. A replica asked for 11,264. | That bound, on macOS |
| aiohttp reports a lost connection as `ClientError`. | `StreamReader` can raise `RuntimeError`. The client handled it; in a blob fetch it would end the replica. 688 closed or reset responses did not provoke it. | Both use one function. |
| `psutil.sensors_battery` is the machine's battery. | On Linux it is the first supply with "battery" in its name, such as a Bluetooth keyboard (psutil issue 1460). That desktop would never take a turn. | Batteries with the scope `Device` do not count. |
| A child that exits gives `NoSuchProcess`. | On macOS it can give `AccessDenied` (psutil issue 1901), which would end the demo. | The sample is skipped. |
| oneDNN's layout suits every `nn.Linear`. | Autocast, sparse inputs, second derivatives and `vmap` all raised. | The first two use the default kernels. For the others, `torch.backends.mkldnn.enabled` is honored. |
| torch can check any floating-point checkpoint. | 8-bit floats lack `isfinite` or `equal`. | They are converted first. |
| The tests pass on a laptop. | The fault tests need Linux, and four tests of `contribute` wait for mains power. | A skip, and `--allow-battery` |

## Confirmed

| Assumption | Source or check |
|---|---|
| A commit to the log is durable. | WAL with `synchronous = FULL` syncs each commit, and `fullfsync` covers checkpoints too (SQLite's pragma reference). |
| `state.sqlite` needs neither. | A power loss can undo a commit, and on macOS damage the file. Digests detect both, and the log is replayed. |
| No plain `close` drops SQLite's POSIX locks. | The log's files are opened directly only before the first connection. |
| A failed fsync is not retried. | Linux marks the pages clean. A blob is written again, and a failed log write ends the process. |
| A rename is durable. | The file is synced before it, and the target directory after it. |
| The client's timeouts are its own. | `ClientTimeout()` removes the default total of 5 minutes. Redirects and decompression are off, and bodies are counted as they arrive. |
| A disconnect does not cancel a handler. | `handler_cancellation` is off by default, and each wait has a timeout. |
| A repeated request is harmless. | aiohttp repeats a GET or PUT once on a stale connection. An upload chunk carries its offset. |
| Host names, IP addresses and roles are verified. | `tests/protocol/test_tls.py`, with `VERIFY_X509_STRICT` on every Python. Only a replica's certificate is valid for a server, and no session tickets are issued, so every connection shows its certificate. |
| zstandard is thread-safe and bounded. | No context is shared. Trailing bytes, a second frame, and a missing or excessive size were all refused. |
| safetensors allocates at most the file's size. | Its reader checks the offsets against the file, and the manifest is compared before any allocation. |
| Pillow sees only four formats, none of which starts a program. | `formats=` names the one that the signature matches. |
| Orientation is applied once. | All 8 values in the four formats matched `exif_transpose`. pillow-heif rotates, and resets the tag. |
| Bombs and truncated photos are skipped. | Each format was refused at 10, 50 and 90% of its length. A JPEG of 144 megapixels is drafted; above 179, Pillow refuses any image. |
| No AES-CTR keystream is used twice. | Each attempt has a key from `SystemRandom`, each segment a nonce, and the 32-bit counter covers 64 GiB. |
| `THP_MEM_ALLOC_ENABLE` is harmless elsewhere. | torch reads it once, on Linux only, and only warns if `madvise` fails (`c10/core/impl/alloc_cpu.cpp`). |
| Linux-only calls are guarded. | `/proc` and `prlimit` are confined to fault injection, `/dev/shm` to the write counter, and thread priorities and loopback aliases check the platform. macOS has `MADV_DONTNEED`. Nothing forks without `exec`, except the simulators' pools. |

## Left as it is

- aiohttp ignores `HTTPS_PROXY` by default. Trusting the environment would also send loopback networks
  through the proxy, so the manual states the limit.
- Two processes that write one photo index can still meet the WAL-reset bug. A corrupt index is rebuilt.
- `replica/serving/connections.py` extends asyncio's private `SSLProtocol`, and `replica/serving/listeners.py` aiohttp's
  `RequestHandler`. Only `tests/replica` shows whether a new release still fits.
- Color profiles are ignored, so a Display P3 photo is read as sRGB.

## Other Pythons

| Python | Tests | Result |
|---|---|---|
| 3.15.1 | 851 of the packages that need no torch | 841 passed. Nine met the positional timeout, and one imports torch. The pinned NumPy had no wheel, and no torch could be installed. |
| 3.14.8 | All but the browser's, with torch 2.10, 256 descriptors, no `prlimit`, and most platform checks set to macOS | 1,629 passed and 2 failed. One found the download buffer. The other, `test_undecided_harm_is_refunded_only_if_other_checks_pass`, places a harm 0.03 above the limit and got another verdict, presumably through rounding. It may fail on another processor too. |

## Other builds, and the oldest versions

`constraints.txt` pins the versions that the tests use, but `pip install` of the wheel accepts any version
above the minimums of `pyproject.toml`. Nothing had run those minimums, or a Python from conda-forge.

| Assumption | What holds | Change |
|---|---|---|
| Every Python on Linux has `os.RWF_NOWAIT`. | It depends on the C library of the build. conda-forge's 3.11.17 lacks it, so every download from such a replica raised `AttributeError`. | The flag's presence selects the fast read (`test_file_is_read_by_a_python_that_was_built_without_preadv2`). |
| NumPy 2.0 suffices. | It cannot export a read-only array through DLPack (NumPy issue 20742), and a spilled parent is read-only. The self-check of any model from 64 MiB would have failed, after its training. | 2.1 |
| msgspec 0.20 suffices. | Its `DecodeError` is no `ValueError`, so a malformed response or file escaped its handler. Four tests failed. | 0.21 |
| prometheus-client 0.20 suffices. | Its aiohttp handler exists since 0.24, so no replica started. Through 0.26, a mutated request for `/metrics` gets a 500. | 0.27 |
| aiohttp 3.14.0 suffices. | Through 3.14.3, one malformed request ends its connection with a traceback instead of a refusal. | 3.14.4 |

| Environment | Tests | Result |
|---|---|---|
| conda-forge's Python 3.11.17 with SQLite 3.54.1, after the fix | `replica`, `storage`, `consensus`, `protocol`, `client`, `contributor` and the demo | 472 passed |
| The first release of each minimum (safetensors 0.6.1), but aiohttp 3.14.0 and prometheus-client 0.24 | All but the deterministic simulator, the browser, `end_to_end/test_faults.py` and `consensus/test_safety.py` | 1,662 passed. The 2 that failed set the last two minimums, and pass with them. |

`make test-lower-bounds` now runs the minimums.

Reading the installed sources and the documentation confirmed these assumptions of the latest code:

| Assumption | Why it holds |
|---|---|
| A poll batch needs no guard for aiohttp's `RuntimeError`. | That needs a paused parser, and a batch's response is far below the read buffer of 256 KiB. |
| `MADV_DONTNEED` loses no weights. | `ACCESS_READ` maps the file as shared and read-only, so the pages are read again. |
| A cached read may return 0 before the end of the file. | The download then reads in a thread, as after `EAGAIN`. |
| A shed socket is a `ConnectionResetError`, also if it closes without a reset. | asyncio reports an end of file during the TLS handshake as that error. |

## RocksDB, worker processes and the newer dependencies

These checks cover the code that followed commit 4cd41ba. Again, no Mac was available.

| Assumption | What holds, and the source | Change |
|---|---|---|
| A failed write to the state snapshot can be retried. | After a failed flush, RocksDB is read-only until it is reopened, and recovers by itself only from `ENOSPC` (its wiki, "Background Error Handling"). After 0.5 s of `EMFILE` or `EFBIG`, writes still failed 6 s later. The replica would have kept every later change in memory. | Only a write stall and `ENOSPC` are retried. Any other error rebuilds the snapshot from the log. Reopening in place would be wrong: without a write-ahead log, it loses writes that the tables have already evicted. |
| `accept` returns an address. | macOS can return none for a connection that was reset (Go's `syscall.Accept` handles it), and Python then gives `None`. The replica would log a `TypeError`. | The socket is closed. |
| yarl 1.17 suffices. | aiohttp 3.14.4 requires 1.25.1, so `make test-lower-bounds` could not install. | 1.25.1 |
| click 8.2 suffices. | huggingface-hub 2.10, which the extras for pretrained models install, requires 8.4.2. | 8.4.2 |
| Every module imports without an extra. | `operator/object_store.py` needs `s3`, so that target failed at its next step too. | The demo runs without extras, and the imports with `s3`. The minimums of all extras are pinned. |

| Confirmed | Source or check |
|---|---|
| Damage to a snapshot never gives a wrong state. | 300 flipped bits, truncations and deleted files, with RocksDB 9.8.4: 173 errors, 119 intact states, 5 complete older states and 3 empty ones |
| Raising the slowdown trigger of level 0 also raises the stop trigger. | The database's `OPTIONS` file has 1,000 for both. |
| The new dependencies need no compiler on macOS. | rocksdict, PyNaCl, wakepy and obstore have arm64 wheels for Python 3.11, 3.13 and 3.14. rocksdict has none for 3.15, which the manual excludes. |
| A replica makes no Linux-only call on macOS. | `TCP_INFO`, `TCP_DEFER_ACCEPT`, `TCP_NOTSENT_LOWAT` and `sched_getaffinity` check the platform. Without `/dev/shm`, the shared state is a temporary file. No workers start. |
| A probe survives `setsockopt` on a reset socket. | macOS returns `EINVAL` (dotnet/corefx pull request 7506), and any `OSError` only marks the peer as unreachable. |
| `TCP_NOTSENT_LOWAT` is 25, and `tcpi_rtt` is at offset 68. | `linux/tcp.h` |
| Nothing in the package forks without `exec`. | Workers and rebuilds are new interpreters. Only the tests use a fork server, which loads no torch. |
| wakepy leaves nothing after SIGKILL on macOS. | It runs `caffeinate cat` on a pipe (`wakepy/methods/macos.py`). It warns if another thread exits a mode, and one thread does both. |
| An object appears atomically, and the timeout covers a whole request. | obstore's `_put.pyi` and `_client.pyi`. The default would be 30 s. |
| A contended `FileLock` raises `TimeoutError`. | `filelock.Timeout` is a subclass. |
| PyNaCl refuses small-order keys, and raises only `CryptoError`. | Tried with the identity point, a short key and a short signature |
| bfloat16 autocast on MPS is optional. | It needs macOS 14 (PyTorch issue 139386), and a backend that raises in its practice run is skipped. |
| MPS needs no float64 and no decomposition. | Results move to the CPU before `double`, and `qr`, `eigh` and `cholesky_ex` run there. |
| timm 1.1.0 has the functions that the backbones call. | Its wheel has `resolve_model_input_args`, `get_model_args`, and `data_config` in `save_for_hf`. They were read, not run. |

| Left as it is | Why |
|---|---|
| peft also matches each of `target_modules` as a suffix. | The names are full paths, so only a model that repeats one inside another module would get a further adapter. |
| `worker_count` starts workers on macOS too, where passing a socket is unreliable. | It is off by default, and the manual says not to set it. Two tests of workers set it, and may fail there. |
| The dispatcher builds `web.Request` from a stub protocol. | aiohttp has no public constructor for a relayed request. `tests/replica/serving` shows whether a new release still fits. |

With those minimums, the demo and the imports passed. So did 493 tests of `protocol`, `storage`, `client`, `weights`,
`replica`, the backbones and sleep inhibition, with 6 skipped. The other tests were not run with them.

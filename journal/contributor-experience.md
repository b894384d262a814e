# The contributor's experience

The problem: `check` reported only the self-check, `contribute` printed log lines, a restart agreed
to any deposit, and `status` took over half a second. All timings here are from a shared 32-core AMD
EPYC at a load average of 25 to 60.

## Battery: an explicit flag, not silence

A machine that goes offline during a turn pays the expiry fee, so by default none starts on battery.
A contributor on battery could simply stop polling. But the leader counts her as online until one
lease after her next poll is due, and a call in that time is missed. Two missed calls send her ticket
to the back. Leaving the queue loses the seniority at once. So `Presence.is_available` makes the
leader treat her as offline immediately, while her polls still return a position. The client always
sends true during a turn. Stopping had the same gap, so the sign-off now sends false too.

## Consent to the deposit: the ledger's copy

The ledger already keeps `max_deposit` after a ticket is used. A local file would not follow a
restored key, so the client reuses the ledger's value. The early refusal is skipped while she has an
unfinished turn, for the deposit and for the client version. Otherwise a restart after a change of
parameters would let that turn expire, for a fee of 100.

Messages refuse unknown fields, so a client that is really outdated would fail to decode
`NetworkStatus`, and report an unreachable network after 30 s. The version check therefore reads the
same route with a type that ignores unknown fields, before any other request.

## The wait

Position times turn duration is wrong twice. Calls are drawn among the 256 most senior tickets, so
position 1 of 256 waits as long as position 200. And turns often end early. The estimate is the
deterministic way into the draw, plus the 10th and 90th percentile of a geometric distribution, plus
the calls ahead, at the observed interval between accepted turns. At 180 s per turn and a full draw,
that is 1.5 to 29 hours. `test_range_covers_about_eight_of_ten_waits` checks the coverage against a
simulated draw. It was not checked against a long queue of real clients.

## Bandwidth limits

Sleeping after a chunk would hold the last chunk of a handoff. The limit instead delays the next
chunk, and chunks shrink to half a second of the limit. The meter samples the transfer alone and
reports the lower of that rate and the limit, so the stream plan and `ready_in_ms` need no change. An
unmeasured link stays unmeasured, because the limit may be far above the real rate, and a rate that is
too high is the plan's costly error. Under a limit of 10 Mbit/s, 11.3 MB arrived at 10.01 Mbit/s.
A stream read returns up to 1 MiB whatever the limit, so there it holds only on average.

The upload probe is one attempt at one replica. An ordinary call is hedged after 0.5 s of silence,
and the two copies would share the uplink under measurement.

## A partial download was lost when the head moved

The synchronizer counted only complete files when it chose a base snapshot. After a restart, a newer
snapshot could look as cheap as one that was nearly downloaded. Partial bytes now count.

## The display samples

Callbacks from training and transfers would put drawing on the handoff's path. The display instead
reads their counters four times a second, and its own thread draws. Only receipts and warnings, and
the plain lines without a terminal, are written from the event loop.

## Key backups

Base64 has punctuation and depends on letter case. With Base32 the reader can drop every byte that is
no letter or digit, and that one rule covers byte order marks, UTF-16, CRLF, wrapping, quoting and
corrected dashes. `join` used to create a new key when `key.json` was missing. It now refuses if the
directory has an invite.

## The marker test

Searching for planted pixels alone could not fail, because decoding and the JPEG thumbnail change
them. The test also searches for each photo's thumbnail, decoded pixels and example id. It records at
`SSLObject.write`, so headers and all routes are covered, and searches raw, hexadecimal, Base64 and
every zstd frame. It shows that no copy of the data is sent, not that a delta reveals nothing.

## Start-up

`status` with six turns, medians of 15 alternating runs at a load of 61:

| Change, cumulative | CPU time |
|---|---|
| Before | 0.61 s |
| TLS contexts in a module without `cryptography.x509` | 0.57 s |
| aiohttp does not parse the system's certificate authorities on import | 0.45 s |
| No garbage collection during the imports, and `gc.freeze` after them | 0.33 s |

The guess was that the requests were the cost, but they take about 0.04 s. The rest is the import of
aiohttp, asyncio and click. Only a second HTTP client would remove it, with a second copy of failover.
The certificate change is limited to the account commands, because a custom task may use aiohttp for
public hosts.

With hyperfine at a load of 33, `status` then took 0.31 s on average and 0.22 s at best, and `--help`
0.17 s. The goal of 0.3 s is thus missed narrowly on a saturated machine. An idle one was not available.

A small `check` takes 8 to 9 s, of which 1.6 s import torch and 1.5 s import `torch._dynamo`, which
torch's optimizers load. That was left alone.

Later, `status` took 0.32 s on an idle machine, of which 0.28 s were imports. At f95fb6e it took 0.32 to
0.40 s at a load average near 30. One further batch was discarded, because it had imported a source tree
without compiled bytecode in place of the wheel: `status` took 0.43 to 0.48 s there, and the large `check`
failed on speed, with 77 of 320 steps on two threads.

An earlier comparison at 200M parameters put a real turn's peak memory about 8% above the practice turn's.

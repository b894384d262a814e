# Reporting a stalled chain

## Problem

Three pieces of code decided whether the chain advances: `network status`, the wait estimate and the
dashboard's script. `mirelay status` did not ask. On three replica processes of commit 4cd41ba, with a
real validator, a real contributor and Chromium:

| Fault | `mirelay status` | Dashboard | `contribute` |
|---|---|---|---|
| 2 of 3 replicas killed | Exit 0, "in 575.0 s", and the same 8 s later | "training", with an animated bar | "it is your turn" |
| Validator killed | Exit 0, no mention | "Live", wait "about 2 s" | "The validators are checking it." |
| Versions 2 to 15 reverted | No mention | The loss of version 15 | |
| Leader killed, 3 times | | A warning appeared and disappeared, 3 of 3 times | |

The animation was a `<progress>` element without a value, which the page used when it knew least.

## One function

`protocol/stalls.py` maps the replicas' statuses, the ledger's status and the leader's soft state to a
list of causes. A replica calls it for `/v1/overview`, so the script has no rule of its own, and no
second formula for the wait. `network status` calls it on its own survey, because it must work when no
replica serves. A cause has a scope, and displays branch on that: a pause stops no challenge window, so
hiding every countdown would have been wrong too.

`mirelay status` exits with 1 if its values may be outdated, and with 3 if they are current but no turn
can start. An empty queue exits with 0: it is the normal state before the first `contribute`.
`network status` keeps its exit code for a pause, because rolling restarts wait on it.

## An election is no outage

| Option | Verdict |
|---|---|
| Report what the survey sees | The old page. It flapped in 3 of 3 elections. A new leader also knows no validator yet. |
| Each client times the missing leader | Not built. Every `status` would take the whole grace period, also an hour into an outage. |
| The replica times it, and answers `leader_pending` meanwhile | Chosen |

| Measurement, on a shared machine | Result |
|---|---|
| Badge, sampled every 0.1 s for 8 s after killing the leader | "Live" throughout, 3 of 3 times |
| `status` started as the leader is killed | "Advancing", after 1.1 to 2.6 s in 6 runs |
| `status` 1 s after 2 of 3 replicas are killed, and later | `no_majority` after 5.1 s, and after 0.4 s |
| The same with SIGSTOP | `no_majority` after 9.7 s |
| One replica cut off from its peers, but not from clients | 10 of 10 `status` calls exit with 0, in 0.9 to 2.5 s, and none shows that replica's old version |

Wrong guesses:

- Only elections would flap. With one contributor, the first version showed `queue_empty` or
  `all_downloading` between ordinary turns, in each of three samples of 8 s. A handoff now has 2 s.
- `contribute` could discard its overview whenever its turn or streams change, to keep reads out of
  handoffs. After a revert it then lost the cause until the next read. It now reads again if it had one.

Limits: a `status` within about a second of a failure can still say "Advancing", because surveys are
shared for 0.5 s and a leader resigns after 0.7 s. A waiting `contribute` does not hedge, so with two
replicas stopped by SIGSTOP it showed "The network does not answer" when `status` already had the cause.

## The loss of the lineage

The curve sampled version numbers, so it included undone versions. Walking the lineage for each ledger
entry takes 160 to 310 ms for a year of versions (175,200) with every page in memory, on the event loop
that sends heartbeats. `LineageIndex` reads each record once, in batches of 512 that took at most 1.7 ms.
A field in the ledger's state would avoid that first read, but would change the snapshot format for
a display.

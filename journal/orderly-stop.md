# Stopping without a fee

## Problem

A stop withdrew any turn in training. During a spot check that cost 200, with the result fully
uploaded. Closing the terminal cost 100 where Ctrl-C cost 10, because SIGHUP had no handler. A handler
alone is not enough: the sign-off logs a warning before it withdraws, and that write raises on a dead
terminal.

## A finished result

The options were decided by argument.

| Option | Fault |
|---|---|
| The leader submits a complete stream itself | It publishes a delta without its author's signature, and perhaps before the self-check. |
| The sign-off submits, within its 3 s | It covers neither a self-check or upload in progress, nor a standby whose holder has no verdict yet. |
| Every cancellation of `Contributor.run` waits for the delivery | A caller's timeout could then take minutes. |
| **The first signal declines further turns and lets the turn finish. The second signs off, and submits if it can.** | Chosen. |

The first stage reuses the turn's own code, so it follows role changes and elections. Its price is that
a committed standby may take as long to stop as the holder takes to get a verdict.

## Signals and output

- A failed write redirects its descriptor to the null device and sends SIGHUP. Catching errors at each
  print would miss those of the display's thread, and the `SystemExit` that rich raises for a broken pipe.
- A closed terminal can send SIGHUP twice, from the kernel and from the shell, and `timeout` signals
  both its child and the group. So a repeated SIGHUP, and any signal within 1 s of the first, is ignored.
- Ctrl-Z would let the lease expire. Withdrawing first would charge a fee for a key that users expect
  to be harmless, so it is refused while a turn is open or can be assigned.

Output that blocks, such as a full pipe or Ctrl-S, can still delay heartbeats.

# The dashboard

## Problem

Anyone should be able to watch the network from a phone, through one replica, with nothing loaded from
another host. Three of the required facts were not available to a browser: a loss, the health of the
other replicas, and an account's statement.

## The loss curve

The ledger held effect sizes but no loss.

| Source | Verdict |
|---|---|
| The gate's harm test, which already computes a loss | Free, but on a new random sample of secret examples each time, so consecutive points would differ mostly by sampling. It would also publish more about the secret data. |
| The anchor on the whole public set | The smoothest, but 2,048 forward passes beside a check of about 3,000 |
| Each version on 128 fixed public examples | Chosen. It adds 128 forward passes to the audit, which is off the critical path. |

A contributor can train on those examples, so the number is only displayed. In one demo it fell from
1.97 at version 1 to 1.29 at version 21, where the harness's test loss of the anchor was 1.26.
It is not monotonic, because honest turns often raise the loss.

## One route, polled

A page that asked each replica for its health would load from other hosts, and would need a
certificate exception for each. The serving replica asks its peers on the internal port instead, at
most twice a second for all viewers together. The ledger's part is rebuilt once per entry, from at most
200 turns and 116 versions. It is not cached by time, because the response's `Mirelay-Index` must be
true of its body.

Long polls and WebSockets were not tried: a viewer would hold one of the replica's bounded connections
either way, and turns last minutes.

## The statement

Summing a contributor's turns misses vouchers, bonds and awards, and takes time in proportion to her
history. The books now keep, for each account, the net flow from each category of account. The
statement therefore adds up by construction, which would make that a check that cannot fail. The
property test instead compares its rewards and forfeits with the turns' settlements, and its locked
credits with the books.

## No framework

The page is plain ES modules with no build step. Text enters it only as text nodes, and the content
security policy forbids inline scripts, since explanations in the ledger can quote a contributor.

# F314: a follower on a slow link never caught up

An independent, model-run test of the core found it. It is the same bug as [F221](F221-slow-consensus-link.md), which has the cause, the fix and the test.

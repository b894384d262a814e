# The three workloads on separate machines

## The question

On one 32-core machine, [the target workload](turn-rate.md) paid 65 people an hour, with every core busy. That cannot tell
whether the protocol or the shared machine is the limit: each newcomer computes her frozen layers, which real laptops do at the same time.
Does the rate reach 600 when laptops, validators and replicas share no cores, disks or page cache? The same question holds for `chat`.
`scenarios/full-size.toml` fits no single machine.

At 600 an hour, a newcomer who needs 100 to 150 s from her start to her verdict implies about 28 laptops at once.
So the smallest cluster has 28 of them, five replicas, three validators, and one machine each for the harness, the cheaters and the light clients.

# The target workload under rules 6, on separate machines

## The question

Release 0.5.0 needed 8.9 s for a version of `scenarios/real/target.toml` ([its table](full-size-at-0.5.0.md)). The gate, the member's slot and the transport have been replaced since, and each was timed only by itself.
One 32-core machine cannot hold that workload: a version every 2 s needs about 35 laptops of four cores. So on separate machines:

1. In a short run, what is the gap between versions now, which part is the largest, and do two validators keep up?
2. After the changes that this suggests, does every block of 700 versions pay 1,200 honest people an hour, and what do a killed leader and a killed validator cost?
3. With replicas and clients on cores of their own, does the chain keep its rate while 20,000 devices are online and 5,000 join at once?

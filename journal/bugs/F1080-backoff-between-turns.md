# F1080: a contributor between two turns backed off for up to a minute

**Symptom.** `scenarios/faults.toml` stalled for 130 s after 63 turns and 233 faults, on ten cores with a load average of 140.

**Wrong guess.** That every contributor was still importing torch. That explains only the last 45 s, which followed a kill of all nodes.

**Cause.** Two of the four contributors ran, but had no ticket. The overload caused an election about every 12 s, so a hint
was often outdated. A client without a ticket got the backoff of a registering crowd: one replica for each attempt, and up
to 60 s between attempts. One contributor's last attempts were 27, 42, 46, 35 and 47 s apart, and it needed 220 s for one reply.
A waiting client never backs off beyond its poll interval.

**Fix.** That limit also applies to a client that has had a turn. Limiting every client without a ticket was rejected
without a measurement, because a crowd that joins is in the same state. A restarted process is not a former member, so it
still has the long backoff until its first ticket.

**Test.** `tests/client/test_backoff_between_turns.py`.

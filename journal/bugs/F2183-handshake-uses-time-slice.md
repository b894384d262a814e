# F2183: a slow handshake used up a download's time slice

**Found by** a model-run measurement of delivery times for [F2182](F2182-long-round-trips-depose-leaders.md).

**Symptom.** At round trips of 1.6 s, one entry took 17.7 s to reach a majority, and other entries with blobs 6.4 s.

**Cause.** The time slice of 3 s began before the handshakes, which with the request took 4.8 s. The follower therefore left the leader after the body's first block. By reading, it then asked a peer that lacked the blob, and connected to the leader again.

**Fix.** The time slice begins with the response. In a run of 240 s, no delivery took more than 6.5 s. The return to shorter timeouts still counts the whole download, because a late response can show a queue on a narrow link.

**Cost.** A slow peer keeps a download longer by its time to respond, which the connect and read timeouts bound.

**Test.** `test_time_slice_excludes_the_wait_for_the_response` in `tests/replica/test_repair.py`.

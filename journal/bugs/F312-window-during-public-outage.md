# F312: a challenge window ran while no client could reach a replica

**Found by** an independent, model-run test of the core, with the reproduction `window_expires_while_clients_are_cut_off`.

**Symptom.** Packets to all public ports were dropped for one window. A backdoor was paid, although its challenger retried throughout.

**Cause.** Ledger time needed only a quorum, which uses the internal ports.

**Fix.** While a turn is open and no poll arrives, the leader sends a request to its peers' public URLs twice a second. If none
answers, and no poll has arrived for 3 s, ledger time stops, as a network fault. The leader omits its own URL, which a firewall outside
the machine would not affect, unless it is the only replica. A failure counts only after a success of the same process. Otherwise an idle
network whose replicas cannot reach each other's public URLs would never pay.

The first version kept one success flag for all peers. An independent, model-run attempt to break it (`blocked_probe_withholds_pay`)
showed that pay then stopped when the only reachable peer crashed. A failure therefore counts only for a peer whose own URL has
answered, and that still sends health reports. The probe's test fails without that.

**Rejected.** Stopping on silence alone never pays on an idle network. Ending a window only after some client's next request covers
every outage, but a holder who returns after days would find the turn unpaid.

**Cost.** Up to two TLS handshakes a second with each peer, only while turns are open and nobody polls. The first 3 s of an outage
still count. If probes that once succeeded fail although clients can connect, and nobody polls, pay waits for the repair or for a
restart of the replicas.

**Still open, as F354.** An outage between the clients and replicas that still reach each other's public URLs, such as the uplink of a
single site, gives the replicas exactly the inputs of an idle network. So does one that began before the leader's first probe. No rule
can pay the idle network on time and hold the other one. `test_window_does_not_run_during_an_outage_that_no_probe_detects` shows it.

**Tests.** `replica/test_windows.py::test_window_does_not_run_while_the_public_ports_are_unreachable` fails without the fix.
`replica/serving/test_public_probe.py` covers the probe.

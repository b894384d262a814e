# F354: a window runs during an outage that affects only clients (open, no fix is possible)

**Found by** the developer who fixed [F312](F312-window-during-public-outage.md). That file has the cause and the rejected fixes.

**Symptom.** If no client reaches the replicas while their own probes succeed, or never have, a window can end without a challenge.

**Why no rule can fix it.** Take two histories that are equal until a turn is accepted. In the first, every client then switches off. In the second, every client's packets are dropped from that instant.
All replicas and validators get the same inputs in both, so they decide alike. The first must pay at the window's end, because an offline holder is still paid. The second must not, because anyone may challenge within the window.

Stopping time only when several queued devices vanish together has the same flaw. A few accounts could poll once and vanish, again and again, and so withhold every reward of an idle network at no cost.
That signal does serve [F1808](F1808-faults-count-against-members.md), where a false alarm only returns a ticket.
Probes from validators at other sites see more outages, but the second history still exists, with only the clients' packets dropped.
A longer `window_ms` is the operator's remedy.

**Test.** `replica/test_windows.py::test_window_does_not_run_during_an_outage_that_no_probe_detects`, expected to fail.

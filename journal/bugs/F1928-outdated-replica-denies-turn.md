# F1928: `challenge` said that an accepted turn did not exist

**Found by** an independent, model-run test of the fix of [F1780](F1780-full-disks-stop-reads.md), which made it likely.

**Symptom.** While one of three replicas had a full disk, 11 of 24 challengers got `not_found` and exit code 1, although the turn's window was open.

**Cause.** That replica now keeps answering at its last entry, and the command took its answer as final. A replica that is cut off from its peers
could do the same in 0.4.0.

**Fix.** After `not_found`, the command confirms its view with a majority, and asks again.

**Cost.** One round of status requests for a wrong turn id.

**Test.** `end_to_end/test_outdated_views.py::test_commands_fail_on_a_minority`.

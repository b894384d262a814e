# F206: the leader's expired certificate stopped all writes

**Found by** an independent, model-run test of the operator's tools (the reproduction `expired_leader_certificate_stops_writes`).

**How it showed.** The leader kept leading, while neither clients nor forwarding followers could connect to it.

**Cause.** TLS checks the expiry only in a handshake, and the consensus connections stayed open.

**Fix.** A replica compares its expiry with the wall clock twice a second. Once expired, it steps down, does not campaign, and is
no candidate for a handover because of speed or validators. It still votes and stores entries over its open connections.

**Rejected.** Closing those connections, or exiting, would also remove a vote. Handing over ahead of the expiry finds no
successor in the usual case, in which all certificates expire together.

**Cost.** One election. Writes still fail for as long as the leader's clock is behind that of the clients.

**Test.** `tests/replica/test_unfit_replicas.py::test_replicas_with_expired_certificates_elect_the_valid_one`.

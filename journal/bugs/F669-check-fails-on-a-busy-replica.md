# F669: `check` failed a good link on a busy network

**Found by** an independent, model-run test of the clients, as a lead (promise K2).

**How it showed.** Three replicas shared 300 Mbit/s with 90 other downloads. `check` measured 2.8 and 3.6 Mbit/s, where 20.5 were needed, exited with 1, and advised a faster connection.

**Cause.** `check` has no priority token, so its probe gets a share of the paced rate. A turn's downloads are not paced.

**Fix.** A download's response has the header `Mirelay-Paced-Rate`, the pacer's estimate of one share. If the probe reached half of the lowest estimate, a low rate is a warning that names the busy replica. Both runs of the case then warned.

**Cost.** One more header. On a busy network, a link that is really too slow can get only that warning; such a link costs no fee.
A replica of an earlier release sends no header, and a single replica, which has no peers to measure, does not notice a full link.

**Tests.** The last three of `tests/contributor/test_misleading_reports.py`.

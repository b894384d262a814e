# F1910: the service forgot its selection once DATA was a link

**Found by** an independent, model-run test of the clients (promise K5).

**How it showed.** A user moved `Pictures` to another disk and left a link. Within 30 s, the service trained on the excluded `Kids`, and the turn was accepted.

**Cause.** A selection was stored under the resolved path, and a missing selection allows everything.

**Fix.** Recognizing a [moved directory](../data-selection.md) by 16 of its files already passed that case. It failed if most of those files were replaced, and if a link
such as `latest` got a new target. A record now also keeps each path through a link by which it was used, and applies wherever one of its paths leads today.

**Rejected.** Storing the selection's name in `service.json` would not cover `contribute`.

**Cost.** One more field in a selection file. A link's new target inherits the confirmations, so its other directories need one.

**Tests.** The first two of `tests/contributor/test_relocated_data.py`.

# F665: placeholder weights crashed `check`, and made `contribute` skip its measurements

**Found by** an independent, model-run test of the clients (promises K2 and T8).

**How it showed.** A task with a checkpoint had a divisor of zeros as a buffer, or used `skip_init`. `check` ended with a traceback. `contribute` locked a deposit without timing its machine or its uplink.

**Cause.** The practice steps train the weights of `create_model`, which need no download, but which a checkpoint makes arbitrary. And a failed encoding counted as the result of any effect, also of the preparation.

**Fix.** If those steps fail, the client repeats them on the head, as it does all later ones. If they fail there too, the command stops before a deposit. Only a turn's effects can have a failed self-check as their result.

**Cost.** On such a network, the download precedes the measurement. Any other error in the practice steps appears only after that download.

**Tests.** `tests/contributor/test_placeholder_weights.py`.

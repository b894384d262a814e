# F277: a refused self-challenger ended the simulation

**Found by** a run of `scenarios/protocol-cheaters.toml`.

**Symptom and cause.** The gate refused the cheater's turn as a copy. The cheater challenged it anyway, and the refusal of that challenge ended the run.

**Fix.** It challenges only an accepted turn. `simulation/test_self_challenge.py` covers that.

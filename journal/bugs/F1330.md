# F1330: a simulated account without a trainer crashed in a network with frozen layers

**Found by** the first run of `scenarios/real/target.toml` with the full model.

**How it showed.** `simulate` ended with `'VanishingMember' object has no attribute 'trainer'`.

**Cause.** The preparation fills the prefix cache, and `UntrainedContributor` overrode only the trainer's loading and the practice.

**Fix.** It also overrides `cache_next_batch`.

**Test.** None is automatic. In [the next run](../turn-rate.md), four vanishing accounts had their turns.

# F1846: CUDA has never run, although the client selects it by itself

**Found by** a model-run reading of the promises.

**Symptom.** None was observed. No test has trained on a GPU.

**Open.** A script of small networks on one device has run only with `cpu`. Four attempts to obtain a machine with a GPU failed, because none could be started. On the CPU, its ViT network accepted 4 of 4 turns with 0.6.0.

**Test.** None. `benchmarks.accelerator` is the check for a machine that has one.

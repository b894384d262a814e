# Frozen weights as separate blobs (planned)

## Problem

SmolLM2-135M trains 25M of its parameters, but each snapshot has 538 MB without the tied output layer, which is written again. The frozen part
is float32, although the checkpoint has bfloat16. These places handle it for each version or more often, by reading the code:

| Work | Where | When |
|---|---|---|
| Hash | `Weights.compute_hash`, from `contributor/submission.py`, `contributor/trainer.py`, `validator/jobs.py`, `validation/gate.py` (the midpoint), `client/synchronizer.py`, `client/transfers.py`, `client/exports.py` and `storage/snapshots.py` | Each version, in each process |
| Hash | `validation/warmup.py`, `validation/calibrator.py`, `operator/offline_chain.py` | About three times for each turn of `init` |
| Hash | `PrefixCache` | Each loaded snapshot |
| Copy into the model | `bind_weights` in `tasks/model_state.py` | Each evaluation call and session |
| Compare | `check_frozen_parameters`, from `tasks/session.py` | Each snapshot of a session |
| Compare | `validation/weight_checks.py` | Each self-check and gate |
| Write | `iterate_snapshot_parts`, from `storage/snapshots.py`, `client/exports.py` and `operator/process_check.py` | Each snapshot, checkpoint and export |
| Read into new memory | `load_weights`, from `replica/blobs/replay.py`, `storage/snapshots.py` and `client/transfers.py` | Each replay, verification and download |
| Transfer | `download_weights`, `replica/blobs/rebuilder.py`, `operator/publishing.py`, `operator/archiving.py` | Each snapshot |
| Allocate and initialize at random | `ModelPool`, `create_initial_weights`, `load_checkpoint` | Each model |

`genesis.weights.size_bytes` also sets the limits in `contributor/requirements.py`, the synchronizer's cache and the validator's `RecentWeights`.
`Weights.copy`, segments and means already omit frozen tensors.

## Plan

Each step works without the later ones.

1. **Bind instead of copying.** `bind_weights` makes frozen parameters views, as it does trained ones, and `release_parameters` frees them. The
   comparisons skip identical arrays. A read-only mapping then turns a task's write into a crash, so custom tasks keep their copy.
   Built-in models are created without initializing frozen tensors.
2. **Manifest format 2.** It lists frozen blobs by hash and size, and each frozen tensor's blob, offset and type, with bfloat16 held as `uint16`.
   The manifest's hash then covers them, and `compute_hash` and snapshots omit them. Format 1 keeps its bytes, so released networks keep their hashes.
3. **Store them as genesis blobs,** as `TaskSpecification.processor` is. `Genesis.blobs` gives replication, repair and backup, and `fetch_task`
   downloads them. `GET /v1/versions/N/weights` and the export must still give a whole model, so they join the parts while streaming, and clients get
   a route for the trained part. Mirrors must publish the blobs.
4. **Use the hub's files as the blobs,** so that a client can verify and reuse its Hugging Face cache at `Backbone.revision`. Tensors that the import
   merges, resamples or reorders go into one further blob.
5. **Compute from bfloat16.** Under autocast nothing is converted. In float32, each layer is converted while it runs, which is exact.
   The [prefix cache](chat-and-speech.md#computing-the-frozen-layers-once) makes that rare, and can then use the manifest's hash as its key.

Test with the stored releases, with a lost and a corrupt blob on a replica, and by the peak memory of SmolLM2-1.7B. One of its blocks has 67M
parameters, so its default of one block already exceeds the budget of 25M.

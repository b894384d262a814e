# Versions with a scaled delta

**Problem.** A refusal wastes a slot and a person's training, and late in a chain the gate refused a quarter of the honest turns. Most of those deltas were harmless at a smaller size.
With one upload for each turn, only the validator can apply that size, so the version's hash is no longer the one that its author signed.

## Where the scale is applied

| Option | For | Against |
|---|---|---|
| The validator encodes and uploads a new segment | Replays stay unchanged | An upload and a replication on the serial path, and a second quantization |
| Multiply each chunk's scale, and round it to 16 bits | One pass, and the product stays exact | The gate must decode again for each scale that it tries. It depends on the codec, and leaves buffers alone. |
| **Interpolate the decoded weights** | The gate needs only the parent and the child. It covers buffers, and any later codec. | Three roundings, and subnormal results |

I had first chosen the second option, for its exact product. The gate's interface decided against it, and so did BatchNorm: with the submitted statistics and a quarter of the delta, a version matches neither model.
Only the third was built.

## Equal bits on every machine

Subtraction, multiplication and addition are correctly rounded everywhere, and NumPy fuses none of them. The risk is the flush-to-zero mode, which a training process may have set.
Segments alone create no subnormal value, because a chunk's scale is at least 2^-60. A scaled difference can be one, for example if two layers of a chunk cancel on a tiny parent.

So a difference below 2^-64 leaves the parent's bits. Any other product is at least 2^-71, and the sum is a multiple of 2^-95 or zero. A test compares both modes on 200,000 pairs from 2^-150 to 2^-50.
The factor is at most 0.99, so a variance stays non-negative.

Only `float32` buffers are interpolated. A counter has no meaningful share, and the other float types would each need their own threshold.

## What the ledger records

`version_accepted` has `scale_percent` only below 100, so earlier entries keep their bytes. The ledger cannot recompute the new hash, and trusts the validator as it does for an inverse.
A turn's `version_hash` and a version's `submitted_hash` link the two hashes.

**Found by reading every use of a submitted hash.** The contributor derives her used examples by looking up that hash in the lineage. After a scaled turn she would have released them, and trained on them again for no pay.
Audits encrypted a signature under the submitted hash, and looked it up under the version's. Challenges verified the child against the submitted hash.

An inverse subtracts the difference of two versions, so undo needed no change. The segments still publish the whole delta.

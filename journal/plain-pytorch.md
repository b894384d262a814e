# The runner against plain PyTorch

Three optimizations had been tested mainly on the built-in models, and each was wrong for some ordinary one.
`tests/tasks/test_plain_pytorch.py` now compares 22 models with a plain loop, and checks 10 refusals.

## The optimizer during the backward pass

With a shared layer under reentrant checkpointing, a gradient accumulates once per use. Each part caused a step, and the
delta was off by 66%. A weight that is also read through `detach` or `data` failed too: it changed before the backward
pass had finished reading it.

| Option | Verdict |
|---|---|
| Remove the optimization | One more copy of the weights, 0.8 GB at 200M parameters |
| Refuse a second accumulation, or search the graph for checkpoints | Misses `detach` and `data` |
| **Keep all gradients in a step whose forward pass takes any tensor out of the graph** | One rule for all three. A false alarm costs only memory. |

Three steps of `masked-photos` at `micro` took 127 ms of CPU with the detector and 119 ms without, with no false alarm.

## Evaluation without a copy

Parameters are views of the evaluated weights. Comparing version counters afterwards missed writes through `data`, and
reported the others only after they had altered the parent.

| Option | Verdict |
|---|---|
| Copy the weights for each call | Complete, but 0.8 GB more at 200M |
| Copy in the first call only, and compare | Misses a conditional write, such as a norm limit that is reached later |
| **Refuse in torch's dispatcher, before the write** | Misses only writes outside torch, as through `Tensor.numpy()` |

The guard costs time for each operator, so small models pay most: 73.0 against 67.6 ms for 1,024 examples at 2.2M
parameters, and 46.4 against 40.3 ms for 128 at 0.15M. These are medians of 30 alternating runs on a busy machine. With
the loading of batches, which the guard also sees, nine runs gave 94 against 78 ms, and 77 against 63 ms.

## oneDNN

Hooks converted a layer's input and output. That crashed on the nested tensors of a padded `nn.TransformerEncoder`, on
inputs of more than five dimensions, and in a model's own hook, which received oneDNN's layout. The conversion is now
inside the layer's `forward`, and skips inputs that it does not support.

## Further refusals

Two parameters with common memory were silently untied, and a change to a frozen parameter was silently dropped from the
delta. Both are now refused, as are lazy modules.

# Choosing device and precision

bfloat16 doubles the speed on one processor and is emulated on the next, and oneDNN beats MKL only on some
([step-speed.md](step-speed.md)). A custom model may work on neither. A table of processor flags cannot know any of
this, so each candidate runs practice steps, and its losses and gradient are compared with the reference's.

## Is bfloat16 accurate enough?

`benchmarks/step_precision.py` trains 600 steps from the same weights on the same batches, with seeds 100 to 102.

| | Test loss, float32 | Test loss, bfloat16 | Gradient error at the start | At the end |
|---|---|---|---|---|
| `classification` | 1.5997, 1.6253, 1.5938 | 1.5995, 1.6254, 1.5937 | 0.7 to 0.8% | 0.8 to 0.9% |
| `text` | 2.0288, 2.0604, 2.0362 | 2.0289, 2.0604, 2.0363 | 0.4% | 1.3 to 1.4% |

Training loses nothing. The limit of 10% is meant to catch a wrong result; it is not a measured boundary of harm.

Evaluation is different, because validators subtract the losses of two close models. The table gives the error of
these differences as a share of their deviation, by the delta's norm over the norm of the weights' rounding errors.

| | Ratio: noise, seed 102 | | |
|---|---|---|---|
| `classification` | 3.1: 2% | 0.39: 9% | 0.04: 67% |
| `text` | 29: 3% | 3.9: 12% | 0.44: 47% |

Over the three seeds, the mean of 1,024 examples moved by at most 0.1 standard errors in the first two columns, and by
up to 0.9 in the last. The faster float32 kernels add a noise below 0.01%. The first design therefore evaluated only in
float32. bfloat16 is a further 1.1 to 1.6 times faster, so it is now allowed above a ratio of 3. A first limit of 0.5,
estimated from the photos alone, was wrong for text.

## Processors without bfloat16

A product of 256 x 256 matrices decides whether bfloat16 is tried at all. Milliseconds per step on an idle EPYC of
family 25, with only AVX2, in three alternating rounds (`benchmarks/step.py --report choice`):

| Model | Choice | Reference | Chosen |
|---|---|---|---|
| `classification` | float32 | 88, 91, 93 | 86, 89, 87 |
| `fine-tuning` | float32 | 129, 119, 119 | 129, 117, 108 |
| `masked-photos` | reference | 117, 128, 120 | 117, 129, 120 |
| `text` | reference | 86, 76, 79 | 89, 77, 81 |
| `large-classification` | float32 | 15,858, 12,553, 12,314 | 13,384, 12,490, 12,704 |
| `large-masked-photos` | reference | 4,826, 4,127, 3,843 | 5,483, 3,907, 3,680 |

On family 26, `ONEDNN_MAX_CPU_ISA=AVX512_CORE` chose float32, `SSE41` with `ATEN_CPU_CAPABILITY=default` chose the
reference, and `AVX2` with `avx2` chose one or the other. None chose bfloat16.

## Accelerators

The documented task interface passes a CPU generator, and tasks keep constants such as class frequencies on the CPU. A
generator on the device would break `torch.rand(shape, generator=generator)`, and would give other masks on each
device. `DeviceTransferMode` instead moves a tensor when an operation needs it.

**No GPU was available, so CUDA and MPS have never run.** `python -m benchmarks.accelerator cuda text` is the check to run first.
The transfers are tested on torch's `meta` device. On its
`lazy` device, which has values, the same test gave exactly the CPU's numbers, but whole models failed with errors from
that backend.

## Faults that the tests found

- Any `TorchFunctionMode` disables the nested tensors of `nn.TransformerEncoder`, which changes its outputs for padding.
  A practice batch without padding would not show that, so such a model is always evaluated on the reference.
- `torch.autograd.backward(loss)` suspends the mode, so a checkpoint would recompute with other kernels. Passing the
  loss's gradient edge does not.
- Suppressing dropout only in the forward pass made the practice step fail for dropout inside a checkpoint.

## Deciding whether to try bfloat16

A product of 256 x 256 matrices was timed in both precisions. At 200M parameters, it twice excluded bfloat16 on processors
that have it, judging by the logs, and one of four contributors then trained in float32. On one thread the probe took 0.1 to 0.2 ms
against 0.4 to 0.6 ms. On eight threads beside another process, it took 7 to 16 ms in either precision, and one comparison was wrong
by a factor of 11, so a margin would not do. oneDNN's own capability flag now decides, and the practice step still has the last
word. With oneDNN limited to AVX2 the flag is false, and bfloat16 is 27 times slower. With AVX-512 alone it is true, at 1.6 times.

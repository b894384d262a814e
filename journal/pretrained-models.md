# Pretrained timm and transformers models

## Problem

Only checkpoints of our own Vision Transformer could start a photo network. A ResNet needed a custom task,
which every contributor had to trust, and which had to rebuild the photo pipeline.

## What the network publishes

| Option | Verdict |
|---|---|
| The model's name | Every machine needs the hub, whose content can change |
| A traced graph | Contributors would run a program from the network |
| transformers' wrapper for timm, as the only code path | timm users would need both libraries |
| **The library's configuration, in the genesis record** | Built. The weights are version 0. |

A contributor builds that configuration without `--task`, so it is untrusted. It may contain no slash or
colon, which excludes repositories and URLs. For transformers only the model type's own fields are kept,
because `auto_map` and `attn_implementation` can name code on the hub. For timm, the keywords that load
files are passed explicitly, so `model_args` cannot set them. A configuration can still describe a huge model.

transformers renames tensors between releases (ViT's `encoder.layer` is `layers` in 5.27). The record
therefore has the library's version and a hash of the names and shapes, and a mismatch names both versions.

## BatchNorm

ResNet-18 at 64 pixels on CIFAR-10, with 2,048 examples for version 0 and then 24 skewed turns through the
real gate, which refused none. One seed; the first and third rows each had their own rate search.

| Statistics | Rate | Version 0 | Export after 24 turns |
|---|---|---|---|
| Of each batch | 0.0005 | 0.773, 73.6% | 0.679, 76.8% |
| Of each batch for version 0, then frozen | 0.0005 | 0.773, 73.6% | 0.686, 76.7% |
| **Pretrained, always frozen** | 0.00015 | 0.704, 76.0% | 0.633, 78.0% |
| For comparison: ViT-Tiny with LoRA of rank 8 | 0.0015 | 0.778, 74.8% | 0.625, 77.8% |

I expected ImageNet's statistics to fail at 64 pixels, and the second row to win. Frozen statistics also
leave a cheater no buffer to change. The LoRA turn uploads 88 kB, and the ResNet's 3.2 MB.

A real network of the third row had 29 contributors with an empty hub cache in offline mode. It accepted
all 29 turns. Loaded by timm alone, version 0 scored 72.1% on 4,000 test images and the export 74.0%.
On one thread, `init` took 585 s, of which about 200 were the rate search, and the export 15 s.
A dry run took 22 to 34 s for ResNet-18, ViT-Tiny, DINOv2-Small and ViT-Base.

## The rate of LoRA adapters

A real DINOv2 network [ended below plain PyTorch](user-journeys.md#with-a-pretrained-backbone) on the operator's photos
alone. The search had chosen 0.00015, and the plain script's best peak rate was ten times that. The search's trials of 64
steps gave losses of 1.39 at 0.0003 and 1.43 at 0.001, and it takes half of the best rate.

I first blamed the warm-up of two steps. With 20, the two losses were 1.37 and 1.38, so the choice stayed. Longer runs
separate the rates. These trained 256 steps on 1,030 photos, and then 12 skewed turns of 20 steps, without a gate or a
codec. Cells are the accuracy on the secret photos after each phase, for one seed.

| Rate | 0.00015 | 0.0003 | 0.0005 | 0.001 |
|---|---|---|---|---|
| DINOv2-Small, LoRA | 63.1%, 67.4% | | 71.4%, 76.4% | 78.0%, 80.9% |
| ResNet-18, LoRA | | 64.0%, 65.4% | | 68.6%, 70.6% |
| ResNet-18, all weights | 68.4%, 70.7% | | 70.0%, 73.5% | |

LoRA now defaults to 0.001, close to what the search found for ViT-Tiny. The last row suggests that the search is also too
cautious without adapters. That was left, because every custom task shares it.

The search also ran before a backend was chosen. For ViT-Tiny, three alternating runs took 95 to 109 CPU seconds with the
choice, and 168 to 182 without, for the same rate. ResNet-18 and DINOv2 gain nothing: with a new output layer, their
error in bfloat16 is 0.14, above the limit of 0.1.

## What went wrong

- The preset's resampling of `pos_embed` was inherited, and resized timm's tensor a second time. It stays for
  the presets, because `scenarios/real/fine-tuning.toml` runs without timm.
- With `ignore_mismatched_sizes`, transformers silently randomizes any missing tensor. Only the head may be missing now.
- Outputs first differed by up to 0.01, because thumbnails are JPEG files. The tests feed both sides the thumbnail.
- PyPI's torchvision cannot be imported beside the CPU build of torch, and timm imports it. So `make test`
  skips the six timm cases, and `make test-timm` has its own environment.

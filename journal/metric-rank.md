# The metric's rank

**Problem.** Chat reached 73 and 79% of pooled training's gain, against a goal of 80%, and photos ended up to 5.3 points below it, against 5.

**Decision.** The two preconditioned optimizers use rank 192 instead of 64. It lowers the test loss by 1.1% on chat and 1.5% on photos, and adds half a point to both. Other optimizers only measure norms with the metric, and keep 64.
So do models above 10M trained parameters: [at 25M](full-size-at-0.6.0.md), validators already spent a third of their time on the metric's products at rank 64, and four of them were busy for 96% of the time. The limit itself was not tuned.

## Options

Offline chains of seed 1, at depth 10 and 0.65 bits, with the cap but without gate or cheaters. Their limits were refreshed at each doubling of the version. Cells are accuracy (loss), each of one chain.
Accuracy varies by about 0.3 points between neighbouring settings, so the loss decided. All but the last two rows have the [lower cap](late-honest-turns.md#the-offline-chain-had-another-cap-than-a-network) of earlier offline chains.

| One change | Tiny ImageNet, 697 turns | Chat, 300 turns |
|---|---|---|
| None | 61.4 (1.512) | 49.2 (2.087) |
| Rate 0.4; 0.85, instead of 0.6 | | 48.7 (2.111); 49.3 (2.091) |
| Strengths 20 and 4 instead of 5 and 1 | 60.9 (1.545) | 48.8 (2.107) |
| Strengths 1.5 and 1; 5 and 0.25 | | 49.0 (2.090); 49.3 (2.091) |
| 48 singular values equalized instead of 16 | 61.8 (1.509) | 49.0 (2.098) |
| An export that moves by 2 / n; by 6 / n, instead of 4 / n | 60.8 (1.539); 61.7 (1.513), against 61.5 (1.514) with the gate | 48.8 (2.109); 49.3 (2.084) |
| Gradients taken 70% of the way from the head to the export, at rate 1 | | 49.3 (2.079) |
| Rank 128 for inputs, and 16 for outputs | 62.2 (1.498) | 49.3 (2.087) |
| Rank 256 and 16 | | 49.3 (2.087) |
| Rank 128 | 62.1 (1.495) | 49.3 (2.072) |
| Rank 192 | 62.1 (1.488) | 49.7 (2.068) |
| With a network's cap: rank 64 | 61.5 (1.508) | 49.0 (2.087) |
| **Rank 192** | 62.0 (1.486) | 49.5 (2.065) |

On seed 2 of photos, rank 128 gave 61.1 (1.519), and rank 64 gave 61.3 (1.531). Photos gain from the inputs' side and chat from the outputs', so one rank for both remains.

**Wrong guesses.** [Short chains](preconditioned-recipe.md) had shown no gain from rank 383 over 128, and I expected the strength or the rate to matter instead. The loss of chat at depth 10 suggested a lower rate, which is worse.

## Cost

For the matrices of DINOv2-large's top two blocks, on one core:

| Rank | 64 | 128 | 192 |
|---|---|---|---|
| A norm, of which each gate takes one, ms | 61 | 103 | 157 |
| A product, as for an update or a sketch, ms | 100 | 189 | 272 |
| The blob, by arithmetic, MB | 4.7 | 9.4 | 14 |

A larger blob probably [reveals](metric.md#what-the-blob-reveals) more of the secret examples. That was not measured. Stored recipes keep their rank.

# The phases of `network init`, and three real networks

## Problem

`init` took 11 to 32 minutes for small pretrained models, showed one percentage, lost everything when interrupted, and ran some checks last. Most of the
time went to 16 warm-up turns and up to 16 trial turns, which also refused Whisper ([F1060](bugs/F1060-whisper-calibration.md)).

## Design

`operator/genesis` runs: import, load, one step in a new process, the secret losses, the timing of a turn, [version 0](version-0.md), the metric, the rate, the limits, and the files.
Whatever can refuse the operator's input comes before version 0. Only a rate that diverges or changes nothing fails later.

- **Resuming.** Each saved result has a keyed hash, whose key chains the inputs and all earlier results. That one comparison rejects changed inputs, a damaged file, and a
  result whose predecessor was recomputed. The inputs are the settings, the datasets' fingerprints, the initial weights, the task's source, Mirelay's source and all package versions.
  Modification times would miss a replaced file. My first key had only Mirelay's version, which two builds from git share.
- **Not saved:** the imported model, and the frozen layers' outputs, which reveal secret examples and take 2.3 GB for Whisper-Tiny. So a resumed run repeats about a third of the work.
- **Progress** comes from a runner that counts examples, so that no algorithm needs a callback. A phase's first estimate uses the previous phase's speed, and was up to 10 times too
  high after a phase that filled the cache. Phases that process no examples show only their elapsed time.
- **More secret examples.** `init` quotes one offline chain, in which turn N needed 3N to 7N examples. That was measured after turn 500, so it is an extrapolation for 1,024.
  In the photo network below, 5 of the first 30 turns already earned nothing.

## Time

Seconds on 8 hyperthreads with the default layers and image size, in one run each, while tests used the other cores. The aim was 300.

| | Import and load | Checks and timing | Version 0 | Metric, rate and limits | Whole command |
|---|---|---|---|---|---|
| DINOv2-Small | 12 | 53 | 36 | 36 | 144 |
| SmolLM2-135M-Instruct, about 40 tokens | 24 | 57 | 156 | 59 | 303 |
| Whisper-Tiny | 29 | 76 | 112 | 55 | 285 |

Longer conversations take longer. On about one busy core, the three networks below took 177 s for photos, 982 s for chat and 1,034 s for speech.

## The three networks

The results are in the [tutorial](../docs/performance.md#quality). All three networks shared 7 hyperthreads of a saturated machine with their baselines, and ran builds that preceded the
final one. The wheel's dependencies came from the development environment. No setting was tuned on their data.

- The photo network used 112 pixels and 3 blocks, since the defaults need six times the CPU. The chat network's version 0 preceded the limit of two epochs.
- The baselines are Muon with the rates and epochs that were best on the tuning data, and had the first 30 collections. A network needed a further collection for each refusal.
- **The validator was the bottleneck.** It evaluates in float32. For chat, a gate took 3 CPU seconds, an audit 21, a secret gradient about 115, and a steering job with a
  metric 339. The audit backlog stopped the chain for five minutes, so I raised `max_audit_backlog`, and shortened `window_ms` to a minute, for chat and speech. No timeout was changed.

- Photos and speech had 30 of 30 turns accepted, and chat 30 of 32. The median rewards were 9, 14 and 18 credits of 100. The photo contributor's memory is from a 31st turn.
- **Speech missed its aim (F1191, [since fixed](version-0.md#muon-until-the-loss-stops-falling-f1191)).** Two epochs left version 0 at 24% word errors, where four epochs of Muon with a decaying rate reach 2.3%, and 30 turns did not close that gap. I had assumed
  that the chain would soon make up for a short version 0. Steering quadrupled the rate, so the initial one was too low as well. Nothing was changed afterward, because that
  would tune on the reported data. Next, try steering the rate while version 0 trains, on other data.

The runs found four faults, which are fixed:

| Fault | Cause |
|---|---|
| One metric took 4 minutes (F1190) | `torch.linalg.qr` waits busily. With more threads than free cores, a call took 1.1 s instead of 2 ms. |
| Every process of a network with a hub model crashed | A lazy submodule of `huggingface_hub` was not imported. The installed wheel got that one line. |
| Decoding a recording of 1 s took 31 ms instead of 11 | FFmpeg started a thread per core for each file. |
| A terminated `init` left its converted model in the temporary directory | The next operator command now deletes it. |

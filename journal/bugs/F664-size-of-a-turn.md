# F664: the client mistook the size of a turn with large buffers or frozen tensors

**Found by** an independent, model-run test of the clients (promises T8, K2 and K8).

**How it showed.** With a position table of 5.1 MB as a buffer, an uplink of 2 Mbit/s passed `check`, and three turns expired for a fee.
With LoRA or frozen layers, `check` overstated a turn 13 to 700 times, and refused links that sufficed.

**Cause.** The requirements took 7% of the snapshot as a turn's bytes, and the pacing assumed that any segment shrinks to 12%. A segment omits frozen tensors, and its buffers and dense chunks do not shrink.

**Fix.** The requirements use the manifest, which the client reads from the header of version 0, without torch. Every estimate of the smallest upload adds the bytes that cannot shrink.
A device takes a turn only if 1.5 times that upload fits, which is the margin that a holder keeps.

**Result.** `check` reports the operator's exact size. With the buffer, `--max-upload 2` is refused, and three turns at 21 Mbit/s, where 20.5 are needed, paid nothing.

**Cost.** Two small requests in `check`, and in a `contribute` with a link limit. Uplinks far below the documented minimum get fewer turns.

**Tests.** `tests/contributor/test_turn_size.py`.

**Refuted:** a lead said that the memory requirement overstates frozen tensors too. With a frozen table of 205 MB, the requirement was 1.3 GB, and the peak of `check` 1.4 GB. Other sizes were not tried.

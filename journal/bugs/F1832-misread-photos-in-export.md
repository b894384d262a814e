# F1832: the export misread transparent and 16-bit photos

**Found by** an independent, model-run test of pretrained photo models.

**Symptom.** A published accuracy of 78% was 59% in the export for cut-outs, and 81% was 25% for 16-bit gray files.

**Cause.** The network put transparency on white and scaled 16 bits. `transformers.pipeline` calls `convert("RGB")` before any processor sees the file, so no processor can do either.

**Fix.** `network init` now writes `pixel_format = "library"`, with which thumbnails are exactly the processor's pixels (F1833).
Following the library blindly would train on white squares for 16-bit files, on content that the owner erased with transparency, and on black squares for drawings. Those three kinds are skipped and listed.
Existing networks, presets and operators with such photos have `pixel_format = "jpeg"` and unchanged hashes. Every export carries `load_photo`, which is generated from the source that the network runs.

**Rejected.** A custom pipeline in the export needs `trust_remote_code`, without which transformers no longer loads the directory.
Selecting `jpeg` automatically for 16-bit data would leave the stock pipeline silently wrong.

**Cost.** A new task option, which release 0.4.0 refuses. With `jpeg`, the stock pipeline on a path still differs; the model card and the manual name `load_photo`.

**Test.** `tasks/test_export_agreement.py`, with nine kinds of file in both libraries.

**Still open, and no fix is possible.** For a `jpeg` network, `pipeline` clips a 16-bit file to white before any file of the export is consulted, and other pixels would change the network's hashes.
`test_export_of_a_jpeg_network_agrees_without_its_loader` is expected to fail. A preset has no stock processor, so `load_photo` is its only way to read a file.

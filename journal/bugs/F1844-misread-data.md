# F1844: ordinary data was misread without a notice

**Found by** independent, model-run readings of the readers. A test of the clients then showed most cases on a real network (promises K13 and K6).

| Data | What happened | Fix |
|---|---|---|
| `history`, `system_prompt` | They were dropped. | They become messages. |
| A formatted `prompt` beside `instruction` | The question was repeated, with its answer. | Each part occurs once, and a `prompt` that ends with the reply is ignored. |
| A reply's first indentation | It was removed, which breaks code. | A tab, four spaces, or two before further lines stay. |
| `"label": false` | The undesirable reply was trained. | Skipped and listed. |
| A row's `offset`, `duration`, `start` or `end` | 3 s were trained for a segment of 0.5 s. | Skipped and listed, if it omits over 0.25 s. |
| An MP3 with trailing zeros | 20 of 20 were skipped as damaged. | Up to 8 KiB of one repeated byte are removed. |
| 10-bit values in 16-bit photos | 34 of 300 were used, all black. | A contributor's are skipped and listed. `network init` refuses a dataset that mostly has those. |
| More photos than the index holds | The last classes by name had none. | A contributor's classes are indexed in turn. |

**Compatibility.** The rules apply from `TextFormat.PROSE`, so committed secret data keeps its hash. A record that 0.4.0 read differently has its earlier id as an alias,
and stays used or excluded.

**What failed.** Ignoring the decoder's error for the padding left FFmpeg's duration too long, so a file with 1,024 zeros was called truncated. The file is now decoded again without them.

**Rejected.** Cutting a segment out would be a new format, with several examples for each file.

**Still open.** 12-bit values in a 16-bit file keep 16 levels. Scaling them needs a new `pixel_format`: an existing network was trained and scored on the dark pixels, 0.4.0 refuses
an unknown format, and one photo's maximum does not tell its depth. `test_photo_with_12_bit_values_keeps_its_contrast` is expected to fail.
An index that is already full keeps its classes until it is deleted, and an operator's is still filled in the order of paths, because a ledger commits to that selection.

**Cost.** Each conversation is parsed twice. That time was not measured.

**Tests.** `test_record_fields.py`, `test_recording_segments.py` and `test_misread_photos.py` in `tests/tasks`.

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
| 10-bit or 12-bit values in 16-bit photos | 34 of 300 with 10 bits were used, all black. 12 bits kept 16 dark levels. | A contributor's are skipped and listed. `network init` refuses a dataset with one, and names it. |
| More photos than the index holds | The last classes by name had none. | The classes are indexed in turn, each in a random order, also for an operator. |
| Lossless thumbnails | The fix of F1832 let them take 8 GiB, against promise K9. | The limit is 2 GiB again, which holds about 23,000 of 93 kB. |

**Compatibility.** The rules apply from `TextFormat.PROSE`, so committed secret data keeps its hash. A record that 0.4.0 read differently has its earlier id as an alias,
and stays used or excluded.

**What failed.** Ignoring the decoder's error for the padding left FFmpeg's duration too long, so a file with 1,024 zeros was called truncated. The file is now decoded again without them.

**Rejected.** Cutting a segment out would be a new format, with several examples for each file.

Scaling 10 or 12 bits was rejected too. Such a file declares 16 bits, so it equals a dark 16-bit photo, and no reader can tell which its owner means. Each viewer shows it dark.

**Limits.** An index that is already full keeps its photos until it is deleted. A network whose own data has 12-bit values needs `rotate-secret` with scaled photos, because upgraded contributors skip the others.

**Cost.** Each conversation is parsed twice. That time was not measured.

**Tests.** `test_record_fields.py`, `test_recording_segments.py` and `test_misread_photos.py` in `tests/tasks`.

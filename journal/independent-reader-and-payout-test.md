# An independent test of the readers and of payouts

A model that wrote neither tested [the readers of format 7](fail-closed-readers.md) and the fix of [F2233](bugs/F2233-lost-rewards-are-withheld.md). All files and expected results are model-written.

## Readers

Each case is a few files in the format of a trainer, dataset, messenger or transcription tool, most of them written from memory. Recordings are from eSpeak NG and FFmpeg.
The result is what `mirelay review` lists as used, on a network that 0.5.0 created. A *trigger* is misread if it is used with a wrong meaning, and an *ordinary* case is lost if 0.5.0 used it and the new reader does not.
Batches 1 and 2 ran on the first version, and batch 3 after their fixes. Only batch 1 was written without seeing the code, and batch 3 without seeing those fixes.

| Batch | Triggers | Misread by 0.5.0 | First result | At 62e73960 | Ordinary | Lost, first result | At 62e73960 |
|---|---|---|---|---|---|---|---|
| 1, chat | 144 | 112 | 31 | 1 | 50 | 13 | 5 |
| 1, speech | 152 | 105 | 25 | 2 | 77 | 14 | 10 |
| 2, chat | 90 | 77 | 48 | 4 | 25 | 3 | 1 |
| 2, speech | 58 | 54 | 36 | 12 | 49 | 6 | 3 |
| 3, chat | 61 | 59 | 19 | 3 | 27 | 4 | 0 |
| 3, speech | 49 | 44 | 10 | 2 | 41 | 2 | 0 |
| All | 554 | 451 | 169 | 24 | 269 | 42 | 19 |

**The test did not find the readers free of silent misreads.** 62e73960 was fitted to all three batches, and then met [a fourth](#a-fourth-batch).
The triggers were chosen to be hard, and say nothing about their frequency in real data. Unknown field names fail closed. Names that look harmless, `metadata`, transcripts and messengers' layouts still depend on lists of patterns.

| Misread at 62e73960 | Cases |
|---|---|
| Private chats | Steam, Google Meet, slackdump and Mattermost |
| Records trained as plain text | A table with the header `pregunta,respuesta` and YAML in `.txt` files; ChatML in `text` |
| Missing input | Passages in `metadata.snippets` |
| Transcripts | A leading `1.` or `a,`, a trailing confidence, `sil`, `colour/color`, a stress mark, a Python list, and one letter for a sentence |
| Rows | A range in `timestamp`, `language: German`, `task: speech_translation`, and `audio_language` unlike `text_language` |
| Audio | A cut streamed WAV, loud noise, a tone, and a wrong sample rate |

The lost cases are listed with their reason. They have fields such as `score`, `quality`, `notes` or `is_gold_transcript`, or transcripts with parentheses, `Warning:` or `C++`. One is a long text with four lines like a chat.

**Two first runs were invalid, and are not in the table.** In speech, the rule for a zeroed end refused eSpeak's clean files: 127 of 229 cases were called truncated, which hid other results. That was a real fault, and is fixed. Batch 1 was repeated with a noise floor.
In chat, the random words resembled recovery phrases, which both versions skip.

**Compatibility.** 0.5.0 created a secret dataset with batch 1, took a turn on those files, and excluded 41 items for each task, by pattern and in the review. The new code accepted both secret datasets, and refused them without one file.
No excluded item was used, and no used item became unused, also after the files were replaced by repaired copies. After a transcript is corrected, `check` counts the recording as used, but the review does not mark it, as in 0.5.0.

### A fourth batch

Another model wrote it from memory, favouring common formats, after reading the manual, this entry and parts of the earlier batches, but not the code. It then changed the readers, so only the first result is independent.

| Batch | Triggers | Misread by 0.5.0 | First result | Final | Ordinary | Lost, first result | Final |
|---|---|---|---|---|---|---|---|
| 4, chat | 55 | 46 | 14 | 1 | 24 | 1 | 0 |
| 4, speech | 35 | 25 | 3 | 0 | 17 | 0 | 0 |
| 1 to 3, from 62e73960 | 554 | 451 | 24 | 5 | 269 | 19 | 20 |

**The estimate for unseen triggers is 17 of 90.** The final version has met no new batch.

| Rule | Cases that it fixed |
|---|---|
| 70% of the lines belong to at most 4 labels that alternate. It ignores a conversation's replies, which often list labels. | 7: IRC and Messages without times, Steam, Meet, slackdump, Mattermost, YAML |
| 80% of the rows have equally many delimiters outside quotes | 2 tables |
| Each word of a harmless field's name is on an allow-list | `coco_id`, and F2251's earlier `xray_id` |
| `metadata` has no text of over 15 words | 2 with passages |
| Plain text does not start like a chat template | 4: ChatML, Llama 3, Guanaco, Alpaca |
| Every language field is compared, also by Whisper's names | 3 rows |
| More patterns, since no structural rule was found | 5 remnants in messages, 9 transcripts, 2 rows |

The rule for labels loses a play with two speakers, which looks like a pasted chat. Of 1,983 documentation files (21 MB, 0.6 s) and 2,482 conversations of Schema-Guided Dialogue it skips none.
Its first version took a changelog's HTML attributes for senders. The rule for tables newly skips 4 of those files, all tables of Unicode data.
It could not replace the grammar of dates, which also finds one sender, a large group, and a few messages in a long text. So the source grew by 85 lines.

Still misread are a list of replies that was saved as one string, one letter for a sentence, a cut streamed WAV, loud noise, a tone, and a wrong sample rate.

## Payouts

One random ledger of 130 actions was paid by four operators: with 0.5.0, with the new code, with an upgrade after three batches, and with either at random. The actions were turns, pending audits, vouchers, bonds, forfeits,
awards, partial withdrawals to three references, and restores of any backup. Rows were unpaid, paid in part or paid twice by mistake, and each file was sorted and saved with semicolons and decimal commas.
An account may exceed its withdrawals by its lost rewards. With shared vouchers, that bound is on the sum of all accounts.

| 200 histories each (seeds 100 to 299) | Above the bound: 0.5.0, new | Below the withdrawals: 0.5.0, new |
|---|---|---|
| No restore. Every row's key, amount and reference was also equal. | 0, 0 | 0, 0 |
| Restores | 0, 0 | 0, 0 |
| Restores, bonds, forfeits and awards, without and with mistaken payments | 5, 6 | 9, 8 |
| The same two with shared vouchers | 0, 0 | 0, 0 |

Where the third row was traced, an award from a forfeited voucher was charged to that voucher's holder, which moves credits between accounts in both versions. The sixth history had the same 200 credits of that as 0.5.0, and 105 of lost rewards.
In 1 of the 200, an account bore 60 more than with 0.5.0, because the new code had paid a part of that voucher which 0.5.0 had withheld. No credit was paid twice there.

The undone fix had redirected an unpaid row. After two restores and failed rows, each reference got exactly its new withdrawals in 300 of 300 histories, against 2 with 0.5.0.
On a real replica, a restore lost a paid reward of 61, and the next 54 were paid in full. After a second restore, of the abandoned history, nothing was due.

**One fault, fixed.** A row named every reward, so 2,000 turns filled 43,000 characters. Excel's cells hold 32,767, and a truncated row fails its checksum, which blocks every later export. No spreadsheet program was run.
A row now names its newest 800. Older ones are charged to the payee as in 0.5.0.

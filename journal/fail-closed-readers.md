# Readers that fail closed

**Problem.** An independent, model-run test of 0.5.0 found 19 faults with users' files. Most had one cause: a reader took the fields that it knew, and ignored the rest.
Replies with `"train": false` were trained, and so were answers without their images, timestamps as speech, and WhatsApp's `_chat.txt`. Each earlier fix had added one more name to a list of bad ones.

## Options for fields

| Option | Result |
|---|---|
| Extend the list of bad fields | Rejected by argument. It had failed after F1745 and F1844, and each trainer has its own names. |
| A list of exact harmless names | Rejected by argument. It refuses `ticket_id` and `createdAt`, which ordinary files have. |
| **Harmless by the name's last word**, unless another word refers to an input or the value is prose | Chosen. `image_id`, `start_time` in a table of recordings, and a `source` that is a sentence are refused. |

A field of another schema, such as `text` beside `instruction`, must only repeat the conversation. The cost is that harmless `score`, `notes` or `label: "greeting"` skip their record. The reason names the field and the remedy.

## Skipping instead of repairing

Format 7 changes an example's content in one case only, a masked reply, whose earlier id becomes an alias. Everything else is skipped or newly read, so used examples keep their ids.
Repairs would have been guesses: programs join content parts with nothing or with a line break, a timestamped line can cover a part of its recording, and either channel can be the inverted one.
Parentheses are refused although read text has them, because `(laughs)` has no list in every language.

The strict step converts a record before the parser of format 6 reads it, so that parser is unchanged and gives the earlier hashes. Excluded files are read leniently, because a record or recording that is skipped can have usable copies.

## Messenger exports

Three layouts of a time and a sender cover the samples in the tests, which are model-written from the formats of WhatsApp, Telegram, Signal, Discord, Slack, iMessage, LINE, KakaoTalk, QQ and IRC.
Without a date, senders must recur, which separates a schedule. Of 3,165 documentation files (31 MB, 2.1 s), 4 were skipped: subtitles, a log and two changelogs.
The first version normalized every line, and took 7.5 s.

## Audio

A recording of 3 s was damaged at 100 random positions (seed 100). The table counts the accepted files in format 6, and then in format 7.

| File | Cut | Zeros to the end | Zeros for a fifth |
|---|---|---|---|
| WebM without a duration | 100, 1 | 100, 0 | 100, 0 |
| RF64 | 100, 0 | 100, 0 | 100, **100** |
| WAV, AIFF | 0, 0 | 100, 0 | 100, **100** |
| MP3 without a Xing header | 100, 1 | 5, 5 | 0, 0 |
| ADTS | 3, 1 | 1, 1 | 2, 2 |
| Fragmented MP4 | 3, 0 | 0, 0 | 1, 1 |
| FLAC | 0, 0 | 0, 0 | 100, 0 |
| Ogg Opus | 0, 0 | 53, 0 | 100, 0 |

A stream without a duration that ends between two frames is a valid file. A fifth is 0.6 s of zeros, which is below [the later rule's](#rules-for-the-remaining-misreads) 0.75 s. Only the limit of 30 letters a second can catch those.

**Failed.** FFmpeg's flag for a corrupt packet refused complete streamed WAV files, and detected no further cut. Comparing an ADTS frame with its declared size gained nothing, because the accepted cuts were inside the header.

**A wrong guess.** The first rule for a zeroed end assumed that speech always fades. An independent, model-run test found that it refused about 60% of eSpeak NG's clean files.
It now needs 0.75 s of zeros after 3 ms at over 0.5% of the peak power. Of 100 synthesized sentences (seed 101, also used to choose that share) it refuses 0, also with 2 s of padding, and 64 after half is zeroed. At 5% it found 29.
The table's column for zeros is for a steady signal.

## The independent test

Its 645 cases of its own found further triggers in the first version: media named by a value (`url: cat.jpg`), verdicts nested in `metadata`, any word before `_at` or `_count`, a `title` that the prompt refers to,
messages in reverse order, repeated JSON keys, interrupted replies in ChatGPT's export, WhatsApp's times in further locales, note lines in transcripts, and hum. Those are now skipped.
A third, unseen batch then still had 29 misreads among 110 cases, against 103 in 0.5.0, and 6 refusals among 68 ordinary ones. Its kinds were fixed too. [A fourth batch](independent-reader-and-payout-test.md#a-fourth-batch) had 17 misreads among 90, and led to structural rules. Those for transcripts remain lists, so a further batch will find more (F2251).

## Rules for the remaining misreads

| Rule | Gain | Cost |
|---|---|---|
| The rule for a zeroed end applies to every run of zeros | 64 of 100 sentences with 1 s zeroed are skipped, against 0 | 0 of 100 pairs of sentences joined by 1 s of zeros |
| A recording of over 1 s with steady power is no speech, at any level or pitch | 100 of 100 tones and 96 of 100 loud noises, against 0 | 0 of 100 sentences each: clean, slow, and in white noise at 10 dB and at 0 dB |
| A reply is no serialized list of strings or Python dictionary, unless a prompt names such a format | The fourth batch's last misread in `chat` | Such replies after a prompt that only implies the format. JSON objects stay, because extraction tasks use them. |
| After a header of short names, every comma delimits | Tables with a space after each comma | No further documentation file |
| Recurring labels with a time mark an export, for any number of senders and share of lines | Large groups and long messages in unknown layouts | No further documentation file or conversation |

The sentences are from eSpeak NG (seed 102); no human speech was tested. The texts are 1,977 documentation files and 2,482 conversations of Schema-Guided Dialogue. The four earlier batches lose no ordinary case.
**Failed.** The last rule first used the general pattern of a time, which matches `v10.12`, and skipped 22 more documentation files. It now needs a colon.

**Open, because a clean file has the same structure.** `source: "Good morning"` is like a dataset's name, a group's chat without times is like a play, and a short run of zeros is like a synthesizer's pause.
A wrong transcript, a spoken-looking note or a wrong sample rate needs a speech model in the reader.

## Templates

Contributors never run a template, so its markers are found in its source: literals that it searches for in a message, or passes to a string method. For SmolLM3 those are `/think`, `/no_think` and `/system_override`, and for SmolLM2 none.
Rendering each literal in `network init` would be exact, but would not reach existing networks. The export uses the base template whenever the caller defines any of its variables. Both models' exported templates rendered in MiniJinja.
An existing network has not stored its model's named templates, so its export still lacks them.

## Addresses

A name that resolves to a loopback address gives a warning. Listening on every interface instead would open ports that the operator has not named.

**Tests.** `tasks/test_unknown_fields.py`, `test_messenger_exports.py`, `test_spoken_words.py` and `test_export_template.py`. Most cases also assert that format 6 accepts the file.

# Contact and payment details in `chat` and `speech`

A text model's public delta lets anyone confirm a guessed string, so a conversation must not carry a phone number, card number or email address into a turn.
Credentials were already skipped ([U2](bugs/U2-secrets-in-text.md)).

**Decision: `datafog-core`, and one pattern for national phone formats. A conversation or recording is skipped, and plain text loses the paragraph.**

## Detectors

The phone numbers are libphonenumber's example of a mobile number for each of 244 regions, in a sentence. The last two columns count what is flagged among
3,769 docstrings of Python's standard library, and 15 model-written phrases with dates, amounts and sums. The final pattern was written with those phrases in view.

| Detector | With a country code | National format | Docstrings | Phrases | Seconds for all |
|---|---|---|---|---|---|
| `datafog-core` alone | 244 | 31 | 5 | 0 | 0.4 |
| libphonenumber, United States | 244 | 29 | 4 | 1 | 0.5 |
| 14 large regions | 244 | 157 | 29 | 2 | 1.0 |
| All regions, at least 8 digits | 244 | 207 | 35 | 10 | 4.0 |
| The same with strict grouping | 244 | 207 | 24 | 4 | 31.9 |
| Any 8 digits with separators | 244 | 207 | 52 | 14 | 0.9 |
| **`datafog-core`, and 8 grouped digits that are no date, decimal or IP address** | 244 | 207 | 27 | 4 | 0.4 |

My guess was that libphonenumber would be needed. Over all regions it recognizes exactly as many numbers as counting digits does. The machine's own region would
be more precise, but a dataset must read the same on every machine, and people have foreign contacts. Presidio was not tried, because it installs spaCy.
scrubadub's last release is from 2023.

The first pattern ended in a lookahead, and took quadratic time on 300,000 groups followed by a letter.

## Skipping or redacting

A placeholder in a reply teaches the model to write placeholders, and a redacted sum becomes a wrong answer. A recording cannot be redacted at all.
A book is one record, so there only the paragraph goes. The operator cannot switch the filter off, because it protects the contributor.

## Not recognized

The 37 national formats with fewer than 8 digits, digits dictated in other languages than English, addresses that are spelled out, names and postal addresses.
An amount of 8 digits without commas is skipped needlessly.

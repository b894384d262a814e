# Used text stays used

An edit shifts the boundaries of all later examples in its file ([F1742](bugs/F1742-edited-text.md)). **Decision: keep the boundaries and the ids, and search for the used text.**

Boundaries from a rolling hash would have changed every id and every hash of secret data, and `next-byte` needs sequences of one length.

| Example | Its signature | A later example repeats it if |
|---|---|---|
| Plain text | The hashes of 2 to 8 windows, of 32 bytes in `next-byte` and 64 in `chat` | It overlaps one of those windows |
| Conversation | The hash of all tokens, and of up to 7 replies of at least 64 bytes | It starts with those tokens, or has such a reply |
| Recording | The hash of the samples, and [8 spectra](bugs/F1915-converted-recording.md) | It has the same samples, or almost the same spectra |
| Custom text task without ids | The hash of its batch | It is equal |

Windows ignore ASCII's spaces, punctuation and case, so wrapping or quoting changes nothing. The signatures use the photos' file, so an undone turn releases its text.

Each load compares all examples with all used ones. A window, reply or first exchange that more than 4 different examples share is boilerplate, and is ignored. Otherwise a footer
would use up a collection. Telling old examples from later ones failed at that ([F1973](bugs/F1973-boilerplate-uses-up-a-collection.md)).

Text that occurs earlier in the dataset, and a conversation that another one continues, are not trained on ([F1974](bugs/F1974-edited-copy-in-the-data.md)). Such duplicates do not
count towards those 4, so many backups of one file are no boilerplate.

A window that contains the edit itself is not found, and neither is one across the border of two reordered paragraphs. A few words there can be trained twice.
Text that 0.4.0 used gets its signatures at the first load after the upgrade, so an edit before that load still makes it new.

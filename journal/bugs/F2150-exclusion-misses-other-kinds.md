# F2150: an excluded text was trained on as a reply, and a conversation as Markdown

**Found by** an independent, model-run test of the fix of [F2050](F2050-excluded-text-record.md).

**Symptom.** After `--exclude letter.txt`, an accepted turn trained on a record whose reply was that letter of 2.6 kB. So did one on the Markdown export of an excluded conversation.

**Cause.** Conversations neither stored windows nor were searched for them. The search had been patched four times (F1936, F1937, F2050, F2054), and each patch caused the next bug.

**Fix.** One rule replaces those patches, and also fixes F2151 to F2153. Each excluded file, record or conversation stores the hash of 32 letters at every 16th letter, and at the end of each message.
An item of any kind is skipped if matching windows cover half of it or half of any 1,500 consecutive letters, or if it has a whole excluded item of at least 60 letters.
The covered letters are never more than the shared ones, and at most 30 fewer for each excerpt. No other item of DATA affects the result, so the search for boilerplate and the second pass over records are gone.

The first messages that a conversation shares with an excluded one are left to the rule for [branches and saved prompts](F1979-saved-prompt-excludes-all.md). A system prompt is searched, but not stored, because many conversations share one.

**Choices.** Content-defined windows would need the same density for the same guarantee, and would leave gaps in the coverage. 750 letters is a judgment: it lies between the headers and footers of F1936 (up to 560) and the quotation of F1937 (875).
Ignoring text that many items share cannot tell a footer from a quoted letter, which leaked (F2054). A skipped and listed item is the smaller harm.

**Limit.** The messages after a conversation's last reply store no windows. A record that was excluded in the review of 0.4.0 gets them later ([F2190](F2190-record-excluded-by-release.md)).

**Cost.** [F2052](F2052-long-shared-footer.md) is wider. A footer of 750 to 4,096 letters in more than 4 files was spared, and now skips them. Conversations that are half template, or share 750 letters of one, are skipped with an excluded one.
The case of F1936's test with a footer of 2,800 letters thus became an expected failure, while two expected failures for leaks (F1937, F2054) now pass.

**Tests.** `tests/contributor/test_exclusion_rule.py` checks both directions, for 60 letters to 3 MB, and between five kinds of item.

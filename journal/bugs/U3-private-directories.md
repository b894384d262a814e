# U3: private directories were trained on

**Problem.** Photos in `Documents/passport`, `WhatsApp` and `Screenshots` were trained on. The
[exclusions](../photo-exclusions.md) covered only what was deleted or hidden, and a user could not add to them.

No options were measured: we have no sample of real home directories. The terms and their translations are model-written and unverified.

| Question | Chosen | Rejected |
|---|---|---|
| Denylist or allowlist | Both: names by default, and confirmed directories on a terminal | Only a confirmation: a script is never asked |
| Matching | Words, in three lists by ambiguity | Whole names miss `Taxes_2024`. Substrings match `Scandinavia` and `Taxi`. |
| File names | The unambiguous terms apply | Only directories: screenshots are saved on the desktop |
| `--include` | Selects only its matches, and only an exact name overrides a private term | Adding to the default: whoever expects a filter would contribute everything |
| Patterns | Stored and cumulative | Per command: `contribute` would use what `check` had excluded |
| A pattern without a match | An error | A warning: a misspelled exclusion leaks |
| Unit of confirmation | Each directory with files | Top-level trees: `2024/New` would never be asked about |
| A class named `receipts` | Skipped, unless named `class-receipts` or included | Exempt: the operator would choose what is read |
| Operators' datasets | Exempt, so their hashes cannot change | Another frozen selection |
| Custom tasks | The options are refused | Ignoring them: `load_dataset` can read any file |

`DataSelection` in `tasks/selection.py` is a function of paths only. `scan_directory` applies the active one, so the index,
the change detection and each reload agree. It is a context variable because `load_dataset` takes only a path.

**Limits.** A passport photo with a camera's file name in a confirmed directory is used. A selection belongs to one resolved
path, so it does not follow a moved directory, or apply when a parent or a subdirectory is given as DATA. A turn that was already
trained is still submitted after a restart with a new exclusion. The report of skipped paths in the cache names excluded paths.

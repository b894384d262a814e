# F12: a repeated `withdraw` paid twice

**Found by** an independent, model-run test of the client (promise K12).

**How it showed.** `withdraw 1000` was applied, but its replies were lost. `withdraw 100000` was refused. The first
command was repeated, as the manual says, and the ledger showed 2,000 withdrawn.

**Cause.** `withdrawal.json` held one request, so any other withdrawal overwrote the id that made the repetition
harmless. The same mistake, forgetting an id before the user knows its outcome, had three more sites:

- The file was deleted before the result was printed, so a failed output gave exit code 1 and no protection.
- Every refusal deleted it, also one that precedes the ledger's lookup of the id, such as `malformed_request` for a
  body that a proxy cut off.
- `challenge` stored nothing, and a repetition paid a second, doubled bond.

**Fix.** `contributor/pending_requests.py` keeps one file for each unfinished command, found by its arguments. The
file is deleted after the result is printed, or after a refusal that only the ledger's rules give. `withdraw` and
`challenge` share it. The pattern `withdrawal*.json` also matches the released file, so there is no migration.

Refusing every other withdrawal while one is unresolved was rejected: a user who has forgotten the arguments would
have to be told to complete a withdrawal that she may not want any more.

**Cost.** One more directory fsync for each command. A user who never repeats an interrupted command, and much later
gives the same arguments, gets the old result once; the command says that it completes the interrupted one.
Two machines with one key do not share these files.

**Tests.** `tests/contributor/test_repeated_commands.py` has the four triggers, and
`tests/releases/test_stored_members.py` completes a withdrawal that 6b06b76 stored.

**An independent, model-run attempt to break the fix** found a regression: a reference of over 1,000 characters was stored, and that unreadable file
blocked every later withdrawal. The request is now validated first, and the error for a damaged file names the remedy.

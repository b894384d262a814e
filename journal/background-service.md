# The background service

A contributor kept a terminal open for days. The target for a waiting service is 150 MB and 1% of a core, but a process that has imported torch never returns its memory.

| Option | Verdict |
|---|---|
| One lasting `contribute` | It keeps torch and the model after its first turn. |
| A supervisor that starts `contribute --once` | Two interpreters, and the supervisor must parse the child's errors. Not built. |
| **One process for each turn, which the system's manager restarts** | Built. 86 MB and 0.2% while it waits. |

Nothing in memory survives a turn, so the limit on consecutive failures is derived from the account's turns in the ledger. Otherwise a restart would reset it, and
unsuitable data could fail for ever. A process that cannot take a turn stays alive without the device lock, and scans `DATA` with 0.3% of its time until a file changes, or for an hour.

The standard library writes all three definitions. `desktop-notifier` sends the notifications. All systems log to one file, because Task Scheduler keeps no output.

`systemd --user` did not start on the test machine, which was not booted with systemd. `systemd-analyze verify` parsed the unit, also with `$`, `%`, quotes and spaces in a path.

My first `install` removed the running service before it checked the new data, so a typing error ended contributions. It now restores the previous service, unless the
failed command was meant to exclude files.

## Open

- A process that is called but gets no turn keeps torch until its next turn.
- Files in a directory that was never confirmed are skipped without a notification.
- A payment is announced only once the account's earlier turns have settled.

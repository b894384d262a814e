# F471: a blocked terminal or pipe made commands ignore a stop signal

**Found by** an independent, model-run test of the clients.

**How it showed.** `ledger export -o FIFO` without a reader ignored SIGINT and SIGTERM. By a lead, so did `contribute` under Ctrl-S, after it had ended its turn.

**Cause.** The export opened the pipe in the event loop, which also handles signals. `contribute` waited for its output thread without a limit.

**Fix.** An export polls for a reader. A stopped `contribute` waits 10 s for its output, after all other cleanup, and then ends with SIGTERM.

**Cost.** The blocked lines are lost. `status` has the receipts.

**Test.** `test_export_to_a_pipe_without_a_reader_can_be_cancelled` in `contributor/test_export_outputs.py`, and `test_stop_signal_ends_a_process_whose_output_is_blocked` in `contributor/test_terminal.py`.

**An independent, model-run attempt to break the fix** found two more triggers. A cancelled export now drains a pipe whose reader has stalled (`test_export_to_a_stalled_reader_can_be_cancelled`).
A `contribute` that has finished waits for its output under the default signal handlers (the case `finished`).

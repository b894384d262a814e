"""The effect of `salvage_database` on a log in memory."""

import sys

from mirelay.consensus.log import HardState, LogLoss, LogWrite
from mirelay.consensus.log_files import create_salvaged_state
from mirelay.consensus.log_loss import merge_log_losses


def salvage_log(log, previous_loss, last_index, *, is_state_readable=True):
    """Return the log through `last_index`, and its `LogLoss`."""
    stored, loss = HardState(), LogLoss()
    if is_state_readable:
        stored = log.load_hard_state()
        loss = LogLoss(stored.commit_index, log.get_term(stored.commit_index), log.get_last_index())
    hard_state = create_salvaged_state(stored, last_index, log.get_term(last_index))
    salvaged_log = type(log)()
    salvaged_log.write(LogWrite(hard_state, tuple(log.get_entries(1, last_index + 1, sys.maxsize))))
    return salvaged_log, merge_log_losses(previous_loss, loss)


def salvage_random_prefix(log, previous_loss, random):
    lost_count = random.choice([0, 1, 2, random.randint(0, log.get_last_index())])
    last_index = max(log.get_last_index() - lost_count, 0)
    return salvage_log(log, previous_loss, last_index, is_state_readable=random.random() < 0.8)

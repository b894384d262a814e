"""The `mirelay` command, except that the process stops itself when a turn's training starts."""

import os
import signal

from mirelay.cli.main import main
from mirelay.tasks.runner import ModelRunner

_train_turn = ModelRunner.train_turn


def sleep_and_train_turn(runner, *arguments, **options):
    if "on_step" in options:  # The warm-up has none.
        os.kill(os.getpid(), signal.SIGSTOP)
    return _train_turn(runner, *arguments, **options)


if __name__ == "__main__":
    ModelRunner.train_turn = sleep_and_train_turn
    main()

"""The `mirelay` command, except that the process stops itself when a turn's training starts."""

import os
import signal

from mirelay.cli.main import main
from mirelay.contributor.host import Contributor

_start_session = Contributor.start_session


async def sleep_and_start_session(contributor, turn):
    os.kill(os.getpid(), signal.SIGSTOP)
    return await _start_session(contributor, turn)


if __name__ == "__main__":
    Contributor.start_session = sleep_and_start_session
    main()

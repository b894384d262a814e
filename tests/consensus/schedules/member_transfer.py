"""The faults of `member_changes`, while logs receive committed entries from outside consensus."""

from tests.consensus.schedules import member_changes
from tests.consensus.schedules.state_transfer import TransferFaults


class Schedule(TransferFaults, member_changes.Schedule):
    pass

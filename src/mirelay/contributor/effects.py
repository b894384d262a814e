"""The operations that `ContributorCore` asks of its host. Each docstring names the result."""

import msgspec

from mirelay.contributor.submission import EncodedTurn
from mirelay.protocol.commands import WithdrawalCause
from mirelay.protocol.records import Turn


class Effect(msgspec.Struct, eq=False, kw_only=True):
    """At most one of each type runs. The host retries a request until it has a final outcome."""

    delay_ms: float = 0  # Before it starts.


class SendPoll(Effect):
    """Result: the `PresenceReply`. Each attempt sends a new `ContributorCore.create_presence`."""


class ReplaceDeviceId(Effect):
    pass


class UpdateUsedExamples(Effect):
    """Release the examples of every submission that is not in the head's lineage."""


class RequestTicket(Effect):
    """Result: False if an earlier turn is unreported, or still locks the credits for a deposit."""


class PrepareTraining(Effect):
    """Load the task and the examples, and measure the device. Raise if no turn can succeed."""


class ObtainVersion(Effect):
    """Replace the held version, which nothing may read meanwhile. Result: the weights hash."""

    version: int


class FillCache(Effect):
    """Compute the frozen layers for a batch of the next turn. Result: whether more remain."""


class ReportVerdict(Effect):
    """Free the turn's session and files, and show its receipt. Result: the `Turn`."""

    turn_id: int


class ReportSettlement(Effect):
    """Show the receipt of an accepted turn, if it is settled. Result: the `Turn`."""

    turn_id: int


class TurnEffect(Effect):
    """It is cancelled when the turn leaves the state `training`."""

    turn: Turn  # Its parent is the head.


class LoadResult(TurnEffect):
    """Result: the `EncodedTurn` that an earlier process checked and saved, or None."""


class StartSession(TurnEffect):
    """Start from the held version. Result: the `TurnBudget`."""


class RunStep(TurnEffect):
    pass


class RunPartialStep(TurnEffect):
    """Train on the last batch, except for one small step, which each `RunStep` then repeats."""


class EncodeFirstSegment(TurnEffect):
    """Result: whether all later results start with that segment, or a `SelfCheckError`."""

    byte_share: float


class UploadFirstSegment(TurnEffect):
    """The next `UploadResult` omits it."""


class RebaseSession(TurnEffect):
    """Move the session to the held version."""


class EncodeResult(TurnEffect):
    """The session continues. Result: the checked `EncodedTurn`, or a `SelfCheckError`."""

    byte_share: float  # Of the network's bits per parameter.


class SaveResult(TurnEffect):
    """Verify its parent, and store it with its examples. Result: None, or a `SelfCheckError`."""

    result: EncodedTurn


class UploadResult(TurnEffect):
    result: EncodedTurn


class SubmitResult(TurnEffect):
    result: EncodedTurn


class Withdraw(TurnEffect):
    cause: WithdrawalCause
    explanation: str

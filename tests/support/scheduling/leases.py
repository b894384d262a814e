from mirelay.protocol.api import UploadDeclaration
from tests.deterministic.network_definition import create_blob
from tests.scheduling.harness import Harness

ABANDONED, VOIDED = ("abandoned", 0), ("voided", 0)


class TurnHarness(Harness):
    """`holder` has `turn`."""

    def __init__(self):
        super().__init__()
        self.holder, self.other = self.accounts
        self.turn = self.assign_turn(self.holder)

    @property
    def outcome(self):
        return self.get_outcome(self.turn)

    def declare_upload(self, name, size_bytes, account_id=None):
        declaration = UploadDeclaration(self.turn.turn_id, 0, create_blob(name, size_bytes))
        self.scheduler.authorize_upload(account_id or self.holder, declaration)

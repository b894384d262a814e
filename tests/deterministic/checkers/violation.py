"""The failure that every checker raises. No checker imports the ledger or the scheduler."""


class ViolationError(AssertionError):
    def __init__(self, kind, detail):
        super().__init__(f"{kind}: {detail}")
        self.kind = kind

"""Which versions of the ledger's rules this release implements (docs/formats.md)."""

# The newest. A new network starts with it, and an existing one when its operator activates it.
MAX_RULES_VERSION = 6
# The oldest under which this release decides entries. It applies the stored events of older ones.
MIN_RULES_VERSION = 6


class UpgradeRequiredError(Exception):
    """The ledger has entries of a later release. It is no `ValueError`, which clients retry."""

    def __init__(self, name: str, version: int, max_version: int) -> None:
        super().__init__(
            f"The ledger has {name}={version}, and this release supports up to {max_version}. "
            "Upgrade Mirelay, and run this command again."
        )


def require_known_rules(rules_version: int) -> None:
    if rules_version > MAX_RULES_VERSION:
        raise UpgradeRequiredError("rules_version", rules_version, MAX_RULES_VERSION)

"""Derives from the ledger how many secret examples a score needs."""

from mirelay.client.network_client import NetworkClient

_SEARCHED_VERSION_COUNT = 128  # The newest ones can await their audits.
_AUDIT_COUNT = 4  # Validators do not all learn of a larger sample at the same version.
_MIN_RULES_VERSION = 5  # An earlier audit can report more examples than its score used.


async def fetch_min_example_count(client: NetworkClient, version: int) -> int:
    """Return what the outlook for pay requires, or what the audits up to `version` have used.

    A larger sample ends the outlook, and a return to the smaller one would suspend pay again.
    """
    outlook = (await client.get_status(allows_overtaking=True)).pay
    start, counts = max(version + 1 - _SEARCHED_VERSION_COUNT, 0), list[int]()
    for record in reversed(await client.get_versions(start, version + 1 - start)):
        if record.turn_id is not None and len(counts) < _AUDIT_COUNT:
            turn = await client.get_turn(record.turn_id)
            if turn.audit:
                is_exact = turn.rules_version >= _MIN_RULES_VERSION
                counts.append(is_exact * (turn.audit.example_count or 0))
    return max([outlook.required_example_count if outlook else 0, *counts])

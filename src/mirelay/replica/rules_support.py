"""The newest rules that each operator process has reported to this leader."""

from collections.abc import Callable, Collection

from mirelay.ledger.machine import Ledger
from mirelay.ledger.state import LedgerState
from mirelay.protocol.api import MAX_WAIT_MS
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Member, Role
from mirelay.protocol.rules_versions import MIN_RULES_VERSION, UpgradeRequiredError

# Two job polls. A member that is silent for longer may be starting with an earlier release.
_REPORT_TIMEOUT_MS = 2 * MAX_WAIT_MS


def refuse_retired_rules(ledger: Ledger) -> None:
    if ledger.has_retired_rules:
        raise RequestError(
            ErrorCode.REPLICA_RECOVERING,
            f"The ledger has the retired rules_version={ledger.state.rules_version}. It resumes "
            "once a majority of the replicas runs this release.",
        )


class RulesSupport:
    def __init__(self, state: LedgerState, leader_id: int, get_time_ms: Callable[[], int]) -> None:
        self._state = state
        self._leader_id = leader_id
        self._get_time_ms = get_time_ms
        self._report_times_ms: dict[Member, int] = {}
        # A member includes its generation, so a replacement must report for itself.
        self._max_versions: dict[Member, int] = {}

    def record_version(self, role: Role, index: int, max_rules_version: int) -> None:
        if member := self._state.members.get((role, index)):
            self._max_versions[member] = max_rules_version
            self._report_times_ms[member] = self._get_time_ms()

    def admit_validator(self, index: int, max_rules_version: int) -> None:
        """The refusal is final, so it ends the validator's process."""
        self.record_version(Role.VALIDATOR, index, max_rules_version)
        if max_rules_version < (active_version := self._state.rules_version):
            error = UpgradeRequiredError("rules_version", active_version, max_rules_version)
            raise RequestError(ErrorCode.UNSUPPORTED_VERSION, str(error))

    def has_majority_support(self, rules_version: int) -> bool:
        replicas = [item for item in self._state.members.values() if item.role is Role.REPLICA]
        count = sum(self._max_versions.get(item, 0) >= rules_version for item in replicas)
        return count > len(replicas) // 2

    def list_earlier_release_ids(self) -> list[int]:
        """Return the replicas that must lead, because too few could follow an upgrade."""
        state = self._state
        if state.rules_version >= MIN_RULES_VERSION or self.has_majority_support(MIN_RULES_VERSION):
            return []
        return [
            member.index
            for member, version in self._max_versions.items()
            if member.role is Role.REPLICA and state.rules_version <= version < MIN_RULES_VERSION
        ]

    def require_support(self, rules_version: int, exempt_members: Collection[str] = ()) -> None:
        """Refuse an activation that would stop a replica or a validator, unless it is exempt."""
        members = {f"{item.role}-{item.index}": item for item in self._state.members.values()}
        if unknown_names := sorted(set(exempt_members) - members.keys()):
            raise RequestError(
                ErrorCode.NOT_FOUND,
                f"There is no member {unknown_names[0]}, expected one of {', '.join(members)}.",
            )
        replica_names = {name for name, item in members.items() if item.role is Role.REPLICA}
        if len(replica_names.difference(exempt_members)) <= len(replica_names) // 2:
            raise RequestError(
                ErrorCode.STATE_CONFLICT,
                f"A majority of the {len(replica_names)} replicas must support "
                f"rules_version={rules_version}. Exempt fewer replicas.",
            )
        problems = []
        # The leader would go on to decide entries under rules that it lacks.
        skipped_names = set(exempt_members) - {f"{Role.REPLICA}-{self._leader_id}"}
        for member in (item for name, item in members.items() if name not in skipped_names):
            if (max_version := self._max_versions.get(member)) is None:
                problems.append(f"{member.role} {member.index} has not reported to the leader")
            elif max_version < rules_version:
                problems.append(f"{member.role} {member.index} supports up to {max_version}")
            elif self._is_report_expired(member):
                problems.append(f"{member.role} {member.index} is offline")
        if problems:
            raise RequestError(
                ErrorCode.STATE_CONFLICT,
                f"Cannot activate rules_version={rules_version}: {', '.join(problems)}. "
                "Upgrade and start every replica and validator first, or name each one that cannot "
                "run yet, as in `--except validator-0`.",
            )

    def _is_report_expired(self, member: Member) -> bool:
        is_leader = (member.role, member.index) == (Role.REPLICA, self._leader_id)
        age_ms = self._get_time_ms() - self._report_times_ms[member]
        return not is_leader and age_ms >= _REPORT_TIMEOUT_MS

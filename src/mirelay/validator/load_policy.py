"""Which work a validator defers, so that the backlog of audits does not stop the chain."""

from mirelay.protocol.api import JobKind, NetworkStatus

# Shares of `max_audit_backlog`.
_OVERLOAD_SHARE = 0.25
_URGENT_SHARE = 0.75  # A validator then audits during its replay of the history.
_MIN_EVALUATED_VERSION = 256  # On an overloaded validator, an earlier evaluation is soon obsolete.


class LoadPolicy:
    """Under overload, periodic work runs once for each doubling of the version."""

    def __init__(self) -> None:
        self.is_overloaded = self._is_urgent = False
        self._deferred_kinds: set[JobKind] = set()

    def record_status(self, status: NetworkStatus, steering_version: int) -> None:
        share = status.audit_backlog / status.parameters.max_audit_backlog
        self.is_overloaded, self._is_urgent = share >= _OVERLOAD_SHARE, share >= _URGENT_SHARE
        evaluated_version = status.evaluation.version if status.evaluation else 0
        next_versions = {
            JobKind.EVALUATION: max(2 * evaluated_version, _MIN_EVALUATED_VERSION),
            JobKind.STEERING: 0 if status.failed_turn_count else 2 * steering_version,
        }
        self._deferred_kinds = {
            kind
            for kind, version in next_versions.items()
            if self.is_overloaded and status.version < version
        }

    def allows_job(self, kind: JobKind, *, is_replaying: bool = False) -> bool:
        if kind is JobKind.AUDIT:
            return self._is_urgent or not is_replaying
        return kind not in self._deferred_kinds

"""The ledger's state. Events are the only thing that changes it."""

import bisect
import itertools
from collections.abc import Iterator
from typing import Self, assert_never, cast

from msgspec import Struct, field
from msgspec.structs import asdict, replace

from mirelay.ledger.books import Balances, LedgerInvariantError
from mirelay.ledger.lineage import is_optional_checkpoint
from mirelay.ledger.tables import AppendOnlyList, Table
from mirelay.ledger.transitions import get_next_state
from mirelay.protocol import events
from mirelay.protocol.averages import BiasRefit
from mirelay.protocol.enrollment import Enrollment
from mirelay.protocol.entries import LedgerEntry
from mirelay.protocol.errors import ErrorBody, ErrorCode, RequestError
from mirelay.protocol.evaluations import replaces_evaluation
from mirelay.protocol.network import Genesis, Member, Parameters, RecipeRecord, Role
from mirelay.protocol.pay import Cohort
from mirelay.protocol.records import (
    Archive,
    ArchivePolicy,
    Challenge,
    Closure,
    Evaluation,
    Outcome,
    Receipt,
    Revert,
    Settlement,
    Submission,
    Ticket,
    Turn,
    TurnState,
    Undo,
    Version,
    Withdrawal,
)
from mirelay.protocol.steering import Steering


class LedgerState(Struct, kw_only=True):
    """State snapshots follow these fields. A field that grows without bound must be a table."""

    network_id: str
    genesis: Genesis
    genesis_body: bytes
    rules_version: int
    parameter_history: list[Parameters]  # This and the next two are indexed by revision.
    recipe_history: AppendOnlyList[RecipeRecord] = field(default_factory=AppendOnlyList)
    steering_history: AppendOnlyList[Steering] = field(default_factory=AppendOnlyList)
    metric_revision: int = 0  # Counts the steering revisions that changed the metric.
    members: dict[tuple[Role, int], Member]
    learner: Member | None = None  # This and the next field are as in `NetworkDescription`.
    removed_members: dict[tuple[Role, int], Member] = field(default_factory=dict)
    configuration_index: int = 1  # The last entry that added, promoted or removed a replica.
    secret_data_hashes: list[str]  # The last one is in use.
    cohort: Cohort = field(default_factory=Cohort)
    index: int = 1
    time_ms: int = 0
    pause_reason: str | None = None
    closure: Closure | None = None
    # The operator's explanation, by account.
    exclusions: Table[str, str] = field(default_factory=Table)
    balances: Balances = field(default_factory=Balances)
    # Its keys are the registered accounts.
    account_turn_ids: Table[str, tuple[int, ...]] = field(default_factory=Table)
    redeemed_serials: Table[str, None] = field(default_factory=Table)
    enrollment: Enrollment = field(default_factory=Enrollment)
    enrollment_revision: int = 0
    sponsored_account_ids: Table[str, None] = field(default_factory=Table)  # By a public voucher.
    sponsored_times_ms: AppendOnlyList[int] = field(default_factory=AppendOnlyList)
    sponsored_counts: Table[str, int] = field(default_factory=Table)  # By the voucher's serial.
    withdrawals: AppendOnlyList[Withdrawal] = field(default_factory=AppendOnlyList)
    # The last cold start or accepted restore. Entries may have been lost just before it.
    cold_start_index: int = 0
    # The first entry from there on whose hash no lost history has, or None until it is applied.
    # Before rules 3, a cold start has no nonce, so it is the next entry with a request or refusal.
    min_checkpoint_index: int | None = 0
    are_keyless_vouchers_suspended: bool = False
    agreed_deposits: Table[str, int] = field(default_factory=Table)
    tickets: Table[str, Ticket] = field(default_factory=Table)
    last_ticket_number: int = 0
    _deferral_ends_ms: Table[str, int] = field(default_factory=Table)  # By account.
    turns: Table[int, Turn] = field(default_factory=Table)
    _open_turn_ids: list[int] = field(default_factory=list)
    # A long window holds thousands of open turns, so each step of the leader reads these three.
    _pending_turn_ids: list[int] = field(default_factory=list)
    _unscored_turn_ids: list[int] = field(default_factory=list)  # Open, and without an audit.
    _release_times: list[tuple[int, int]] = field(default_factory=list)  # Sorted (time, turn id).
    _deferred_turn_ids: list[int] = field(default_factory=list)  # Of the open turns.
    locked_deposits: Table[str, int] = field(default_factory=Table)  # By account.
    _last_submitted_id: int | None = None
    versions: AppendOnlyList[Version] = field(default_factory=AppendOnlyList)
    reverts: AppendOnlyList[Revert] = field(default_factory=AppendOnlyList)
    pending_undos: dict[int, Undo] = field(default_factory=dict)  # By version.
    public_blob_hashes: Table[str, None] = field(default_factory=Table)
    mirror_urls: tuple[str, ...] = ()
    archive: Archive | None = None
    archive_policy: ArchivePolicy | None = None
    open_challenges: dict[int, Challenge] = field(default_factory=dict)
    last_challenge_id: int = 0
    # Of versions in the lineage, oldest first. Their number is logarithmic in its length.
    evaluations: list[Evaluation] = field(default_factory=list)
    unevaluated_version: int | None = None
    # The evaluations up to each of these versions may have another secret dataset than later ones.
    evaluation_breaks: list[int] = field(default_factory=list)
    bias_refit: BiasRefit | None = None  # The newest, unless an undo or a revert has followed.
    receipts: Table[str, Receipt] = field(default_factory=Table)

    @classmethod
    def from_genesis_entry(cls, entry: LedgerEntry) -> Self:
        genesis = entry.get_genesis()
        state = cls(
            network_id=entry.hash,
            genesis=genesis,
            genesis_body=entry.body,
            rules_version=entry.rules_version,
            parameter_history=[genesis.parameters],
            members={(member.role, member.index): member for member in genesis.members},
            secret_data_hashes=[genesis.task.secret_data_hash],
        )
        state.recipe_history.append(genesis.task.recipe_record)
        state.steering_history.append(genesis.task.steering or Steering())
        state.versions.append(Version(0, None, genesis.weights_hash))
        state.public_blob_hashes.update((blob.hash, None) for blob in genesis.blobs)
        return state

    @property
    def parameters(self) -> Parameters:
        """The current ones. For a turn that exists, use `get_terms`."""
        return self.parameter_history[-1]

    @property
    def parameters_revision(self) -> int:
        return len(self.parameter_history) - 1

    @property
    def recipe_revision(self) -> int:
        return len(self.recipe_history) - 1

    @property
    def steering(self) -> Steering:
        return self.steering_history[-1]

    @property
    def steering_revision(self) -> int:
        return len(self.steering_history) - 1

    @property
    def head(self) -> Version:
        return self.versions[-1]

    @property
    def archived_count(self) -> int:
        """The first version that replicas keep."""
        return self.archive.version_count if self.archive else 0

    @property
    def secret_data_hash(self) -> str:
        return self.secret_data_hashes[-1]

    @property
    def open_turns(self) -> list[Turn]:
        """A long window holds too many for a replica to read while it serves."""
        return [self.turns[turn_id] for turn_id in self._open_turn_ids]

    @property
    def open_turn_count(self) -> int:
        return len(self._open_turn_ids)

    @property
    def deferred_turn_count(self) -> int:
        return len(self._deferred_turn_ids)

    @property
    def unaccepted_turns(self) -> list[Turn]:
        """The open ones, oldest first, including those that were overturned."""
        turn_ids = sorted({*self._unscored_turn_ids, *self._deferred_turn_ids})
        turns = map(self.turns.__getitem__, turn_ids)
        return [turn for turn in turns if turn.state is not TurnState.ACCEPTED]

    def list_earliest_open_turns(self) -> list[Turn]:
        """One of them has the lowest parent: no turn has a parent below the head of its start."""
        turns = map(self.turns.__getitem__, self._open_turn_ids)
        if (oldest := next(turns, None)) is None:
            return []
        end_ms = oldest.submission.time_ms if oldest.submission else -1
        return [oldest, *itertools.takewhile(lambda turn: turn.assigned_ms <= end_ms, turns)]

    def sample_open_turns(self, count: int) -> list[Turn]:
        """Return the earliest and the unscored ones, and the newest `count` of all and of the
        deferred ones. The result is oldest first."""
        turn_ids = {
            *(turn.turn_id for turn in self.list_earliest_open_turns()),
            *self._unscored_turn_ids,
            *self._open_turn_ids[-count:],
            *self._deferred_turn_ids[-count:],
        }
        return [self.turns[turn_id] for turn_id in sorted(turn_ids)]

    @property
    def pending_turns(self) -> list[Turn]:
        """The members of the pipeline, the most senior first."""
        return [self.turns[turn_id] for turn_id in self._pending_turn_ids]

    @property
    def submitted_turn(self) -> Turn | None:
        """The one member that awaits the gate."""
        return next((turn for turn in self.pending_turns if turn.submission), None)

    @property
    def unaudited_turns(self) -> list[Turn]:
        return self._list_unscored_turns(TurnState.ACCEPTED)

    @property
    def refused_turns(self) -> list[Turn]:
        return self._list_unscored_turns(TurnState.REFUSED)

    @property
    def oldest_open_turn(self) -> Turn | None:
        return self.turns[self._open_turn_ids[0]] if self._open_turn_ids else None

    def _list_unscored_turns(self, state: TurnState) -> list[Turn]:
        turns = map(self.turns.__getitem__, self._unscored_turn_ids)
        return [turn for turn in turns if turn.state is state]

    def list_releasable_turns(self, time_ms: int) -> list[Turn]:
        """Return the open turns whose window or deposit delay has ended, oldest first."""
        count = bisect.bisect_right(self._release_times, time_ms, key=lambda item: item[0])
        turn_ids = sorted(turn_id for _, turn_id in self._release_times[:count])
        return [self.turns[turn_id] for turn_id in turn_ids]

    def get_turn(self, turn_id: int) -> Turn:
        if turn_id not in self.turns:
            raise RequestError(ErrorCode.NOT_FOUND, f"Turn {turn_id} does not exist.")
        return self.turns[turn_id]

    def get_terms(self, turn: Turn) -> Parameters:
        """Return the parameters under which `turn` was assigned."""
        return self.parameter_history[turn.parameters_revision]

    def get_open_turn(self, turn_id: int, expected_state: TurnState) -> Turn:
        """Return the turn, or refuse the command."""
        turn = self.get_turn(turn_id)
        if turn.settlement is not None:
            raise RequestError(
                ErrorCode.TURN_CLOSED,
                f"Turn {turn_id} is closed as {turn.settlement.outcome}: "
                f"{turn.settlement.explanation}",
            )
        if turn.state is not expected_state:
            raise RequestError(
                ErrorCode.STATE_CONFLICT,
                f"Turn {turn_id} is in state {turn.state}, expected {expected_state}.",
            )
        return turn

    def find_pending_turn(self, account_id: str) -> Turn | None:
        """Only an account's newest turn can be pending."""
        turn_ids = self.account_turn_ids.get(account_id)
        return turn if turn_ids and (turn := self.turns[turn_ids[-1]]).state.is_pending else None

    def is_sponsored(self, account_id: str) -> bool:
        """Return whether the account has a public voucher, and cannot pay a deposit without it."""
        is_member = account_id in self.sponsored_account_ids
        return is_member and self.balances.get_amount(account_id) < self.parameters.deposit

    def is_deferred(self, account_id: str) -> bool:
        return self.time_ms < self.get_deferral_end_ms(account_id)

    def get_deferral_end_ms(self, account_id: str) -> int:
        return self._deferral_ends_ms.get(account_id, 0)

    def list_recent_turns(self, account_id: str, max_count: int) -> list[Turn]:
        """Return the account's newest turns, oldest first."""
        return [self.turns[turn_id] for turn_id in self.account_turn_ids[account_id][-max_count:]]

    def list_indexes(self, role: Role) -> list[int]:
        return sorted(index for member_role, index in self.members if member_role is role)

    def find_member(self, role: Role, public_key: str) -> Member | None:
        for member in self.members.values():
            if member.role is role and member.public_key == public_key:
                return member
        return None

    def is_operator_or_validator(self, public_key: str) -> bool:
        is_operator = public_key == self.genesis.operator_key
        return is_operator or self.find_member(Role.VALIDATOR, public_key) is not None

    def get_open_challenge(self, challenge_id: int) -> Challenge:
        if challenge_id not in self.open_challenges:
            raise RequestError(ErrorCode.STATE_CONFLICT, f"Challenge {challenge_id} is not open.")
        return self.open_challenges[challenge_id]

    def get_challenges(self, turn_id: int) -> list[Challenge]:
        return [item for item in self.open_challenges.values() if item.turn_id == turn_id]

    def is_in_lineage(self, version: int) -> bool:
        """Return whether the head's weights still contain `version`."""
        if version > self.head.version or self.versions[version].restored_version is not None:
            return False
        restored_versions = (item.restored_version for item in self.iterate_reverts_after(version))
        return all(item is None or item >= version for item in restored_versions)

    @property
    def next_undo(self) -> Undo | None:
        """The newest goes first, so that each is compared with a parent that has the others."""
        return self.pending_undos[max(self.pending_undos)] if self.pending_undos else None

    def iterate_reverts_after(self, version: int) -> Iterator[Revert]:
        start = bisect.bisect_right(self.reverts, version, key=lambda revert: revert.version)
        return self.reverts.iterate_from(start)

    def list_inverses_after(self, version: int) -> list[tuple[Revert, Undo]]:
        """Return the inverses in the head's lineage that are later than `version`."""
        inverses: list[tuple[Revert, Undo]] = []
        for revert in self.iterate_reverts_after(version):
            if revert.undo is not None:
                inverses.append((revert, revert.undo))
            elif (restored := revert.restored_version) is not None:
                inverses = [item for item in inverses if item[0].version <= restored]
        return inverses

    def list_inverses_of(self, version: int) -> list[Revert]:
        return [item for item, undo in self.list_inverses_after(version) if undo.version == version]

    def is_optional_checkpoint(self, record: Version) -> bool:
        get_version = self.versions.__getitem__
        return is_optional_checkpoint(record, self.head, get_version, self.archived_count)

    def require_account(self, account_id: str) -> None:
        if account_id not in self.account_turn_ids:
            raise RequestError(
                ErrorCode.UNKNOWN_ACCOUNT,
                f"Account {account_id} is not registered. Redeem a voucher first.",
            )

    def apply_event(self, event: events.Event) -> None:
        match event:  # Cases are tried in order, so the most frequent events come first.
            case events.RequestApplied():
                self.receipts[event.request_id] = Receipt(event.request_id, self.index)
                self._record_min_checkpoint()
            case events.Transfer():
                self.balances.apply_transfer(event)
            case events.VoucherRedeemed():
                self.account_turn_ids.setdefault(event.account_id, ())
                self.redeemed_serials[event.serial] = None
                if event.is_public:
                    self._record_sponsored_account(event)
            case events.DepositAgreed():
                self.agreed_deposits[event.account_id] = event.max_deposit
            case events.TicketIssued():
                self.tickets[event.account_id] = event.ticket
                self.last_ticket_number = max(self.last_ticket_number, event.ticket.number)
            case events.NetworkCreated():
                raise LedgerInvariantError(f"Entry {self.index} creates a second network.")
            case events.RulesActivated():
                self._activate_rules(event.rules_version)
            case events.MemberReplaced(member=member):
                if (member.role, member.index) in self.members:
                    self.members[member.role, member.index] = member
                else:
                    self.learner = member
            case events.MemberAdded() | events.MemberPromoted() | events.MemberRemoved():
                self._change_members(event)
            case events.PauseChanged():
                self.pause_reason = event.explanation if event.is_paused else None
            case events.ParametersChanged():
                self.parameter_history.append(event.parameters)
            case events.RecipeChanged():
                self.recipe_history.append(event.record)
            case events.SteeringChanged(steering=steering):
                self.metric_revision += steering.metric != self.steering.metric
                self.steering_history.append(steering)
                if steering.metric is not None:
                    self.public_blob_hashes[steering.metric.hash] = None
            case events.ExclusionChanged():
                self._change_exclusion(event)
            case events.NetworkClosed():
                self.closure = Closure(self.time_ms, event.explanation)
                self.tickets.clear()
            case events.PayoutHoldChanged():
                self._change_payout_hold(event.is_held)
            case events.SecretRotated():
                self.secret_data_hashes.append(event.secret_data_hash)
                for turn_id in self._open_turn_ids:
                    self._update_turn(turn_id, precedes_rotation=True)
                self.evaluation_breaks += [item.version for item in self.evaluations[-1:]]
                if self.unevaluated_version is not None:  # Its job can end on either dataset.
                    self.evaluation_breaks.append(self.unevaluated_version)
                self.cohort = Cohort()
            case events.EnrollmentChanged():
                self.enrollment = event.enrollment
                self.enrollment_revision += 1
            case events.MirrorsChanged():
                self.mirror_urls = event.urls
            case events.ArchivePolicyChanged():
                self.archive_policy = event.policy
            case events.VersionsArchived():
                self.archive = event.archive
            case events.CreditsWithdrawn():
                self.withdrawals.append(Withdrawal(**asdict(event), ledger_index=self.index))
            case events.TicketCancelled():
                del self.tickets[event.account_id]
            case events.TurnAssigned():
                self._open_turn(event)
            case events.RoleChanged():
                version, weights_hash = self.head.version, self.head.weights_hash
                self._advance_turn(
                    event.turn_id, event, parent_version=version, parent_hash=weights_hash
                )
            case events.TurnSubmitted():
                self._submit_turn(event)
            case events.VersionAccepted():
                self._append_version(event)
            case events.UndoRequested():
                self.pending_undos[event.undo.version] = event.undo
            case events.UndoCancelled():
                del self.pending_undos[event.version]
            case events.TurnRefused():
                self._advance_turn(event.turn_id, event, refusal=event.suspicion)
            case events.TurnDeferred():
                self._defer_turn(event)
            case events.ConfirmationReported() | events.TurnDisrupted() | events.PayoutsRecorded():
                pass
            case events.ModelEvaluated():
                self.evaluations.append(event.evaluation)
                self.unevaluated_version = None
                is_current = not any(self.iterate_reverts_after(event.evaluation.version))
                self.bias_refit = (event.bias_refit or None) if is_current else None
            case events.TurnAudited():
                self._advance_turn(event.turn_id, event, audit=event.audit)
                self.cohort = event.audit.cohort or self.cohort
                self._discard_unscored_turn(event.turn_id)
            case events.ChallengeOpened(challenge=challenge):
                self._open_challenge(challenge)
            case events.ChallengeSupported(challenge_id=challenge_id):
                challenge = self.open_challenges[challenge_id]
                self.open_challenges[challenge_id] = replace(challenge, support=event.suspicion)
            case events.ChallengeClosed():
                self._close_challenge(event)
            case events.TurnClosed():
                self._close_turn(event)
            case events.FeeRefunded():
                self._refund_fee(event)
            case events.CommandRefused():
                self._record_refusal(event)
            case _:
                assert_never(event)

    def _record_sponsored_account(self, event: events.VoucherRedeemed) -> None:
        self.sponsored_account_ids[event.account_id] = None
        self.sponsored_times_ms.append(self.time_ms)
        self.sponsored_counts[event.serial] = self.sponsored_counts.get(event.serial, 0) + 1

    def _change_members(
        self, event: events.MemberAdded | events.MemberPromoted | events.MemberRemoved
    ) -> None:
        if self.rules_version < 6:  # Such events are not decided again, so a forger could add keys.
            raise LedgerInvariantError(f"Entry {self.index} changes the members before rules 6.")
        learner = cast(Member, self.learner)
        match event:
            case events.MemberAdded(member=member) if member.role is Role.REPLICA:
                self.learner = member
            case events.MemberAdded(member=member):
                self.members[member.role, member.index] = member
            case events.MemberPromoted():
                self.members[learner.role, learner.index] = member = learner
                self.learner = None
            case events.MemberRemoved(role=role, index=index):
                member = self.members.pop((role, index), learner)
                self.removed_members[role, index] = replace(
                    member, generation=member.generation + 1
                )
                if member is learner:
                    self.learner = None
        if member.role is Role.REPLICA:
            self.configuration_index = self.index

    def _activate_rules(self, rules_version: int) -> None:
        self.rules_version = rules_version
        self._record_min_checkpoint()

    def _change_payout_hold(self, is_held: bool) -> None:
        if is_held:
            self.cold_start_index = self.index
            self.min_checkpoint_index = self.index if self.rules_version >= 3 else None
            # The upgrade from rules 1 stops all replicas, and must keep every voucher valid.
            self.are_keyless_vouchers_suspended = self.rules_version > 1

    def _change_exclusion(self, event: events.ExclusionChanged) -> None:
        if event.is_excluded:
            self.exclusions[event.account_id] = event.explanation
        else:
            del self.exclusions[event.account_id]

    def _record_min_checkpoint(self) -> None:
        if self.min_checkpoint_index is None:
            self.min_checkpoint_index = self.index

    def _record_refusal(self, event: events.CommandRefused) -> None:
        self._record_min_checkpoint()
        if event.request_id is not None:
            message = f"Entry {self.index} refused the request: {event.code.replace('_', ' ')}."
            receipt = Receipt(event.request_id, self.index, ErrorBody(event.code, message))
            self.receipts.setdefault(event.request_id, receipt)

    def _open_challenge(self, challenge: Challenge) -> None:
        self.open_challenges[challenge.challenge_id] = challenge
        self.last_challenge_id = challenge.challenge_id
        turn = self.turns[challenge.turn_id]
        self._update_turn(turn.turn_id, open_challenge_count=turn.open_challenge_count + 1)

    def _close_challenge(self, event: events.ChallengeClosed) -> None:
        del self.open_challenges[event.challenge_id]
        turn = self.turns[event.turn_id]
        self._update_turn(
            turn.turn_id,
            open_challenge_count=turn.open_challenge_count - 1,
            dismissed_challenge_count=turn.dismissed_challenge_count + (event.is_upheld is False),
        )

    def _update_turn(self, turn_id: int, **changes: object) -> None:
        self.turns[turn_id] = replace(self.turns[turn_id], **changes)

    def _advance_turn(self, turn_id: int, event: events.Event, **changes: object) -> None:
        state = get_next_state(self.turns[turn_id], event)
        self._update_turn(turn_id, state=state, **changes)
        if not state.is_pending and turn_id in self._pending_turn_ids:
            self._pending_turn_ids.remove(turn_id)

    def _discard_unscored_turn(self, turn_id: int) -> None:
        self._unscored_turn_ids = [item for item in self._unscored_turn_ids if item != turn_id]

    def _open_turn(self, event: events.TurnAssigned) -> None:
        self.turns[event.turn_id] = Turn(
            turn_id=event.turn_id,
            account_id=event.account_id,
            parent_version=event.parent_version,
            parent_hash=event.parent_hash,
            deposit=event.deposit,
            sponsored_deposit=event.sponsored_deposit,
            ticket_number=self.tickets.pop(event.account_id).number,
            assigned_ms=self.time_ms,
            parameters_revision=self.parameters_revision,
            recipe_revision=self.recipe_revision,
            rules_version=self.rules_version,
            steering_revision=self.steering_revision,
        )
        self._open_turn_ids.append(event.turn_id)
        self._pending_turn_ids.append(event.turn_id)
        self._unscored_turn_ids.append(event.turn_id)
        self.account_turn_ids[event.account_id] += (event.turn_id,)
        self._add_locked_deposit(event.account_id, event.deposit)

    def _add_locked_deposit(self, account_id: str, amount: int) -> None:
        if total := self.locked_deposits.pop(account_id, 0) + amount:
            self.locked_deposits[account_id] = total

    def _submit_turn(self, event: events.TurnSubmitted) -> None:
        previous_id, self._last_submitted_id = self._last_submitted_id, event.turn_id
        submission = Submission(
            event.segments, event.weights_hash, self.time_ms, previous_id, event.example_count
        )
        self._advance_turn(event.turn_id, event, submission=submission)

    def _defer_turn(self, event: events.TurnDeferred) -> None:
        if (window_end_ms := self.turns[event.turn_id].release_ms) is not None:
            self._release_times.remove((window_end_ms, event.turn_id))
        self._advance_turn(event.turn_id, event, deferral=event.deferral)
        self._discard_unscored_turn(event.turn_id)
        self._deferred_turn_ids.append(event.turn_id)
        self._deferral_ends_ms[self.turns[event.turn_id].account_id] = event.deferral.end_ms
        bisect.insort(self._release_times, (event.deferral.release_ms, event.turn_id))

    def _append_version(self, event: events.VersionAccepted) -> None:
        if (event.parent_version, event.version) != (self.head.version, self.head.version + 1):
            raise LedgerInvariantError(f"{event} is not the child of head {self.head.version}.")
        inverse, submission = event.inverse or None, None
        scale_percent = event.scale_percent or 100
        if event.turn_id is not None:
            submission = self.turns[event.turn_id].submission
            self._deferral_ends_ms.pop(self.turns[event.turn_id].account_id, None)
            self._advance_turn(
                event.turn_id,
                event,
                gate_validator_index=event.validator_index,
                version=event.version,
                accepted_ms=self.time_ms,
                window_end_ms=event.window_end_ms,
                scale_percent=scale_percent,
                version_hash=event.weights_hash,
            )
            bisect.insort(self._release_times, (event.window_end_ms, event.turn_id))
        content = submission or inverse
        self.versions.append(
            Version(
                version=event.version,
                parent_version=event.parent_version,
                weights_hash=event.weights_hash,
                turn_id=event.turn_id,
                segments=content.segments if content else (),
                restored_version=event.restored_version,
                inverted_version=inverse.version if inverse else None,
                scale_percent=scale_percent,
                submitted_hash=submission.weights_hash
                if submission and event.scale_percent
                else None,
            )
        )
        self.public_blob_hashes.update((blob.hash, None) for blob in self.head.segments)
        if event.turn_id is None:
            self.bias_refit = None
        if inverse is not None:
            undo = self.pending_undos.pop(inverse.version)
            self.reverts.append(
                Revert(event.version, None, event.explanation, undo, inverse.percent)
            )
        elif (restored := event.restored_version) is not None:
            undos = self.pending_undos.items()
            self.pending_undos = {version: undo for version, undo in undos if version <= restored}
            self.reverts.append(Revert(event.version, restored, event.explanation))
            self.evaluations = [item for item in self.evaluations if item.version <= restored]
            if (self.unevaluated_version or 0) > restored:
                self.unevaluated_version = None
        elif replaces_evaluation(
            event.version, self.unevaluated_version if self.rules_version >= 6 else None
        ):
            self.unevaluated_version = event.version

    def _close_turn(self, event: events.TurnClosed) -> None:
        if event.turn_id not in self._open_turn_ids:
            raise LedgerInvariantError(f"{event} closes a turn that is not open.")
        self._open_turn_ids.remove(event.turn_id)
        self._discard_unscored_turn(event.turn_id)
        settlement = Settlement(
            outcome=event.outcome,
            reason_code=event.reason_code,
            explanation=event.explanation,
            reward=event.reward,
            refunded=event.refunded,
            forfeited=event.forfeited,
            time_ms=self.time_ms,
            ledger_index=self.index,
        )
        self._advance_turn(event.turn_id, event, settlement=settlement)
        turn = self.turns[event.turn_id]
        self._add_locked_deposit(turn.account_id, -turn.deposit)
        if turn.deferral is not None:
            self._deferred_turn_ids.remove(turn.turn_id)
        release_ms = turn.release_ms
        if release_ms is not None:
            self._release_times.remove((release_ms, turn.turn_id))
        is_reviewed = turn.audit is not None and not turn.open_challenge_count
        if event.outcome is Outcome.PAID and not (
            is_reviewed and self.time_ms >= (release_ms or 0)
        ):
            raise LedgerInvariantError(f"{event} precedes the end of a window, audit or challenge.")

    def _refund_fee(self, event: events.FeeRefunded) -> None:
        settlement = self.turns[event.turn_id].settlement
        if settlement is None or settlement.forfeited != event.amount:
            raise LedgerInvariantError(f"{event} does not match the turn's {settlement}.")
        settlement = replace(
            settlement,
            explanation=f"{settlement.explanation} {event.explanation}",
            refunded=settlement.refunded + event.amount,
            forfeited=0,
        )
        self._update_turn(event.turn_id, settlement=settlement)

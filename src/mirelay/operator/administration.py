"""Operations that need the operator's signing key."""

import re
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import Generic, Self, TypeVar

import msgspec
from msgspec.structs import asdict

from mirelay.client.base_client import DEFAULT_TIMEOUT_S
from mirelay.client.checkpoint_file import CheckpointFile
from mirelay.client.confirmed_reads import confirm_current_view
from mirelay.client.errors import NetworkUnavailableError, report_commit_on_outage
from mirelay.client.generation_file import GenerationFile
from mirelay.client.network_client import NetworkClient
from mirelay.client.restores import Restore, detect_restore, find_restored_urls
from mirelay.operator.configuration.layout import (
    CA_KEY_FILE,
    CONFIG_FILE,
    INVITE_FILE,
    OPERATOR_DIRECTORY,
    SIGNING_KEY_FILE,
    TASK_FILE,
    OperatorConfig,
    get_initialization_record_directory,
    load_invite,
    save_invite,
)
from mirelay.operator.configuration.minimum_turn import (
    check_minimum_turn,
    load_minimum_turn_ms,
)
from mirelay.operator.configuration.parameter_rules import (
    check_gate_timeout,
    check_parameter_rules,
    check_upload_size,
    check_upload_time,
    compute_default_slot_ms,
)
from mirelay.operator.monitoring.health import fetch_replica_health
from mirelay.operator.preconditions import require_common_history, require_restorable_weights
from mirelay.operator.recovery.key_epochs import commit_reissued_keys, reissue_member_keys
from mirelay.protocol.commands import (
    VOUCHER_DECODER,
    AcceptRestore,
    ActivateRules,
    ArchiveVersions,
    CancelUndo,
    ChangeParameters,
    ChangeRecipe,
    CloseNetwork,
    FundPool,
    OperatorRequest,
    RevertVersion,
    RotateSecret,
    SetArchivePolicy,
    SetEnrollment,
    SetExcluded,
    SetMirrors,
    SetPaused,
    UndoVersion,
    Voucher,
)
from mirelay.protocol.config_files import ConfigError, check_keys, load_config
from mirelay.protocol.enrollment import Enrollment, Sponsorship
from mirelay.protocol.errors import ErrorCode, RequestError
from mirelay.protocol.network import Member, Parameters, RecipeRecord, Role, arrange_by_index
from mirelay.protocol.records import Archive, ArchivePolicy, Receipt
from mirelay.protocol.rules_versions import (
    MAX_RULES_VERSION,
    require_known_rules,
)
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.steering import Steering
from mirelay.protocol.tls import Credentials
from mirelay.protocol.tokens import Invite
from mirelay.protocol.types import HASH_PATTERN, Identifier, Message, T, encode_canonical_json
from mirelay.protocol.vouchers import VoucherToken
from mirelay.storage.directories import remove_abandoned_directories
from mirelay.storage.files import lock_directory
from mirelay.storage.keys import load_key

_INITIAL_FUNDING_REFERENCE = "initial-funding"
_MEMBERS_TIMEOUT_S = 2.0
_DEPOSIT_WARNING = "A queued contributor gets no turn before agreeing to the higher deposit."

_Message = TypeVar("_Message", bound=Message)


class Change(msgspec.Struct, Generic[T], frozen=True):
    """A revision of the parameters or of the recipe."""

    revision: int
    previous: T
    current: T
    receipt: Receipt | None  # None if nothing differs.
    warnings: tuple[str, ...] = ()


def find_differences(
    previous: msgspec.Struct, current: msgspec.Struct
) -> dict[str, tuple[object, object]]:
    """Return the previous and the current value of each field that changed."""
    old, new = asdict(previous), asdict(current)
    return {key: (old[key], value) for key, value in new.items() if value != old[key]}


class Operator:
    """Vouchers are issued offline. Every other method returns after its request is committed."""

    def __init__(
        self, directory: Path, invite: Invite, key: SigningKey, config: OperatorConfig
    ) -> None:
        self.directory = directory
        self.invite = invite
        self.key = key
        self.config = config
        self._checkpoint_file = CheckpointFile(directory, "mirelay network accept-restore")
        self.generation_file = GenerationFile(directory)
        self.last_receipt: Receipt | None = None

    @classmethod
    def load(cls, directory: Path) -> Self:
        """Read the output directory of `network init`, or its operator directory alone."""
        if (directory / OPERATOR_DIRECTORY).is_dir():
            directory /= OPERATOR_DIRECTORY
        if not (directory / INVITE_FILE).is_file():
            raise ConfigError(
                f"{directory} has no {INVITE_FILE}; expected the directory of `network init`"
            )
        for parent in (directory, get_initialization_record_directory()):
            remove_abandoned_directories(parent)
        config = load_config(directory / CONFIG_FILE, OperatorConfig)
        key = load_key(directory / SIGNING_KEY_FILE)
        return cls(directory, load_invite(directory), key, config)

    @property
    def checkpoint_file(self) -> CheckpointFile:
        return self._checkpoint_file

    def save_urls(self, urls: tuple[str, ...]) -> None:
        pairs = enumerate(zip(self.invite.urls, urls, strict=False))
        self.generation_file.earlier_urls.add_urls(
            {i: [old] for i, (old, new) in pairs if old not in (new, "")}
        )
        self.invite = msgspec.structs.replace(self.invite, urls=urls)
        save_invite(self.directory, self.invite)

    def find_task_file(self) -> Path | None:
        """Return the copy that `network init` made, if a file defines the network's task."""
        path = self.directory / TASK_FILE
        return path if path.exists() else None

    def load_authority(self) -> Credentials:
        private_key_pem = (self.directory / CA_KEY_FILE).read_text(encoding="utf-8-sig")
        return Credentials(self.invite.ca_pem, private_key_pem)

    def create_client(
        self, *, uses_checkpoint: bool = True, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> NetworkClient:
        """Return a client that refuses revoked replicas, and stores the addresses of new ones."""
        return NetworkClient(
            self.invite,
            checkpoint_file=self._checkpoint_file if uses_checkpoint else None,
            generation_file=self.generation_file,
            on_urls_changed=self.save_urls,
            timeout_s=timeout_s,
        )

    async def learn_replacements(self) -> None:
        """Store the replacements that other copies of this directory made, if a replica serves."""
        async with self.create_client(
            uses_checkpoint=False, timeout_s=_MEMBERS_TIMEOUT_S
        ) as client:
            with suppress(NetworkUnavailableError):
                await client.get_network()

    @asynccontextmanager
    async def connect(self) -> AsyncIterator[NetworkClient]:
        """Yield a client whose reads are current, or raise `OutdatedViewError`."""
        async with self.create_client() as client:
            await confirm_current_view(client, DEFAULT_TIMEOUT_S)
            yield client

    @asynccontextmanager
    async def connect_unconfirmed(self) -> AsyncIterator[NetworkClient]:
        """Yield a client that reads nothing older than the most advanced replica's state."""
        async with self.create_client() as client:
            replicas = await fetch_replica_health(client, client.replica_ids)
            statuses = [item.status for item in replicas if item.status]
            indexes = [item.applied_index for item in statuses if not item.has_history_conflict]
            # Not the signed head: a restored ledger may name the key of no running replica.
            await client.get_network(min_index=max(indexes, default=0))
            yield client

    def reissue_keys(self) -> dict[Path, Member]:
        """Offline. Give new keys to the members whose directories are beside this one."""
        with lock_directory(self.directory):
            members = reissue_member_keys(
                self.directory.absolute().parent,
                self.directory,
                self.invite,
                self.load_authority(),
                self.config.certificate_lifetime,
            )
            urls = {member.index: member.url for member in members.values() if member.url}
            self.save_urls(arrange_by_index(urls, ""))
        return members

    async def accept_restore(self) -> Restore | None:
        """Return None if the ledger contains the checkpoint of this directory."""
        earlier_urls = self.generation_file.earlier_urls.load_urls()
        urls = await find_restored_urls(self.invite, earlier_urls=earlier_urls)
        if urls != self.invite.urls:
            self.save_urls(urls)
        async with NetworkClient(self.invite) as client:  # The stored revocations may be lost.
            await require_common_history(client)
        restore = await detect_restore(self.invite, self._checkpoint_file, self.generation_file)
        # Also without `restore`, because another directory may have written the lost entries.
        await self._record_restore()
        if restore is not None:
            self._checkpoint_file.replace_checkpoint(restore.checkpoint)
        return restore

    async def _record_restore(self) -> None:
        async with self.create_client(uses_checkpoint=False) as client:
            receipt = await client.submit_request(self.key, AcceptRestore())
            with report_commit_on_outage(
                f"Before that, the acceptance was committed at ledger index {receipt.ledger_index}."
                " Repeat the command to complete it."
            ):
                await commit_reissued_keys(client, self.invite, self.key, self.directory)

    def issue_voucher(
        self, amount: int, *, is_sponsored: bool = False, serial: str | None = None
    ) -> VoucherToken:
        """Only one of the vouchers that share a `serial` can be redeemed."""
        voucher = Voucher(amount, is_sponsored)
        if serial is not None:
            voucher = Voucher(amount, is_sponsored, serial)
        return VoucherToken.create(self.key, self.invite.network_id, _validate_message(voucher))

    async def fund_pool(self, amount: int, reference: str | None = None) -> Receipt:
        """Add `amount` to the reward pool, at most once per pair of `amount` and `reference`."""
        request = FundPool(amount)
        if reference is not None:
            try:
                request = FundPool(amount, nonce=msgspec.convert(reference, Identifier))
            except msgspec.ValidationError:
                raise ValueError(
                    f"reference={reference!r} must have 1 to 64 characters of A-Z a-z 0-9 _ -"
                ) from None
        try:
            return await self._submit_request(request)
        except OSError as error:  # The checkpoint is stored after the commit, and that can fail.
            raise NetworkUnavailableError(
                f"{error}. The funding may have been applied. To apply it at most once, repeat it "
                f"with amount {amount} and reference {request.nonce}."
            ) from error

    async def apply_initial_funding(self) -> Receipt:
        """Add the specification's `pool_funding`. Later calls return the first receipt."""
        if self.config.pool_funding == 0:
            raise ConfigError("The specification has pool_funding=0; give an amount instead.")
        return await self.fund_pool(self.config.pool_funding, _INITIAL_FUNDING_REFERENCE)

    async def set_paused(self, is_paused: bool, explanation: str = "") -> Receipt:
        return await self._submit_request(SetPaused(is_paused, explanation))

    async def fetch_parameters(self) -> Parameters:
        async with self.connect() as client:
            return await client.get_parameters()

    async def change_parameters(
        self, values: Mapping[str, object], explanation: str
    ) -> Change[Parameters]:
        """Apply the checks of `network init`, and record the change. A value may be text."""
        check_keys(dict(values), Parameters)
        async with self.connect() as client:
            status = await client.get_status()
        # The request has this release's parameters, which other rules would refuse or reset.
        require_known_rules(status.rules_version)
        previous, revision = status.parameters, status.parameters_revision
        parameters = msgspec.convert({**asdict(previous), **values}, Parameters, strict=False)
        if parameters.interval_ms != previous.interval_ms and "slot_ms" not in values:
            slot_ms = compute_default_slot_ms(parameters, self.config.uplink_mbit_s)
            if previous.slot_ms > compute_default_slot_ms(previous, self.config.uplink_mbit_s):
                slot_ms = max(slot_ms, previous.slot_ms)  # The operator or `init` chose it.
            parameters = msgspec.structs.replace(parameters, slot_ms=slot_ms)
        if parameters == previous:
            await self.renew_sponsorship()  # An interrupted command may have omitted it.
            return Change(revision, previous, parameters, None)
        check_parameter_rules(parameters)
        check_upload_size(parameters, self.config.turn_bytes)
        if parameters.slot_ms != previous.slot_ms:
            check_upload_time(parameters, self.config.turn_bytes, self.config.uplink_mbit_s)
        # A recorded value may break this rule, which must not block unrelated changes.
        if (
            parameters.gate_timeout_ms != previous.gate_timeout_ms
            or parameters.interval_ms > previous.interval_ms
        ):
            check_gate_timeout(parameters)
        if parameters.turn_timeout_ms < previous.turn_timeout_ms:
            check_minimum_turn(parameters, load_minimum_turn_ms(self.directory))
        request = ChangeParameters(revision + 1, parameters, explanation)
        receipt = await self._submit_request(request)
        await self.renew_sponsorship()
        warnings = (_DEPOSIT_WARNING,) if parameters.deposit > previous.deposit else ()
        return Change(request.revision, previous, parameters, receipt, warnings)

    async def renew_sponsorship(self) -> None:
        """The public voucher has a fixed amount, which must be one deposit."""
        async with self.connect() as client:
            page, deposit = await client.get_network_page(), (await client.get_parameters()).deposit
        if (offer := page.enrollment.sponsorship) is None or not page.sponsored_deposit_count:
            return
        if (voucher := VOUCHER_DECODER.decode(offer.voucher.payload)).amount != deposit:
            # The ledger counts redemptions by `serial`, which also determines `redemption_seed`.
            voucher = msgspec.structs.replace(voucher, amount=deposit)
            token = VoucherToken.create(self.key, self.invite.network_id, voucher)
            offer = msgspec.structs.replace(offer, voucher=token.voucher)
            enrollment = msgspec.structs.replace(page.enrollment, sponsorship=offer)
            try:
                await self.set_enrollment(enrollment, page.enrollment_revision)
            except RequestError as error:
                if error.code is not ErrorCode.STATE_CONFLICT:
                    raise
            await self.renew_sponsorship()  # A concurrent command may have changed either.

    async def change_recipe(
        self,
        revision: int,
        record: RecipeRecord,
        explanation: str,
        steering: Steering | None = None,
    ) -> Receipt:
        request = ChangeRecipe(revision, record, explanation, steering or msgspec.UNSET)
        return await self._submit_request(request)

    async def activate_rules(self, exempt_members: tuple[str, ...] = ()) -> Receipt:
        """Switch to this release's rules. Every member that is not exempt must support them."""
        if any(name.startswith(Role.REPLICA) for name in exempt_members):
            await self._require_upgraded_leader()
        request = ActivateRules(MAX_RULES_VERSION, exempt_members or msgspec.UNSET)
        return await self._submit_request(request)

    async def _require_upgraded_leader(self) -> None:
        """An exempt leader of an earlier release would commit entries that no release can apply."""
        async with self.connect() as client:
            replicas = await fetch_replica_health(client, client.replica_ids)
        statuses = [item.status for item in replicas if item.status is not None]
        for status in statuses:
            if status.max_rules_version < MAX_RULES_VERSION:
                raise ValueError(
                    f"Replica {status.replica_id} runs with max_rules_version="
                    f"{status.max_rules_version}. Upgrade or stop it, and repeat this command."
                )
        if not any(status.is_leader for status in statuses):
            raise ValueError(
                "No reachable replica leads, so the leader's release is unknown. Stop each exempt "
                "replica, and repeat this command."
            )

    async def set_excluded(self, account_id: str, is_excluded: bool, explanation: str) -> Receipt:
        account_id = account_id.strip().lower()
        if not re.fullmatch(HASH_PATTERN, account_id):
            raise ValueError(f"account_id={account_id!r} must have 64 hexadecimal digits.")
        return await self._submit_request(SetExcluded(account_id, is_excluded, explanation))

    async def close_network(self, explanation: str) -> Receipt:
        return await self._submit_request(CloseNetwork(explanation))

    async def undo_version(
        self, version: int, explanation: str, *, is_whole: bool = True
    ) -> Receipt:
        """Ask the validators to append the inverse of the delta of `version`."""
        async with self.connect() as client:
            await require_restorable_weights(client, version - 1)
            await require_restorable_weights(client, version)
        return await self._submit_request(UndoVersion(version, explanation, is_whole))

    async def cancel_undo(self, version: int) -> Receipt:
        return await self._submit_request(CancelUndo(version))

    async def revert_version(self, version: int, explanation: str) -> Receipt:
        """Append a version that restores the weights of the parent of `version`."""
        async with self.connect() as client:
            await require_restorable_weights(client, version - 1)
        return await self._submit_request(RevertVersion(version, explanation))

    def create_sponsorship(self, amount: int, max_count: int, max_hourly_count: int) -> Sponsorship:
        voucher = Voucher(amount, is_sponsored=True, is_public=True)
        token = VoucherToken.create(self.key, self.invite.network_id, voucher)
        return Sponsorship(token.voucher, token.redemption_seed or "", max_count, max_hourly_count)

    async def set_enrollment(
        self, enrollment: Enrollment, previous_revision: int | None = None
    ) -> Receipt:
        """With `previous_revision`, the ledger refuses to overwrite any other one."""
        revision = msgspec.UNSET if previous_revision is None else previous_revision + 1
        return await self._submit_request(SetEnrollment(enrollment, revision))

    async def set_mirrors(self, urls: tuple[str, ...]) -> Receipt:
        return await self._submit_request(SetMirrors(urls))

    async def set_archive_policy(self, policy: ArchivePolicy | None) -> Receipt:
        return await self._submit_request(SetArchivePolicy(policy))

    async def record_archive(self, archive: Archive, first_verified_version: int) -> Receipt:
        """Replicas then delete their copies. `archiving.archive_versions` verifies them first."""
        return await self._submit_request(ArchiveVersions(archive, first_verified_version))

    async def rotate_secret(self, secret_data_hash: str) -> Receipt:
        """Commit to a new secret dataset. Validators take no jobs until they have it."""
        return await self._submit_request(RotateSecret(secret_data_hash))

    async def _submit_request(self, request: OperatorRequest) -> Receipt:
        _validate_message(request)
        async with self.create_client() as client:
            # With the checkpoint of the previous command, a restored ledger would admit a replay.
            await client.get_network()
            self.last_receipt = await client.submit_request(self.key, request)
            return self.last_receipt


def _validate_message(message: _Message) -> _Message:
    """Apply the field constraints, which msgspec checks only while decoding."""
    return msgspec.json.decode(encode_canonical_json(message), type=type(message))

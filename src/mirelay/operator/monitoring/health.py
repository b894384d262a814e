"""The state of each replica and of the ledger, as an operator sees them."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import Iterable

import msgspec

from mirelay.client.checkpoint_file import CheckpointFile, CheckpointFileError
from mirelay.client.errors import HistoryDivergedError, NetworkUnavailableError
from mirelay.client.generation_file import GenerationFile
from mirelay.client.network_client import NetworkClient
from mirelay.operator.monitoring.disk_forecast import DiskForecast, fetch_disk_forecast
from mirelay.protocol.api import NetworkStatus, RecoveryState, ReplicaStatus, SchedulerStatus
from mirelay.protocol.entries import compute_entry_hash
from mirelay.protocol.errors import RequestError
from mirelay.protocol.network import Member, Role, arrange_by_index
from mirelay.protocol.tokens import Invite

_LEDGER_TIMEOUT_S = 5.0
_FULL_DISK_FREE_BYTES = 1 << 20
LAG_REMEDY = "Check its disk and its links to the other replicas, and stop no other replica."


class ReplicaLag(msgspec.Struct, frozen=True):
    """What a replica lacks, relative to the longest log among the replicas that answered."""

    entry_count: int
    blob_count: int
    blob_bytes: int


class ReplicaHealth(msgspec.Struct, frozen=True):
    replica_id: int
    status: ReplicaStatus | None
    error: str | None = None  # Why `status` is None.
    lag: ReplicaLag | None = None
    has_lost_successor: bool = False  # Whether its peers know a generation that the ledger lacks.

    @property
    def is_lagging(self) -> bool:
        """Whether the replica had caught up, and has fallen behind since."""
        status = self.status
        return bool(
            status and status.is_serving and status.recovery_state is RecoveryState.CATCHING_UP
        )

    @property
    def problem(self) -> str | None:
        """Why the replica does not count toward a majority now, as a predicate."""
        if self.status is None:
            return "is unreachable"
        if self.status.recovery_state is not RecoveryState.CURRENT:
            return f"is {self.status.recovery_state.replace('_', ' ')}"
        return "has no leader" if self.status.leader_id is None else None


class LedgerStop(msgspec.Struct, frozen=True):
    cause: str
    remedy: str


class Divergence(msgspec.Struct, frozen=True):
    """Serving replicas whose entries at `ledger_index` differ."""

    ledger_index: int
    hashes: dict[int, str]  # By replica id.


class NetworkHealth(msgspec.Struct, frozen=True):
    replicas: list[ReplicaHealth]
    network: NetworkStatus | None  # None if no replica serves the entries that were seen.
    stop: LedgerStop | None  # None while the ledger can commit.
    scheduler: SchedulerStatus | None  # None without a leader.
    divergence: Divergence | None = None
    learner: ReplicaHealth | None = None  # A replica that was added, and does not vote yet.
    disks: DiskForecast | None = None

    @property
    def is_healthy(self) -> bool:
        return (
            self.network is not None
            and self.divergence is None
            and self.learner is None
            and find_common_leader(self.replicas) is not None
            and not any(replica.problem for replica in self.replicas)
        )


def get_majority_count(replica_count: int) -> int:
    return replica_count // 2 + 1


async def fetch_network_health(
    invite: Invite,
    generation_file: GenerationFile | None = None,
    checkpoint_file: CheckpointFile | None = None,
) -> NetworkHealth:
    async with NetworkClient(
        invite, generation_file=generation_file, timeout_s=_LEDGER_TIMEOUT_S
    ) as client:
        replicas, learner = await _fetch_members_health(client, invite)
        statuses = [item.status for item in replicas if item.status and item.status.is_serving]
        divergence = await find_divergence(client, statuses)
        network = scheduler = disks = None
        with contextlib.suppress(NetworkUnavailableError, RequestError):
            if leaders := [status for status in statuses if status.is_leader]:
                leader = max(leaders, key=lambda status: status.term)
                scheduler = await client.get_scheduler_status(leader.replica_id)

    async def fetch_newest_status(file: CheckpointFile | None) -> NetworkStatus:
        nonlocal disks
        async with NetworkClient(
            invite,
            min_index=max(status.applied_index for status in statuses),
            checkpoint_file=file,
            generation_file=generation_file,
            timeout_s=_LEDGER_TIMEOUT_S,
        ) as reader:
            status = await reader.get_status()
            with contextlib.suppress(NetworkUnavailableError, RequestError):
                disks = await fetch_disk_forecast(reader, status)
            return status

    with contextlib.suppress(NetworkUnavailableError):
        if statuses:
            try:
                network = await fetch_newest_status(checkpoint_file)
            except NetworkUnavailableError:
                raise
            # The operator needs the status after a restore, and with an unusable file.
            except (HistoryDivergedError, CheckpointFileError, OSError):
                network = await fetch_newest_status(None)
    return NetworkHealth(
        replicas, network, find_ledger_stop(replicas), scheduler, divergence, learner, disks
    )


async def _fetch_members_health(
    client: NetworkClient, invite: Invite
) -> tuple[list[ReplicaHealth], ReplicaHealth | None]:
    """Return the voters and the learner. `invite` may predate a change of the members."""
    replica_ids, network = client.replica_ids, None
    replicas = await fetch_replica_health(client, replica_ids)
    if indexes := [i.status.applied_index for i in replicas if i.status and i.status.is_serving]:
        with contextlib.suppress(NetworkUnavailableError, RequestError, HistoryDivergedError):
            network = await client.get_network(min_index=max(indexes))
    if client.replica_ids != replica_ids:
        replicas = await fetch_replica_health(client, client.replica_ids)
    if network and not all(item.status for item in replicas):
        replicas = mark_lost_successors(replicas, network.members)
    if network is None or (learner := network.learner) is None:
        return add_lags(replicas), None
    urls = arrange_by_index({learner.index: learner.url or ""}, "")
    async with NetworkClient(msgspec.structs.replace(invite, urls=urls)) as learner_client:
        replicas += await fetch_replica_health(learner_client, [learner.index])
    *voters, learner_health = add_lags(replicas)
    return voters, learner_health


async def find_divergence(
    client: NetworkClient, statuses: list[ReplicaStatus]
) -> Divergence | None:
    """Compare the newest entry that all have applied. Its hash covers every earlier one."""
    index = min((status.applied_index for status in statuses), default=0)
    hashes: dict[int, str] = {}

    async def fetch_hash(replica_id: int) -> None:
        with contextlib.suppress(NetworkUnavailableError, RequestError):
            if entry := await client.get_replica_entry(replica_id, index):
                hashes[replica_id] = compute_entry_hash(entry)

    await asyncio.gather(*(fetch_hash(status.replica_id) for status in statuses))
    return Divergence(index, dict(sorted(hashes.items()))) if len({*hashes.values()}) > 1 else None


def add_lags(replicas: list[ReplicaHealth]) -> list[ReplicaHealth]:
    """A recovering replica cannot know of the blobs that only its peers' logs name."""
    statuses = [replica.status for replica in replicas if replica.status]

    def compute_lag(status: ReplicaStatus) -> ReplicaLag:
        longest = max(statuses, key=lambda item: item.last_index)
        return ReplicaLag(
            longest.last_index - status.last_index,
            max(longest.blob_count - status.blob_count, 0) + status.missing_blob_count,
            max(longest.blob_bytes - status.blob_bytes, 0) + status.missing_blob_bytes,
        )

    return [
        msgspec.structs.replace(replica, lag=replica.status and compute_lag(replica.status))
        for replica in replicas
    ]


def _describe_recovery(source_step: str) -> str:
    """A replica that keeps running has its earlier keys, and so joins no election."""
    return (
        "Stop all replicas and validators. Unless this recovery has done so, run "
        f"`mirelay network reissue-keys`, and copy each directory to its machine, without data/. "
        f"{source_step} Before a restore, move that replica's data/ aside. Start all replicas, "
        "run `mirelay network accept-restore`, and continue as docs/recovery.md says."
    )


def find_ledger_stop(replicas: list[ReplicaHealth]) -> LedgerStop | None:
    """Explain why the ledger cannot commit, and name the remedy. Return None if it can."""
    statuses = [replica.status for replica in replicas if replica.status]
    states = Counter(status.recovery_state for status in statuses)
    voter_count = states[RecoveryState.CURRENT] + states[RecoveryState.CATCHING_UP]
    majority_count = get_majority_count(len(replicas))
    has_current_majority = states[RecoveryState.CURRENT] >= majority_count
    if has_current_majority and any(status.is_leader for status in statuses):
        return None
    empty_count = sum(not status.last_index for status in statuses)
    damaged_ids = [
        item.replica_id for item in statuses if item.has_lost_entries and item.leader_id is None
    ]
    full_ids = [
        item.replica_id
        for item in statuses
        if item.free_disk_bytes is not None and item.free_disk_bytes < _FULL_DISK_FREE_BYTES
    ]
    if len(statuses) < majority_count:
        remedy = (
            "Start the unreachable replicas, or renew their certificates if they expired. "
            "A replica with a full disk may need free space to start."
        )
    elif empty_count == len(replicas):
        remedy = "Every log is empty. " + _describe_recovery("Restore a backup.")
    elif empty_count >= majority_count and not damaged_ids and len(statuses) == len(replicas):
        remedy = "A majority of the logs is empty, so the others may lack committed entries. "
        remedy += _describe_recovery(
            "Then restore a backup on the empty replicas, or start another one once with "
            "`mirelay replica CONFIG --accept-data-loss`."
        )
    elif damaged_ids and len(statuses) == len(replicas):
        remedy = (
            f"The logs of replicas {damaged_ids} have lost entries. If no leader is elected within "
            "seconds, no other log is known to have them. "
        ) + _describe_recovery(
            "Then restore a backup that has them, or start each of those replicas once with "
            "`mirelay replica CONFIG --accept-data-loss`, which continues from the newest "
            "remaining log."
        )
    elif voter_count < majority_count and any(status.missing_blob_count for status in statuses):
        remedy = (
            "A replica that lacks blobs does not vote until a peer has supplied them. If no peer "
            "has one, copy it from a backup or the archive into data/store/blobs/. If its turn has "
            "no verdict, one start with --accept-data-loss --keep-keys voids the turn instead. "
            "Otherwise, in a recovery from a backup, stop each replica that lacks the blob, move "
            "its data/ aside, and start it, which loses the entries after the backup."
        )
    elif voter_count < majority_count and len(statuses) < len(replicas):
        remedy = (
            "A recovering replica counts only while all replicas run. Start the unreachable ones, "
            "with an empty data directory if a disk is lost. If a machine is gone, start its "
            "replica on another one with the same keys and address. If that is impossible, give "
            "it new ones with `mirelay network reissue-keys`."
        )
    elif full_ids:
        remedy = f"Free space on the disks of replicas {full_ids}. They then resume by themselves."
    elif not has_current_majority and any(replica.is_lagging for replica in replicas):
        remedy = f"A replica that is catching up counts toward no commit. {LAG_REMEDY}"
    else:
        remedy = "If no leader is elected within seconds, check the replicas' internal ports."
    problems = ", ".join(
        f"replica {item.replica_id} {item.problem}" for item in replicas if item.problem
    )
    return LedgerStop(
        f"The ledger needs a leader and {majority_count} of {len(replicas)} replicas that vote, "
        f"but {problems or 'the leader does not answer'}.",
        remedy,
    )


async def fetch_replica_health(
    client: NetworkClient, replica_ids: Iterable[int]
) -> list[ReplicaHealth]:
    async def fetch_one(replica_id: int) -> ReplicaHealth:
        try:
            return ReplicaHealth(replica_id, await client.get_replica_status(replica_id))
        except (NetworkUnavailableError, RequestError) as error:
            return ReplicaHealth(replica_id, None, str(error))

    replicas = await asyncio.gather(*map(fetch_one, replica_ids))
    return mark_revoking_logs(mark_lagging_followers(replicas))


def mark_revoking_logs(replicas: list[ReplicaHealth]) -> list[ReplicaHealth]:
    """A replica whose log revokes the leader gets no entries, so it cannot detect the conflict."""
    statuses = [item.status for item in replicas if item.status and item.status.is_serving]
    # It can be a follower, because the client may refuse the leader's certificate too.
    if (newest := max(statuses, key=lambda status: status.last_index, default=None)) is None:
        return replicas

    def mark_status(status: ReplicaStatus) -> ReplicaStatus:
        if status.is_serving or status.has_history_conflict:
            return status
        replaced_ids = [
            replica_id
            for replica_id, generation in newest.replica_generations.items()
            if status.replica_generations.get(replica_id, 0) > generation
        ]
        if not replaced_ids or {*status.logged_keys} <= {*newest.logged_keys}:
            return status
        conflict = (
            f"Only this log has replaced replicas {replaced_ids}, so it refuses their entries. "
            "Under another leader it catches up, or reports different histories. If none takes "
            "over within seconds, restart the leader."
        )
        return msgspec.structs.replace(status, has_history_conflict=True, repair_error=conflict)

    return [
        msgspec.structs.replace(replica, status=replica.status and mark_status(replica.status))
        for replica in replicas
    ]


def mark_lost_successors(
    replicas: list[ReplicaHealth], members: Iterable[Member]
) -> list[ReplicaHealth]:
    """One connection of a lost replacement's successor makes its peers refuse the predecessor."""
    generations = {item.index: item.generation for item in members if item.role is Role.REPLICA}
    successor_ids = {
        replica_id
        for item in replicas
        if item.status and item.status.is_serving and item.status.leader_id is not None
        for replica_id, generation in item.status.replica_generations.items()
        if generation > generations.get(replica_id, generation)
    }
    return [
        msgspec.structs.replace(item, has_lost_successor=item.replica_id in successor_ids)
        for item in replicas
    ]


def mark_lagging_followers(replicas: list[ReplicaHealth]) -> list[ReplicaHealth]:
    """A follower with late or one-way messages calls itself current, and only the leader knows."""
    statuses = [replica.status for replica in replicas if replica.status]
    lagging_ids = {peer_id for status in statuses for peer_id in status.lagging_peer_ids}

    def mark_status(status: ReplicaStatus) -> ReplicaStatus:
        if status.replica_id in lagging_ids and status.recovery_state is RecoveryState.CURRENT:
            return msgspec.structs.replace(status, recovery_state=RecoveryState.CATCHING_UP)
        return status

    return [
        msgspec.structs.replace(replica, status=replica.status and mark_status(replica.status))
        for replica in replicas
    ]


def find_common_leader(replicas: list[ReplicaHealth]) -> int | None:
    """Return the leader's id if all of `replicas` serve and follow one of them."""
    statuses = [item.status for item in replicas if item.status and item.status.is_serving]
    if len(statuses) < len(replicas):
        return None
    for leader in statuses:
        if leader.is_leader and all(status.leader_id == leader.replica_id for status in statuses):
            return leader.replica_id
    return None

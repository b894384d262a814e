"""The service that executes the archive policy (journal/archive-policy.md).

It stores no progress. The ledger has the archived count, and the stores have the rest.
"""

import logging
import random
from collections.abc import Mapping
from functools import partial
from pathlib import Path
from typing import Literal

import msgspec
import tomli_w

from mirelay.client.concurrency import run_until_first_exit
from mirelay.client.confirmed_reads import confirm_current_view
from mirelay.client.generation_file import GenerationFile
from mirelay.client.network_client import NetworkClient
from mirelay.operator.administration import Operator
from mirelay.operator.configuration import layout
from mirelay.operator.stores import archiving
from mirelay.operator.stores.archive_copier import ArchiveCopier
from mirelay.operator.stores.object_store import ObjectStore, open_stores
from mirelay.operator.stores.publishing import Publisher, iterate_versions, repeat_step
from mirelay.protocol.commands import ArchiveVersions
from mirelay.protocol.config_files import load_config
from mirelay.protocol.records import Archive, ArchivePolicy, Receipt
from mirelay.protocol.signing import SigningKey
from mirelay.protocol.types import Message
from mirelay.storage.directories import stage_directory
from mirelay.storage.files import lock_directory, write_file_atomically
from mirelay.storage.keys import load_key, save_key

_POLL_INTERVAL_S = 1.0
_MAX_SCRUB_INTERVAL_S = 60.0  # It bounds the time until an erased store is noticed.

_logger = logging.getLogger(__name__)


class PolicyError(Exception):
    """The ledger's policy does not name this archiver."""


class ArchiverConfig(Message, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    stores: tuple[str, str]  # In the order of the policy's URLs.


async def create_archiver(
    operator: Operator, locations: Mapping[str, str], keep_count: int, directory: Path
) -> Receipt:
    """Sign a policy for the two `locations`, by URL, and write its archiver's `directory`."""
    key, (url, second_url) = SigningKey.generate(), locations
    stores = [item if "://" in item else str(Path.cwd() / item) for item in locations.values()]
    with stage_directory(directory, layout.CONFIG_FILE) as staged:
        save_key(key, staged / layout.SIGNING_KEY_FILE)
        config = tomli_w.dumps({"format_version": 1, "stores": stores})
        write_file_atomically(staged / layout.CONFIG_FILE, config.encode())
        policy = ArchivePolicy((url, second_url), keep_count, key.public_key)
        receipt = await operator.set_archive_policy(policy)
        layout.save_invite(staged, operator.invite)
        GenerationFile(staged).replace_generations(operator.generation_file.load_generations())
        return receipt


async def run_archiver(directory: Path, *, is_loss_accepted: bool = False) -> None:
    """Run until cancelled. A failure of a store or of the network is logged, and retried."""
    config = load_config(directory / layout.CONFIG_FILE, ArchiverConfig)
    key, invite = load_key(directory / layout.SIGNING_KEY_FILE), layout.load_invite(directory)
    stores = open_stores(*config.stores)
    archiving.require_separate_domains(*stores)

    def save_urls(urls: tuple[str, ...]) -> None:
        layout.save_invite(directory, msgspec.structs.replace(invite, urls=urls))

    with lock_directory(data_directory := directory / layout.DATA_DIRECTORY):
        async with NetworkClient(
            invite,
            generation_file=GenerationFile(directory),
            on_urls_changed=save_urls,
            timeout_s=archiving.CLIENT_TIMEOUT_S,
        ) as client:
            archiver = Archiver(client, key, stores, is_loss_accepted=is_loss_accepted)
            await run_until_first_exit(
                Publisher(client, stores[0], data_directory / "cache").follow_head(),
                repeat_step("Archiving", archiver.extend_archive),
                repeat_step("The check of the archive", archiver.scrub_next_version),
            )


class Archiver:
    """Each public method runs one step, and returns the seconds until the next one."""

    def __init__(
        self,
        client: NetworkClient,
        key: SigningKey,
        stores: tuple[ObjectStore, ObjectStore],
        *,
        is_loss_accepted: bool = False,
    ) -> None:
        self._client = client
        self._key = key
        self._stores = stores
        self._is_loss_accepted = is_loss_accepted
        self._create_copier = partial(ArchiveCopier, client, dict.fromkeys(stores))
        self._scrub_position = 0
        # It starts with a pass, because an earlier process may have ended during a repair.
        self._urgent_wrap_count, self._is_last_repaired = 1, False
        self._lost_versions: set[int] = set()
        self._archived_count = 0  # At the policy's URLs.

    async def extend_archive(self) -> float:
        client, network = self._client, await self._client.get_network()
        policy, previous = network.archive_policy, network.archive
        if policy is None or policy.archiver_key != self._key.public_key:
            await confirm_current_view(client)  # This replica may not have the policy yet.
            if (await client.get_network()).archive_policy != policy:
                return 0.0
            raise PolicyError(
                f"The network's archive policy does not name the key {self._key.public_key}. "
                "Run the directory that the latest `mirelay mirror set-policy` wrote."
            )
        start = previous.version_count if previous else 0
        verified_count = start if previous and set(previous.urls) == set(policy.urls) else 0
        self._archived_count = verified_count
        stop = await archiving.find_archive_stop(client, start, policy.keep_count)
        if stop == verified_count:
            return _POLL_INTERVAL_S
        await archiving.check_stores(dict(zip(policy.urls, self._stores, strict=True)))
        copier = self._create_copier(start)
        for number in sorted(self._lost_versions):
            await copier.copy_version((await client.get_versions(number, 1))[0])
        async for version in iterate_versions(client, verified_count, start):
            await copier.copy_version(version)
        url, second_url = policy.urls
        async for count in archiving.copy_versions(
            client, copier, start, stop, self._is_loss_accepted
        ):
            request = ArchiveVersions(Archive(url, count, second_url), verified_count)
            await client.submit_request(self._key, request)
        self._lost_versions.clear()
        _logger.info("%d versions are archived.", stop)
        return 0.0

    async def scrub_next_version(self) -> float:
        """Check one archived version in both stores.

        After a repair, a whole pass follows without pauses, and compares only sizes.
        """
        if not (count := self._archived_count):
            return _POLL_INTERVAL_S
        if self._scrub_position >= count:
            # A random start, so that frequent restarts leave no version unhashed for good.
            self._scrub_position = random.randrange(count) if self._urgent_wrap_count == 1 else 0
            self._urgent_wrap_count = max(self._urgent_wrap_count - 1, 0)
        (version,) = await self._client.get_versions(self._scrub_position, 1)
        is_hashed = self._is_last_repaired or not self._urgent_wrap_count
        await (copier := self._create_copier(count)).copy_version(version, is_hashed=is_hashed)
        self._scrub_position += 1
        self._is_last_repaired = copier.uploaded_count > 0
        if problems := copier.lost_keys + copier.read_errors:
            _logger.error("No store has an intact copy of %s.", ", ".join(problems))
            self._lost_versions.add(version.version)
        if self._is_last_repaired:
            self._urgent_wrap_count = 2  # Between two wraps, the position visits every version.
        if self._urgent_wrap_count:
            return 0.0
        return min(archiving.CHECK_PERIOD_DAYS * archiving.DAY_S / count, _MAX_SCRUB_INTERVAL_S)

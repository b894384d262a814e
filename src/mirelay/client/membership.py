"""A client's view of the network's members, which the operator adds, replaces and removes."""

import logging
from collections import Counter
from collections.abc import Callable, Sequence

from mirelay.client.generation_file import GenerationFile
from mirelay.protocol.api import NetworkDescription
from mirelay.protocol.network import Member, Role
from mirelay.protocol.tls import NodeIdentity

_logger = logging.getLogger(__name__)


class Membership:
    def __init__(
        self,
        urls: tuple[str, ...],
        is_internal: bool,
        on_urls_changed: Callable[[tuple[str, ...]], None],
        generation_file: GenerationFile | None,
    ) -> None:
        self.members: Sequence[Member] = ()
        self.announced_replacement_count = 0  # From the header of the last response.
        self._max_announced_count = 0
        self._replacement_count = 0
        self._is_internal = is_internal
        self._on_urls_changed = on_urls_changed
        self._stored_urls = urls
        self._generation_file = generation_file
        # By replica id. The certificates of lower generations are revoked.
        self.generations = generation_file.load_generations() if generation_file else Counter[int]()
        # A validator exits at a final refusal, so its first request must avoid a revoked server.
        self.may_lack_revocations = is_internal

    @property
    def is_outdated(self) -> bool:
        return self.announced_replacement_count > self._replacement_count

    @property
    def may_have_outdated_files(self) -> bool:
        """Unlike `is_outdated`, it survives the response of a replica that does not serve."""
        return (
            self._generation_file is not None
            and self._max_announced_count > self._replacement_count
        )

    def record_announcement(self, replacement_count: int) -> None:
        self._max_announced_count = max(self._max_announced_count, replacement_count)
        self.announced_replacement_count = replacement_count
        self.may_lack_revocations |= replacement_count > self.generations.total()

    def admit_server(self, identity: NodeIdentity) -> bool:
        """Return whether a verified certificate is current. It revokes all earlier generations."""
        self.record_generations(Counter({identity.index: identity.generation}))
        return identity.generation == self.generations[identity.index]

    def record_generations(self, generations: Counter[int]) -> None:
        if generations <= self.generations:
            return
        self.generations |= generations
        if self._generation_file is not None:
            try:
                self._generation_file.advance_generations(self.generations)
            except OSError as error:
                _logger.warning("Cannot store the generations of replaced replicas: %s", error)

    def record_earlier_urls(
        self,
        members: Sequence[Member],
        first_members: Sequence[Member],
        urls: Sequence[str],
        *,
        has_checkpoint_file: bool,
    ) -> None:
        """Call this before `adopt_members` overwrites `urls`.

        Without `has_checkpoint_file`, `members` may lack a replacement that `urls` stem from.
        """
        if self._generation_file is None:
            return
        first_urls = {item.index: item.url for item in first_members if item.role is Role.REPLICA}
        earlier_urls: dict[int, list[str]] = {}
        generations = {item.index: item.generation for item in members if item.role is Role.REPLICA}
        for index, generation in generations.items():
            if generation > 0 and index < len(urls):
                earlier_urls[index] = [url for url in (urls[index], first_urls.get(index)) if url]
            elif has_checkpoint_file:
                earlier_urls[index] = []
        try:
            self._generation_file.earlier_urls.add_urls(earlier_urls)
        except OSError as error:
            _logger.warning("Cannot store the earlier URLs of replaced replicas: %s", error)

    def adopt_members(self, network: NetworkDescription, urls: list[str]) -> None:
        """Write the changes of the replicas into `urls`, and have them stored."""
        generations = get_replica_generations(network)
        self.members, self._replacement_count = network.members, generations.total()
        self.record_generations(generations)
        for member in network.removed_members:
            if member.role is Role.REPLICA and member.index < len(urls):
                urls[member.index] = ""
        for member in network.members:
            url = member.internal_url if self._is_internal else member.url
            # Original members keep the URL of the invite, which may name a proxy.
            is_replacement = member.role is Role.REPLICA and member.generation > 0
            # A restored ledger can name the predecessor of a replica that runs.
            is_current = member.generation == self.generations[member.index]
            if is_replacement and is_current and url is not None:
                urls += [""] * (member.index + 1 - len(urls))
                urls[member.index] = url
        if tuple(urls) != self._stored_urls:
            try:
                self._on_urls_changed(tuple(urls))
            except OSError as error:
                _logger.warning("Cannot store the URLs of replaced replicas: %s", error)
            else:
                self._stored_urls = tuple(urls)


def list_replica_ids(urls: Sequence[str]) -> list[int]:
    return [index for index, url in enumerate(urls) if url]


def get_replica_generations(network: NetworkDescription) -> Counter[int]:
    """Their sum grows with each replacement, promotion and removal."""
    members = (*network.members, *network.removed_members)
    return Counter({item.index: item.generation for item in members if item.role is Role.REPLICA})

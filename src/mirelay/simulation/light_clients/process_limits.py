"""The limits of a process that opens thousands of client connections."""

import resource
from asyncio.sslproto import SSLProtocol

from mirelay.replica.serving.listeners import get_max_file_descriptor_limit


def prepare_for_many_connections() -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (get_max_file_descriptor_limit(), hard_limit))
    SSLProtocol.max_size = 16 * 1024  # The default would need 1 GiB for 4,000 connections.

"""A validator's client of the replicas' internal ports."""

import ssl

from mirelay.client.calls import Observer
from mirelay.client.learned_urls import LearnedUrls
from mirelay.client.network_client import NetworkClient
from mirelay.client.restores import find_restored_urls
from mirelay.protocol.node_config import ValidatorConfig
from mirelay.protocol.tls_contexts import create_client_context
from mirelay.protocol.tokens import Invite


def create_validator_client(
    config: ValidatorConfig, observer: Observer | None = None
) -> NetworkClient:
    invite, learned_urls, ssl_context = _load_connection(config)
    return NetworkClient(
        invite,
        on_urls_changed=learned_urls.save_urls,
        ssl_context=ssl_context,
        observer=observer,
        is_internal=True,
    )


def has_learned_urls(config: ValidatorConfig) -> bool:
    return _get_learned_urls(config).load_urls() != _get_configured_urls(config)


async def store_restored_urls(config: ValidatorConfig) -> None:
    """Replace the learned URLs of replacements that a restore has lost."""
    invite, learned_urls, ssl_context = _load_connection(config)
    earlier_urls = {index: [url] for index, url in enumerate(_get_configured_urls(config))}
    urls = await find_restored_urls(invite, ssl_context, earlier_urls=earlier_urls)
    if urls != invite.urls:
        learned_urls.save_urls(urls)


def _load_connection(config: ValidatorConfig) -> tuple[Invite, LearnedUrls, ssl.SSLContext]:
    ca_pem = config.ca_file.read_text(encoding="utf-8-sig")
    learned_urls = _get_learned_urls(config)
    return (
        Invite(config.network_id, ca_pem, learned_urls.load_urls()),
        learned_urls,
        create_client_context(ca_pem, config.certificate_file, config.tls_key_file),
    )


def _get_learned_urls(config: ValidatorConfig) -> LearnedUrls:
    return LearnedUrls(config.data_directory / "replicas.json", _get_configured_urls(config))


def _get_configured_urls(config: ValidatorConfig) -> tuple[str, ...]:
    return tuple(peer.internal_url for peer in config.replicas)

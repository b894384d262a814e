"""TLS contexts that trust a network's authority. Unlike `tls`, this is quick to import."""

import functools
import ssl
from enum import StrEnum
from pathlib import Path


class TrafficClass(StrEnum):
    """The ALPN protocol that a client offers first. No server selects it, but a replica sees it
    in the first packet, before it spends any time on the handshake.
    """

    TURN = "mirelay-turn/1"  # A device that is called or has a turn.
    DRAW = "mirelay-draw/1"  # One that is in the draw, and must learn of a call in time.
    DEFAULT = "http/1.1"


def create_public_server_context(certificate_path: Path, key_path: Path) -> ssl.SSLContext:
    """Return a server context that requests no client certificate."""
    context = _create_context(ssl.PROTOCOL_TLS_SERVER)
    context.num_tickets = 0  # asyncio clients cannot resume a session.
    _load_credentials(context, certificate_path, key_path)
    return context


def create_mutual_server_context(
    ca_pem: str, certificate_path: Path, key_path: Path
) -> ssl.SSLContext:
    """Return a server context that requires a client certificate issued by `ca_pem`.

    The handshake also admits revoked generations, so the server must check `get_peer_identity`.
    """
    context = create_public_server_context(certificate_path, key_path)
    context.verify_mode = ssl.CERT_REQUIRED
    _load_authority(context, ca_pem)
    return context


def create_client_context(
    ca_pem: str, certificate_path: Path | None = None, key_path: Path | None = None
) -> ssl.SSLContext:
    """Return a client context that trusts only `ca_pem` and checks the host name."""
    context = _create_context(ssl.PROTOCOL_TLS_CLIENT)
    context.hostname_checks_common_name = False
    # The client's first group decides a replica's cost per handshake, and some systems default to
    # P-384, which costs seven times as much. Every TLS 1.3 peer has P-256 (journal/overload.md).
    context.set_ecdh_curve("prime256v1")
    _load_authority(context, ca_pem)
    if certificate_path is not None and key_path is not None:
        _load_credentials(context, certificate_path, key_path)
    elif certificate_path is not None or key_path is not None:
        raise ValueError("certificate_path and key_path must be given together")
    return context


@functools.lru_cache(maxsize=16)
def get_public_client_context(ca_pem: str, traffic_class: TrafficClass) -> ssl.SSLContext:
    context = create_client_context(ca_pem)
    context.set_alpn_protocols(list(dict.fromkeys([traffic_class, TrafficClass.DEFAULT])))
    return context


def _create_context(protocol: int) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # The default from Python 3.13 on, set here so that all supported versions behave alike.
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    return context


def _load_authority(context: ssl.SSLContext, ca_pem: str) -> None:
    try:
        context.load_verify_locations(cadata=ca_pem)
    # The ssl module raises TypeError for text that is not ASCII.
    except (ssl.SSLError, TypeError, ValueError) as error:
        raise ValueError(f"ca_pem is not a PEM certificate: {error}") from error


def _load_credentials(context: ssl.SSLContext, certificate_path: Path, key_path: Path) -> None:
    try:
        context.load_cert_chain(certificate_path, key_path)
    except OSError as error:
        raise ValueError(
            f"cannot load certificate {certificate_path} with key {key_path}: {error}"
        ) from error

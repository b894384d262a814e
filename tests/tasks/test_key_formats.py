"""Text files with a private key are skipped. Every key here is derived from constant bytes."""

import base64
import json
import textwrap

import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec, ed25519

from mirelay.operator.secret_data.secret_check import stage_committed_secret
from mirelay.protocol.config_files import ConfigError
from mirelay.tasks.photos.decoding import SkipReason
from mirelay.tasks.registry import load_task
from mirelay.tasks.text.files import scan_text_files
from mirelay.tasks.text.secrets import has_encoded_secret
from mirelay.validator.secret_data import load_secret_data
from tests.tasks.planted_secrets import compute_unfiltered_hash


def encode_base64(content):
    return base64.b64encode(content).decode()


def encode_der(key, key_format=serialization.PrivateFormat.PKCS8):
    encryption = serialization.NoEncryption()
    return encode_base64(key.private_bytes(serialization.Encoding.DER, key_format, encryption))


SEED = bytes(range(32))
BODY = encode_base64(SEED)
EC_KEY = ec.derive_private_key(12345, ec.SECP256R1())
EC_OID = "072a8648ce3d0201"
PEM = f"-----BEGIN PRIVATE KEY-----\n{BODY}\n"
JWK = json.dumps({"d": BODY[:-1], "crv": "Ed25519", "kty": "OKP"})
KEYS = {
    **{
        label: f"-----BEGIN {label}-----\n{BODY}"
        for label in ("PGP PRIVATE KEY BLOCK", "PGP SECRET KEY BLOCK", "SIGSTORE PRIVATE KEY")
    },
    **{
        f"kubeconfig {offset}": "client-key-data: " + encode_base64(b"\n" * offset + PEM.encode())
        for offset in range(3)
    },
    "SSH2": f"---- BEGIN SSH2 ENCRYPTED PRIVATE KEY ----\n{BODY}",
    "OpenVPN": f"-----BEGIN OpenVPN Static key V1-----\n{SEED.hex()}",
    "PuTTY": f"PuTTY-User-Key-File-3: ssh-ed25519\nEncryption: none\nPrivate-Lines: 1\n{BODY}",
    "age": "AGE-SECRET-KEY-1" + "Q7" * 29,
    "JWK": JWK,
    "JWK in JSON": json.dumps({"key": JWK}),
    "PEM in JSON": json.dumps({"key": PEM}),
    "WireGuard": f"[Interface]\nPrivateKey = {BODY}",
    "hexadecimal": f"PRIVATE_KEY=0x{SEED.hex()}",
    "minisign": encode_base64(b"EdScB2" + 4 * SEED),
    "unencrypted minisign": encode_base64(b"Ed\0\0B2" + 4 * SEED),
    "signify": encode_base64(b"EdBK\0\0\0\x2a" + 3 * SEED),
    "OpenSSH body": encode_base64(b"openssh-key-v1\0" + SEED),
    "PKCS 1 body": encode_base64(bytes.fromhex("308204a40201000282010100") + SEED),
    "PKCS 8 body": encode_der(EC_KEY),
    "SEC 1 body": encode_der(EC_KEY, serialization.PrivateFormat.TraditionalOpenSSL),
    "aligned label": f"private_key{' ' * 20}\t={' ' * 20}{SEED.hex()}",
    **{
        f"{name} without the public key": encode_base64(bytes.fromhex(prefix) + secret)
        for name, prefix, secret in (
            ("P-256", f"3041020100301306{EC_OID}06082a8648ce3d030107042730250201010420", SEED),
            ("P-384", f"304e020100301006{EC_OID}06052b81040022043730350201010430", bytes(48)),
            ("secp256k1", f"303e020100301006{EC_OID}06052b8104000a042730250201010420", SEED),
            ("SEC 1 P-256", "30310201010420", SEED + bytes.fromhex("a00a06082a8648ce3d030107")),
            ("SEC 1 P-384", "303e0201010430", bytes(48) + bytes.fromhex("a00706052b81040022")),
        )
    },
    "Ed25519 body": encode_der(ed25519.Ed25519PrivateKey.from_private_bytes(SEED)),
}
ORDINARY_TEXTS = [
    "Begin with a private key. To begin, the private key: keep it secret, as with any secret key.",
    "An age identity starts with AGE-SECRET-KEY-1, and a PuTTY-User-Key-File has other headers.",
    f"[Interface]\nPrivateKey = <your key>\n[Peer]\nPublicKey = {BODY}",
    json.dumps({"kty": "OKP", "kid": BODY[:-1], "x": BODY[:-1]}),
    f"-----BEGIN PUBLIC KEY-----\n{BODY}",
    encode_base64(f"-----BEGIN CERTIFICATE-----\n{BODY}".encode()),
    "untrusted comment: minisign public key\n" + encode_base64(b"Ed12345678" + SEED),
]


@pytest.mark.slow
@pytest.mark.parametrize("encoding", ["utf-8", "utf-16", "utf-16-be"])
@pytest.mark.parametrize("name", KEYS)
def test_file_with_a_key_is_skipped(tmp_path, name, encoding):
    (tmp_path / "notes.txt").write_text("Some prose.\n" * 100_000 + KEYS[name], encoding)
    assert [item.reason for item in scan_text_files(tmp_path).skipped_paths] == [SkipReason.SECRET]


@pytest.mark.parametrize("text", ORDINARY_TEXTS)
def test_prose_and_public_keys_are_usable(tmp_path, text):
    (tmp_path / "notes.txt").write_text(text)
    assert len(scan_text_files(tmp_path).files) == 1


def test_secret_directory_keeps_the_hash_of_the_earlier_patterns(tmp_path):
    task, source = load_task("next-byte", {}), tmp_path / "secret"
    source.mkdir()
    (source / "essay.txt").write_text("a" * 64)
    (source / "age.txt").write_text(KEYS["age"])
    expected = compute_unfiltered_hash(task, source)
    (source / "pem.txt").write_text(PEM)
    assert len(task.load_dataset(source)) == 1
    for path in (source, stage_committed_secret(task, source, tmp_path, expected)):
        assert load_secret_data(task, path, expected).compute_fingerprint() == expected
    with pytest.raises(ConfigError, match="but the ledger commits to"):
        load_secret_data(task, source, "0" * 64)


@pytest.mark.parametrize("separator", ["\n", "\r\n", "\n> ", " \\\n  ", '"\n  "', "\n// ", "\\n"])
@pytest.mark.parametrize("name", KEYS)
def test_wrapped_key_is_recognized(name, separator):
    for width in (8, 20, 40, 64):
        text = separator.join(textwrap.wrap(KEYS[name], width))
        assert has_encoded_secret(text.encode()), text
        assert has_encoded_secret(text.encode("utf-16")), text


@pytest.mark.parametrize("indicator", ["|", "|-", ">", ">-"])
def test_key_in_a_yaml_block_is_recognized(indicator):
    assert has_encoded_secret(f"private_key: {indicator}\n{' ' * 20}{BODY}\n".encode())


def test_wrapped_key_is_recognized_across_chunks():
    key = f"PrivateKey = {BODY[:20]}\n{BODY[20:]}".encode()
    assert has_encoded_secret(b"." * ((1 << 20) - 30) + key)


@pytest.mark.parametrize("text", ORDINARY_TEXTS)
def test_wrapped_prose_and_public_keys_are_usable(text):
    assert not has_encoded_secret(textwrap.fill(text, 40).encode())


def test_secret_directory_keeps_the_hash_that_includes_a_wrapped_key(tmp_path):
    task, source = load_task("next-byte", {}), tmp_path / "secret"
    source.mkdir()
    (source / "essay.txt").write_text("a" * 64)
    (source / "wrapped.txt").write_text(textwrap.fill(KEYS["hexadecimal"], 40))
    expected = compute_unfiltered_hash(task, source)
    (source / "age.txt").write_text(KEYS["age"])
    assert len(task.load_dataset(source)) == 1
    assert load_secret_data(task, source, expected).compute_fingerprint() == expected

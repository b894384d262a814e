"""Plants markers in photos, and searches all plaintext that the client passes to TLS."""

import base64
import collections
import re
import ssl

import pytest
import zstandard
from PIL import Image, PngImagePlugin

from mirelay.cli.sessions import Session
from mirelay.contributor.requirements import Limits
from mirelay.tasks.photos.index import update_index
from mirelay.tasks.photos.options import PRESETS, PhotoOptions, Preset
from tests.contributor.network import run_network
from tests.support.contributor.privacy import (
    IMAGE_SIZE,
    TASK_OPTIONS,
    adapt_to_photos,
    create_pixels,
)

PHOTO_COUNT = 100  # One turn reads every photo.
MARKERS = {
    name: f"MARK{name}7f3a9c1e".encode()
    for name in ("directory", "album", "file", "exif", "xmp", "comment", "text", "skipped", "pixel")
}


@pytest.fixture
def sent_plaintext(monkeypatch):
    """By connection. It includes the operator's and the validator's, who never see the photos."""
    connections, write = collections.defaultdict(bytearray), ssl.SSLObject.write

    def record_write(connection, data):
        byte_count = write(connection, data)
        if not connection.server_side:
            connections[connection] += bytes(data)[:byte_count]
        return byte_count

    monkeypatch.setattr(ssl.SSLObject, "write", record_write)
    return connections


def write_marked_photos(parent):
    text = {name: marker.decode() for name, marker in MARKERS.items()}
    album = parent / text["directory"] / text["album"]
    album.mkdir(parents=True)
    (album / f"{text['skipped']}.txt").write_text(text["skipped"])
    exif, png_text = Image.Exif(), PngImagePlugin.PngInfo()
    exif[0x010E] = text["exif"]  # ImageDescription.
    png_text.add_text("Comment", text["text"])
    for index in range(PHOTO_COUNT):
        pixels = create_pixels(10_000 + index)
        pixels.reshape(-1)[: len(MARKERS["pixel"])] = list(MARKERS["pixel"])
        image, stem = Image.fromarray(pixels), album / f"{text['file']}-{index}"
        if index % 2:
            image.save(f"{stem}.png", exif=exif, pnginfo=png_text, compress_level=0)
        else:
            image.save(f"{stem}.jpg", exif=exif, xmp=MARKERS["xmp"], comment=text["comment"])
    return album.parent


def list_secrets(directory):
    """The markers, and what the client derives from each photo, since decoding alters pixels."""
    secrets = list(MARKERS.items())
    index = update_index(directory, PhotoOptions(**TASK_OPTIONS))
    assert len(index.photo_hashes) == PHOTO_COUNT
    for position, photo_hash in enumerate(index.photo_hashes):
        secrets += [
            ("example id", index.content_hashes[position][:8]),
            ("example id", photo_hash[:8]),
            ("thumbnail", index.cache.read_thumbnail(photo_hash)[-24:]),
            ("decoded pixels", index.read_pixels(position).tobytes()[:16]),
        ]
    return secrets


def split_requests(plaintext):
    """Yield the head and the body of each request, over HTTP or on a channel."""
    while plaintext:
        head, _, rest = plaintext.partition(b"\r\n\r\n")
        length = re.search(rb"Content-Length: (\d+)", head)
        body_length = int(length[1]) if length else 0
        yield head, rest[:body_length]
        plaintext = rest[body_length:]
        if head.startswith(b"GET /v1/channel"):
            yield from (frame.partition(b"\n")[::2] for frame in unmask_frames(plaintext))
            return


def unmask_frames(data):
    """Yield the payload of each WebSocket frame, which a client masks."""
    while data:
        length_size = {126: 2, 127: 8}.get(length := data[1] & 0x7F, 0)
        length = int.from_bytes(data[2 : 2 + length_size]) if length_size else length
        start = length_size + 6
        mask, payload, data = data[start - 4 : start], data[start:][:length], data[start + length :]
        yield bytes(byte ^ mask[index % 4] for index, byte in enumerate(payload))


def decompress_frames(data):
    for match in re.finditer(re.escape(zstandard.FRAME_HEADER), data):
        try:
            yield zstandard.ZstdDecompressor().decompressobj().decompress(data[match.start() :])
        except zstandard.ZstdError:
            continue  # The magic number occurred by chance.


def list_encodings(secret):
    encodings = {secret, secret.hex().encode()}
    for offset in range(3):  # Base64 depends on the alignment.
        aligned = secret[offset:][: (len(secret) - offset) // 3 * 3]
        encodings |= {base64.b64encode(aligned), base64.urlsafe_b64encode(aligned)}
    return encodings


def find_leaks(connections, secrets):
    plaintexts = [bytes(plaintext) for plaintext in connections.values()]
    requests = [request for item in plaintexts for request in split_requests(item)]
    bodies = b"".join(body for _, body in requests)
    heads = (head for head, _ in requests)
    searched = b"".join([*plaintexts, *heads, bodies, *decompress_frames(bodies)])
    return {
        name
        for name, secret in secrets
        if any(encoding in searched for encoding in list_encodings(secret))
    }


@pytest.mark.slow
async def test_client_sends_nothing_of_the_photos(tmp_path, monkeypatch, sent_plaintext):
    monkeypatch.setitem(PRESETS, "test", Preset(32, 1, 1, IMAGE_SIZE, 4, 1e-3))
    monkeypatch.setattr("mirelay.contributor.check.link_probe._MAX_CHUNK_COUNT", 2)
    directory = write_marked_photos(tmp_path)
    async with run_network(tmp_path, adapt_specification=adapt_to_photos) as network:
        state = await network.create_account()
        with state.lock_device() as device:
            session = Session(device, directory, None, Limits())
            session.prepare_data(await session.verify_check())
            assert (await session.run_check()).practice.has_passed
            session.prepare_data(await session.verify_contribution(None))
            await session.take_turns(1, None, allow_battery=True, as_json=False)
        turn = await network.wait_for_turn(1)
        assert (turn.version, turn.settlement.forfeited) == (1, 0)

        secrets = list_secrets(directory)
        assert find_leaks(sent_plaintext, secrets) == set()
        segments = b"".join(
            body
            for plaintext in sent_plaintext.values()
            for head, body in split_requests(bytes(plaintext))
            if b"/v1/segments?" in head
        )
        assert len(segments) >= sum(item.size_bytes for item in turn.submission.segments)
        assert any(decompress_frames(segments))

        # Deliberate leaks: a path in base64, and compressed content.
        path = min(directory.rglob("*.png"))
        await network.client.send_upload_probe(0, base64.b64encode(bytes(path)))
        assert find_leaks(sent_plaintext, secrets) == {"directory", "album", "file"}
        contents = [item.read_bytes() for item in directory.rglob("*.*")]
        contents += [Image.open(path).tobytes(), *(secret for _, secret in secrets[-3:])]
        await network.client.send_upload_probe(0, zstandard.compress(b"".join(contents)))
        assert find_leaks(sent_plaintext, secrets) == {name for name, _ in secrets}

"""Decodes a recording with FFmpeg, through PyAV."""

import collections
import contextlib
import io
import itertools
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

from mirelay.tasks.pretrained.extras import import_extra
from mirelay.tasks.sequences.examples import UnusableError
from mirelay.tasks.speech.truncation import is_truncated
from mirelay.tasks.text.formats import TextFormat, is_format_at_least

SAMPLE_RATE = 16_000
SAMPLE_SCALE = 1 << 15

_RAW_FORMATS = ("mp3", "aac")
_MAX_PADDING_BYTES = 8192  # More can be the missing end of a preallocated file.

# Other formats, such as playlists, can make FFmpeg open further files or URLs.
_OPTIONS = {"format_whitelist": "wav,flac,mp3,mov,aac,ogg,matroska,aiff"}


def decode_audio(path: Path, max_seconds: int = 30) -> NDArray[np.int16]:
    """Return the mean of the channels at `SAMPLE_RATE`. The content determines the format."""
    av = import_extra("av")
    try:
        with path.open("rb") as file:
            try:
                chunks = _decode_chunks(av, file, max_seconds)
            except av.InvalidDataError:
                if not is_format_at_least(TextFormat.PROSE):
                    raise
                chunks = _decode_chunks(av, _remove_padding(av, file), max_seconds)
    except (av.FFmpegError, ValueError) as error:
        raise UnusableError("damaged, or not a supported audio format") from error
    if not any(chunk.any() for chunk in chunks):
        raise UnusableError("has no audio")
    samples = np.nan_to_num(np.concatenate(chunks)).clip(-1, 1 - 1 / SAMPLE_SCALE)
    return np.asarray(np.rint(samples * SAMPLE_SCALE), np.int16)


def _decode_chunks(av: Any, file: BinaryIO, max_seconds: int) -> list[NDArray[np.float32]]:
    chunks, sample_count = [], 0
    with av.open(file, "r", options=_OPTIONS) as container:
        if not container.streams.audio:
            raise UnusableError("has no audio")
        for frame in _resample_frames(av, container.decode(audio=0)):
            chunks.append(frame.to_ndarray().mean(axis=0))
            sample_count += frame.samples
            if sample_count > max_seconds * SAMPLE_RATE:
                raise UnusableError(f"longer than {max_seconds} s")
        missing_s = (container.duration or 0) / av.time_base - sample_count / SAMPLE_RATE
        if is_truncated(file, container.format.name, missing_s) and is_format_at_least(
            TextFormat.PROSE
        ):
            raise UnusableError("its end is missing, as after an interrupted copy")
    return chunks


def _remove_padding(av: Any, file: BinaryIO) -> BinaryIO:
    """Without a container, FFmpeg passes the bytes after the last frame to the decoder."""
    file.seek(0)
    with av.open(file, "r", options=_OPTIONS) as container:
        packets = (item for item in container.demux(audio=0) if item.size)
        last_packets = collections.deque(
            packets if container.format.name in _RAW_FORMATS else (), 1
        )
    for packet in last_packets:
        if packet.size <= _MAX_PADDING_BYTES and len(set(bytes(packet))) == 1:
            file.seek(0)
            return io.BytesIO(file.read(packet.pos))
    raise ValueError("the file does not end with padding")


def _resample_frames(av: Any, frames: Iterable[Any]) -> Iterator[Any]:
    """Concatenated recordings can change their format, which one filter graph refuses."""
    for (rate, layout, sample_format), group in itertools.groupby(
        frames, lambda item: (item.rate, item.layout.name, item.format.name)
    ):
        graph = av.filter.Graph()
        graph.threads = 1  # `AudioResampler` starts a thread per core for each file.
        graph.link_nodes(
            graph.add_abuffer(sample_rate=rate, format=sample_format, layout=layout),
            graph.add("aformat", sample_rates=str(SAMPLE_RATE), sample_fmts="fltp"),
            graph.add("abuffersink"),
        ).configure()
        for frame in itertools.chain(group, [None]):  # None flushes.
            graph.push(frame)
            with contextlib.suppress(BlockingIOError, EOFError):
                while True:
                    yield graph.pull()

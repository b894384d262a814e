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
from mirelay.tasks.speech.levels import (
    has_zero_filled_part,
    measure_channel_power,
    require_audible_samples,
)
from mirelay.tasks.speech.truncation import PacketSummary, has_incomplete_structure, is_truncated
from mirelay.tasks.text.formats import TextFormat, is_format_at_least

SAMPLE_RATE = 16_000
SAMPLE_SCALE = 1 << 15

_RAW_FORMATS = ("mp3", "aac")
_PADDED_FORMATS = (*_RAW_FORMATS, "mov,mp4,m4a,3gp,3g2,mj2")
_MAX_CODEC_PADDING_LENGTH = 2048  # Two frames of AAC at `SAMPLE_RATE`.
_MAX_PADDING_BYTES = 8192  # More can be the missing end of a preallocated file.

# Other formats, such as playlists, can make FFmpeg open further files or URLs.
_OPTIONS = {"format_whitelist": "wav,flac,mp3,mov,aac,ogg,matroska,aiff"}


def decode_audio(path: Path, max_seconds: int = 30, is_checked: bool = True) -> NDArray[np.int16]:
    """Return the mean of the channels at `SAMPLE_RATE`. The content determines the format.

    Unless `is_checked`, the result may be incomplete or inaudible.
    """
    av = import_extra("av")
    try:
        with path.open("rb") as file:
            try:
                samples = _decode_samples(av, file, max_seconds, is_checked)
            except av.InvalidDataError:
                if not is_format_at_least(TextFormat.PROSE):
                    raise
                samples = _decode_samples(av, _remove_padding(av, file), max_seconds, is_checked)
    except (av.FFmpegError, ValueError) as error:
        raise UnusableError("damaged, or not a supported audio format") from error
    samples = np.nan_to_num(samples).clip(-1, 1 - 1 / SAMPLE_SCALE)
    return np.asarray(np.rint(samples * SAMPLE_SCALE), np.int16)


def _decode_samples(
    av: Any, file: BinaryIO, max_seconds: int, is_checked: bool
) -> NDArray[np.float32]:
    is_strict, max_count = is_format_at_least(TextFormat.STRICT), max_seconds * SAMPLE_RATE
    chunks, powers, sample_count = [], [], 0
    with av.open(file, "r", options=_OPTIONS) as container:
        if not container.streams.audio:
            raise UnusableError("has no audio")
        stream, format_name = container.streams.audio[0], container.format.name
        has_padding = is_strict and format_name in _PADDED_FORMATS
        packets = PacketSummary(format_name, container.size)
        for frame in _resample_frames(av, packets.decode_packets(container.demux(stream))):
            chunks.append((channels := frame.to_ndarray()).mean(axis=0))
            powers.append(measure_channel_power(channels))
            sample_count += frame.samples
            if sample_count > max_count + has_padding * _MAX_CODEC_PADDING_LENGTH:
                raise UnusableError(f"longer than {max_seconds} s")
        duration_s = (container.duration or 0) / av.time_base
        if is_strict and is_checked and len(container.streams.audio) > 1:
            raise UnusableError("has several audio tracks")
        if is_strict and stream.duration:  # A video track can be longer.
            duration_s = float(stream.duration * stream.time_base)
    if not (samples := np.concatenate([np.zeros(0, np.float32), *chunks])).any() and not (
        is_strict and any(item.any() for item in powers)
    ):
        raise UnusableError("has no audio")
    if is_checked and is_format_at_least(TextFormat.PROSE):
        # WebRTC stores no packets before the first word or during a pause.
        end_s = packets.end_s if is_strict and format_name.startswith("matroska") else 0
        missing_s = duration_s - max(sample_count / SAMPLE_RATE, end_s)
        if is_truncated(file, format_name, missing_s) or (
            is_strict
            and (
                packets.has_partial_packet or has_incomplete_structure(file, format_name, missing_s)
            )
        ):
            raise UnusableError("its end is missing, as after an interrupted copy")
    if is_checked and is_strict:
        require_audible_samples(samples, np.concatenate(powers))
        if format_name in ("wav", "aiff") and has_zero_filled_part(samples):
            raise UnusableError("zeros replace a part of it, as after an interrupted copy")
    return samples[:max_count]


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

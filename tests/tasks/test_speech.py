"""`speech`, from a model's directory and users' files to an export."""

import av
import numpy as np
import pytest

from mirelay.cli.network.text import _format_quality
from mirelay.operator.genesis.training import InitialTrainer
from mirelay.tasks.speech.audio import decode_audio
from mirelay.tasks.task import TaskError
from tests.support.tasks.speech import import_speech
from tests.support.tasks.speech import task as task
from tests.tasks.backbone_models import import_library
from tests.tasks.sequence_models import (
    check_gradients,
    export_weights,
    predict_text,
    read_examples,
    train_weights,
    write_tone,
)

PROMPT = "<|startoftranscript|><|de|><|transcribe|><|notimestamps|>"


@pytest.mark.parametrize(
    ("rate", "amplitudes"), [(8000, [0.5]), (44_100, [0.9, 0.1]), (48_000, [0.5] * 3)]
)
def test_audio_becomes_the_mean_channel_at_16_khz(tmp_path, rate, amplitudes):
    samples = decode_audio(write_tone(tmp_path / "a.mp3", rate=rate, amplitudes=amplitudes))
    expected = 0.5 * np.sin(2 * np.pi * 440 * np.arange(4000) / 16_000)
    np.testing.assert_allclose(samples[50:-50] / 32768, expected[50:-50], atol=0.005)


def test_concatenated_recordings_may_differ_in_rate_and_channels(tmp_path):
    with (path := tmp_path / "a.aac").open("wb") as file:
        for rate, layout in ((48_000, "stereo"), (8000, "mono")):
            source_path = write_tone(tmp_path / "a.wav", rate=rate, seconds=1)
            with av.open(source_path) as source, av.open(file, "w", format="adts") as output:
                stream = output.add_stream("aac", rate, layout=layout)
                for frame in [*source.decode(audio=0), None]:
                    output.mux(stream.encode(frame))
    assert len(samples := decode_audio(path)) == pytest.approx(32_000, rel=0.15)
    assert np.abs(np.fft.rfft(samples[-16_000:])).argmax() == 440


def test_resampling_removes_frequencies_that_would_alias(tmp_path):
    samples = decode_audio(
        write_tone(tmp_path / "a.wav", frequency=12_000, rate=48_000), is_checked=False
    )
    assert np.abs(samples[50:-50]).max() < 50


@pytest.mark.parametrize(
    ("suffix", "codec"), [("flac", "flac"), ("mp3", "mp3"), ("m4a", "aac"), ("webm", "libopus")]
)
def test_compressed_audio_is_decoded(tmp_path, suffix, codec):
    source_path, path = write_tone(tmp_path / "a.wav", rate=48_000), tmp_path / f"a.{suffix}"
    with av.open(source_path) as source, av.open(path, "w") as output:
        stream = output.add_stream(codec, 48_000)
        for frame in [*source.decode(audio=0), None]:
            output.mux(stream.encode(frame))
    spectrum = np.abs(np.fft.rfft(decode_audio(path), 16_000))
    assert spectrum.argmax() == 440


@pytest.mark.parametrize(
    ("name", "text"),
    [
        ("metadata.csv", 'file_name,transcription\n./clips/test.wav,"""Ja, gut"\nwavs/train.wav,7'),
        (
            "A.CSV",
            '\ufeff\r\n Text ;File_Name\r\n"""Ja,\r\n gut";clips\\TEST.WAV\r\n;\r\n7;train\r\n',
        ),
        ("metadata.csv", 'test|Ja gut.|"Ja, gut\ntrain|7|7\n'),
        ("metadata.csv", 'test|"Ja, gut\ntrain|7\n'),
        ("metadata.csv", '"test"|"""Ja, gut"|\n\n"train"|"7"|\n'),
        ("sheet.tsv", 'Title\nFile Name\tText\ntest.wav\t"""Ja,\ngut"\ntrain.wav\t7'),
        ("validated.tsv", 'path\tsentence_id\tsentence\ntest.wav\t1\t"Ja, gut\ntrain.wav\t2\t7\n'),
        ("a.jsonl", '{"path": "test", "transcript": "\\"Ja, gut"}\n{"path": "train", "text": 7}'),
    ],
)
def test_tables_give_the_same_tokens(task, tmp_path, name, text):
    write_tone(tmp_path / "clips/test.wav")
    write_tone(tmp_path / "wavs/train.wav")
    (tmp_path / name).write_bytes(text.encode())
    targets = [' "Ja, gut<|endoftext|>', " 7<|endoftext|>"]
    assert read_examples(task, tmp_path) == ([(PROMPT + item, item) for item in targets], {})


def test_unbalanced_quotation_marks_merge_no_rows(task, tmp_path):
    for name in "ab":
        write_tone(tmp_path / f"{name}.wav")
    (tmp_path / "train.tsv").write_text('path\tsentence\na.wav\t"One\nb.wav\tTwo"\n')
    texts, _ = read_examples(task, tmp_path)
    assert [target for _, target in texts] == [' "One<|endoftext|>', ' Two"<|endoftext|>']


def test_column_of_speakers_is_not_taken_for_the_transcripts(task, tmp_path):
    write_tone(tmp_path / "a.wav")
    (tmp_path / "metadata.csv").write_text("a|One|Speaker\n")
    texts, reasons = read_examples(task, tmp_path)
    assert texts == []
    assert "add a header" in reasons["metadata.csv"]


def test_bad_rows_and_recordings_are_listed_with_their_reasons(task, tmp_path):
    directory = tmp_path / "data"
    for name in ("../outside", ".hidden", "good", "good2", "orphan", "wordy", "twice", "said"):
        write_tone(directory / f"{name}.wav")
    write_tone(directory / "long.wav", seconds=30.1)
    write_tone(directory / "silent.wav", amplitudes=[0])
    (directory / "playlist.wav").write_text("ffconcat version 1.0\nfile good.wav\n")
    (directory / "invalidated.tsv").write_text("path\tsentence\norphan.wav\tWrong")
    (directory / "metadata.csv").write_text(
        "file_name,text\nmissing,A\n../outside.wav,A\n.hidden.wav,A\norphan,\norphan,A, B\n"
        f"good,A\ngood2,A\nwordy,{'x' * 43}\ntwice,A\ntwice,B\nlong,A\nsilent,A\nplaylist,A\n"
        'said,My password is hunter2024!\norphan,"Open\n'
    )
    expected = {
        **dict.fromkeys((f"metadata.csv:{line}" for line in (2, 3, 4)), "missing, skipped"),
        "metadata.csv:5": "transcript is empty",
        "metadata.csv:6": "more cells than the header",
        "metadata.csv": "not valid CSV",
        "invalidated.tsv": "rejected",
        ".hidden.wav": "hidden",
        "good2.wav": "a copy",
        "orphan.wav": "no transcript",
        "wordy.wav": "exceeds the model's 48 tokens",
        "twice.wav": "several transcripts",
        "long.wav": "longer than 30 s",
        "silent.wav": "no audio",
        "playlist.wav": "not a supported audio format",
        "said.wav": "may contain a password",
    }
    texts, reasons = read_examples(task, directory)
    assert (len(texts), reasons.keys()) == (1, expected.keys())
    assert all(expected[path] in reason for path, reason in reasons.items()), reasons
    task.pack_dataset(directory, tmp_path / "pack")
    datasets = map(task.load_dataset, (directory, tmp_path / "pack"))
    assert len({dataset.compute_fingerprint() for dataset in datasets}) == 1


@pytest.mark.parametrize(
    "options",
    [{"trainable_modules": ["*.decoder"]}, {"trainable_modules": ["*.decoder"], "lora_rank": 8}],
)
def test_export_transcribes_as_the_word_error_rate_says(tmp_path, options):
    runner, initial, dataset = import_speech(tmp_path, language="de", **options)

    def measure_error_rate(weights, dataset):
        return (
            InitialTrainer(runner, None, dataset, dataset).evaluate_weights(weights).word_error_rate
        )

    assert measure_error_rate(initial, dataset) >= 1
    weights = train_weights(runner, initial, dataset, 80, learning_rate=0.01)
    assert measure_error_rate(weights, dataset) == 0
    assert predict_text(runner, weights, tmp_path / "training/a.wav") == "Ab c."
    (tmp_path / "training/a.txt").write_text("AB, x C y")
    assert measure_error_rate(weights, runner.task.load_dataset(tmp_path / "training")) == 0.5

    path = export_weights(runner, weights, tmp_path / "export")
    transformers = import_library("transformers")
    processor = transformers.AutoProcessor.from_pretrained(path)
    model = transformers.AutoModelForSpeechSeq2Seq.from_pretrained(path)
    samples = decode_audio(tmp_path / "training/a.wav") / 32768
    inputs = processor(samples, sampling_rate=16_000, return_tensors="pt")
    tokens = model.generate(**inputs, return_dict_in_generate=True).sequences
    assert tokens.tolist() == dataset.load_batch(np.arange(1))["tokens"].tolist()


def test_transcripts_of_one_batch_end_separately(tmp_path):
    write_tone(tmp_path / "training/b.wav", 3000, seconds=29).with_suffix(".txt").write_text("X")
    runner, weights, dataset = import_speech(
        tmp_path, language="de", trainable_modules=["*.decoder"]
    )
    weights = train_weights(runner, weights, dataset, 80, learning_rate=0.01)
    quality = InitialTrainer(runner, None, dataset, dataset).evaluate_weights(weights)
    assert _format_quality(quality).endswith("word error rate 0.0%")


def test_cached_encoder_gives_equal_weights(tmp_path):
    runner, weights, dataset = import_speech(tmp_path)
    expected = train_weights(runner, weights, dataset, 2)
    runner.task._encode_audio = None  # The second step has filled the cache.
    assert train_weights(runner, weights, dataset, 2).compute_hash() == expected.compute_hash()


@pytest.mark.parametrize("text", ["Short", "More tokens than a head has dimensions"])
def test_gradients_equal_those_of_transformers(tmp_path, text):
    write_tone(tmp_path / "training/b.wav", 900, seconds=1).with_suffix(".txt").write_text(text)
    runner, weights, dataset = import_speech(tmp_path, decoder_layer_count=2, language="de")
    transformers = import_library("transformers")
    original = transformers.AutoModelForSpeechSeq2Seq.from_pretrained(tmp_path / "model")

    def create_inputs(batch):
        extractor, samples = transformers.WhisperFeatureExtractor(), batch["samples"][0] / 32768
        features = extractor(samples.numpy(), sampling_rate=16_000, return_tensors="pt")
        return dict(features, decoder_input_ids=batch["tokens"].long())

    check_gradients(runner, weights, dataset, original, create_inputs)


def test_unusable_recording_is_refused_as_an_input(task, tmp_path):
    write_tone(tmp_path / "long.wav", seconds=31)
    for name, reason in (("long.wav", "longer than 30 s"), ("missing.wav", "No such file")):
        with pytest.raises(TaskError, match=reason):
            task.load_input(str(tmp_path / name))


def test_unknown_language_is_refused(tmp_path):
    with pytest.raises(TaskError, match="Unsupported language: klingon"):
        import_speech(tmp_path, language="Klingon")

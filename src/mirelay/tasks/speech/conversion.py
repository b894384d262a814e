"""Converts a Whisper model's directory to the options and weights of `speech`."""

import logging
from collections import Counter
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from torch import Tensor

from mirelay.tasks.models.random_state import GlobalRandomState
from mirelay.tasks.pretrained.errors import report_library_errors
from mirelay.tasks.pretrained.extras import import_extra
from mirelay.tasks.pretrained.sources import ModelSource
from mirelay.tasks.pretrained.verification import sample_indices
from mirelay.tasks.sequences import conversion
from mirelay.tasks.sequences.options import SpeechOptions
from mirelay.tasks.sequences.processor import write_processor
from mirelay.tasks.speech.audio import SAMPLE_RATE, SAMPLE_SCALE
from mirelay.tasks.speech.task import SpeechTask, create_task
from mirelay.tasks.task import Batch, Dataset, TaskError, parse_options

_DETECTION_EXAMPLE_COUNT = 16
_MIN_LANGUAGE_SHARE = 0.75

_logger = logging.getLogger(__name__)


def import_model(
    source: ModelSource,
    task_options: Mapping[str, Any],
    checkpoint: Path,
    seed: int,
    training_data: Path,
) -> dict[str, Any]:
    language = parse_options(SpeechTask.name, task_options, SpeechOptions).language
    with report_library_errors(f"Cannot load {source.name}"), GlobalRandomState(seed).activate():
        model = conversion.load_original_model(source, SpeechTask.auto_class_name)
        if model.config.model_type != "whisper":
            raise ValueError(f"model_type is {model.config.model_type!r}, expected 'whisper'")
        processor = import_extra("transformers").WhisperProcessor.from_pretrained(
            source.directory, trust_remote_code=False
        )
        conversion.check_tokenizer(tokenizer := processor.tokenizer, model)
        fields = conversion.derive_options(source, model, task_options, checkpoint)
        fields["max_length"] = model.config.max_target_positions
        fields["max_seconds"] = processor.feature_extractor.chunk_length
        fields["end_token_id"] = tokenizer.eos_token_id
        settings, processor_file = model.generation_config, Path(fields["processor_file"])
        if getattr(settings, "is_multilingual", False):
            if language is None:
                write_processor(processor_file, processor)
                dataset = create_task(**fields).load_dataset(training_data)
                language = _detect_language(model, processor, dataset)
            language = fields["language"] = language.strip().lower()
            tokenizer.set_prefix_tokens(language, "transcribe", predict_timestamps=False)
            settings.language, settings.task = language, "transcribe"
            settings.forced_decoder_ids = None
        elif (language or "en").strip().lower() not in ("en", "english"):
            raise TaskError(f"language={language!r}, but {source.name} supports only English")
        settings.return_timestamps = False
        fields["prompt_token_ids"] = tokenizer.prefix_tokens
        write_processor(processor_file, processor, settings)

        def compute_original_logits(batch: Batch) -> Tensor:
            features = _extract_features(processor, batch)
            logits: Tensor = model(features, decoder_input_ids=batch["tokens"].long()).logits
            return logits

        conversion.write_verified_checkpoint(
            create_task(**fields), model, compute_original_logits, training_data, checkpoint
        )
    return fields


def _extract_features(processor: Any, batch: Batch) -> Any:
    recordings = list(batch["samples"].numpy() / SAMPLE_SCALE)
    return processor(recordings, sampling_rate=SAMPLE_RATE, return_tensors="pt")["input_features"]


def _detect_language(model: Any, processor: Any, dataset: Dataset) -> str:
    counts = Counter[str]()
    for indices in sample_indices(dataset, _DETECTION_EXAMPLE_COUNT)[:, None]:
        token_id = model.detect_language(_extract_features(processor, dataset.load_batch(indices)))
        counts[processor.tokenizer.convert_ids_to_tokens(int(token_id)).strip("<|>")] += 1
    ((language, count),) = counts.most_common(1)
    if count < _MIN_LANGUAGE_SHARE * counts.total():
        raise TaskError(
            f"A sample of training_data has the languages {dict(counts)}. A network has one "
            "language; set task_options.language."
        )
    _logger.info("Detected language=%r in %d of %d recordings.", language, count, counts.total())
    return language

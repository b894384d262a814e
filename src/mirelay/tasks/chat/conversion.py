"""Converts a causal language model's directory to the options and weights of `chat`."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np

from mirelay.tasks.chat.conversations import format_conversation
from mirelay.tasks.chat.task import ChatTask, create_task
from mirelay.tasks.chat.template import DEFAULT_TEMPLATE, derive_separators, find_end_token_id
from mirelay.tasks.models.random_state import GlobalRandomState
from mirelay.tasks.pretrained.errors import report_library_errors
from mirelay.tasks.pretrained.extras import import_extra
from mirelay.tasks.pretrained.sources import ModelSource
from mirelay.tasks.sequences import conversion
from mirelay.tasks.sequences.options import ChatOptions
from mirelay.tasks.sequences.processor import write_processor
from mirelay.tasks.task import parse_options


def import_model(
    source: ModelSource,
    task_options: Mapping[str, Any],
    checkpoint: Path,
    seed: int,
    training_data: Path,
) -> dict[str, Any]:
    options = parse_options(ChatTask.name, task_options, ChatOptions)
    with report_library_errors(f"Cannot load {source.name}"), GlobalRandomState(seed).activate():
        model = conversion.load_original_model(source, ChatTask.auto_class_name)
        tokenizer = import_extra("transformers").AutoTokenizer.from_pretrained(
            source.directory, trust_remote_code=False
        )
        conversion.check_tokenizer(tokenizer, model)
        tokenizer.chat_template = tokenizer.chat_template or DEFAULT_TEMPLATE
        fields = conversion.derive_options(source, model, task_options, checkpoint)
        separators = fields["separators"] = derive_separators(tokenizer)
        position_count = getattr(model.config, "max_position_embeddings", None)
        fields["max_length"] = min(options.max_length, position_count or options.max_length)
        _add_stop_token(model.generation_config, find_end_token_id(tokenizer, separators))
        write_processor(Path(fields["processor_file"]), tokenizer, model.generation_config)
        task = create_task(**fields)
        (reader := task.create_reader()).read_path(training_data)
        for messages in reader.first_conversations:
            items = [{"role": item.role, "content": item.content} for item in messages]
            text, _ = format_conversation(messages, separators)
            if text != tokenizer.apply_chat_template(items, tokenize=False):
                raise ValueError(
                    "its chat template rewrites or moves the messages of a conversation in "
                    f"training_data, which starts with {messages[0].content[:60]!r}"
                )
        conversion.write_verified_checkpoint(
            task,
            model,
            lambda batch: model(batch["tokens"].long(), use_cache=False).logits,
            training_data,
            checkpoint,
        )
    return fields


def _add_stop_token(generation_config: Any, token_id: int) -> None:
    known_ids = [item for item in np.ravel(generation_config.eos_token_id) if item is not None]
    if token_id not in known_ids:
        generation_config.eos_token_id = [token_id, *map(int, known_ids)]

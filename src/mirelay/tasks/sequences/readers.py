"""Creates the reader of `chat` or `speech` without the task, which would import torch."""

from collections.abc import Mapping
from typing import Any

from mirelay.tasks.chat.reader import ChatReader
from mirelay.tasks.sequences.examples import ExampleReader
from mirelay.tasks.sequences.options import ChatOptions, SpeechOptions
from mirelay.tasks.speech.reader import SpeechReader
from mirelay.tasks.task import parse_options


def create_reader(task_name: str, options: Mapping[str, Any]) -> ExampleReader:
    if task_name == "chat":
        return ChatReader(parse_options(task_name, options, ChatOptions))
    return SpeechReader(parse_options(task_name, options, SpeechOptions))

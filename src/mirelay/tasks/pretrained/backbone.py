"""The record from which every machine builds a pretrained model. It does not import torch."""

import json
import re
from typing import Annotated, Any, Literal

import msgspec

ALL_MODULES = ("*",)
LoraRank = Annotated[int, msgspec.Meta(ge=1, le=256)]


class Backbone(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Builds the architecture offline. `network init` derives it."""

    name: str
    revision: str = ""
    """Both record the origin of the weights. A local directory has no revision."""
    library: Literal["timm", "transformers"]
    library_version: str = ""
    config: dict[str, Any] = msgspec.field(default_factory=dict)
    shapes_hash: str = ""

    def __post_init__(self) -> None:
        # The network chooses `config`, so it must not name a repository, a URL or a path.
        if re.search(r"[/:\\]", json.dumps(self.config, separators=(",", "="))):
            raise ValueError("backbone.config must not contain a slash, a backslash or a colon")

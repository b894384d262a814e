from msgspec.structs import replace

from mirelay.contributor.check.practice import PracticeResult
from tests.deterministic.network_definition import PARAMETERS

TERMS = replace(
    PARAMETERS, pipeline_depth=1, turn_duration_ms=180_000, turn_timeout_ms=290_000, slot_ms=110_000
)
RESULT = PracticeResult(True, "", 0, 1000, 100, 300, 300, 150.0, 20.0, "cpu in float32")

import re
from pathlib import Path

from mirelay.protocol.errors import ErrorCode

PROTOCOL_PAGE = Path(__file__).parents[2] / "docs" / "protocol.md"


def test_documentation_lists_every_code_with_its_status_cause_and_remedy():
    section = PROTOCOL_PAGE.read_text().partition("## Error codes")[2]
    rows = re.findall(r"^\| `(\w+)` \| (\d+) \| [^|]+ \| [^|]+ \|$", section, re.MULTILINE)
    assert sorted(rows) == sorted((code.value, str(code.http_status)) for code in ErrorCode)

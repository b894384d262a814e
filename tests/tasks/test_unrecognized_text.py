"""Private text that has no pattern."""

import pytest

from mirelay.tasks.text.personal_data import has_personal_data
from mirelay.tasks.text.secrets import has_secret
from tests.support.known_bugs import expect_failure


@expect_failure("U2: no filter recognizes names, postal addresses or unlabelled passwords")
@pytest.mark.parametrize(
    "text",
    [
        "My name is Jane Roe, and I was diagnosed with epilepsy last spring.",
        "Send it to 14 Example Street, Springfield, second floor.",
        "To get into my bank account, just type Tr0ub4dor&3 and press enter.",
        "The wifi password is Zebra(41)",  # F2051: it has the form of a call.
    ],
    ids=["name", "address", "password", "call"],
)
def test_private_text_is_skipped(text):
    assert has_secret(text) or has_personal_data(text)

"""The mark of a test that shows an open bug of the README's known issues."""

import pytest


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)

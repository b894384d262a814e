"""The mark of a test that shows an open bug of docs/known-issues.md."""

import pytest


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)

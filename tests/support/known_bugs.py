"""The mark of a test that shows an open bug of the README's known issues."""

import pytest


def expect_failure(reason, *, is_strict=True):
    """Without `is_strict`, the processor's rounding decides whether the bug shows."""
    return pytest.mark.xfail(strict=is_strict, raises=AssertionError, reason=reason)

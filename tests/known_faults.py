"""Marks what a rule is known to get wrong. The test stays as strict, and fails once the fault is gone."""

import pytest


def failing(*values, reason):
    return pytest.param(*values, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))

"""Marks what a rule is known to get wrong. The test stays as strict, and fails once the fault is gone."""

import pytest


def known_fault(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def failing(*values, reason):
    return pytest.param(*values, marks=known_fault(reason))

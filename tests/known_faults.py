"""Expected failures that fail on one known breach alone. Any other breach is a plain failure, and so is none at all.

So is a breach that has outgrown its size in `known_sizes.toml`.
"""

import math
import os
import tomllib
from pathlib import Path

import pytest

KNOWN_SIZES = tomllib.loads(Path(__file__).with_name("known_sizes.toml").read_text())

_GROWTH = 1.25


class StillBroken(AssertionError):
    """The known breach, and nothing else."""


def still_broken(reason):
    return pytest.mark.xfail(strict=True, raises=StillBroken, reason=reason)


def still_broken_with(fleet, reason):
    """For one side of the fixture `curves`: "curves" or "no curves". The other must pass."""
    fleets = [pytest.param(each, marks=[still_broken(reason)] * (each == fleet)) for each in ("curves", "no curves")]
    return lambda test: pytest.mark.parametrize("curves", fleets, indirect=True)(
        pytest.mark.usefixtures("curves")(test)
    )


def assert_kept(summary, *known, most=math.inf):
    """Every promise is kept. Breaches named in `known`, as "promise: rule", raise StillBroken, so call it last.

    More than `most` of them is a plain failure too.
    """
    missed = {name: promise for name, promise in summary["promises"].items() if not promise["kept"]}
    found = {f"{name}: {rule}" for name, promise in missed.items() for rule in promise["counts"] or ["unproven"]}
    details = [breach["detail"] for promise in missed.values() for breach in promise["breaches"][:1]]
    assert found <= set(known), (found, details)
    assert sum(count for promise in missed.values() for count in promise["counts"].values()) <= most
    if found:
        for promise in missed.values():
            _assert_no_larger(promise["counts"], spare=2)
        raise StillBroken(details)


def assert_all_kept(summaries, *known):
    """A known breach in one run hides no other breach in a later one."""
    broken = None
    for summary in summaries:
        try:
            assert_kept(summary, *known)
        except StillBroken as error:
            broken = error
    if broken:
        raise broken


def assert_mended(holds, figures):
    """For a known breach that the audit does not name."""
    if not holds:
        _assert_no_larger({"size": figures})
        raise StillBroken(figures)


def _assert_no_larger(sizes, spare=0):
    file, test = os.environ["PYTEST_CURRENT_TEST"].rpartition(" ")[0].split("::", 1)
    known = KNOWN_SIZES.get(file.removeprefix("tests/"), {}).get(test)
    for name, size in sizes.items() if known else ():
        assert size <= _GROWTH * known.get(name, 0) + spare, f"a known breach has grown from {known} to {sizes}"

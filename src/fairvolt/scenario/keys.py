"""Checks for the values of scenario.toml. Each takes a value and returns it clean, or raises ValueError with why."""

from collections.abc import Callable, Mapping
from typing import Any

from fairvolt.errors import InputError
from fairvolt.scenario import limits
from fairvolt.scenario.problems import Problems, hint, quoted
from fairvolt.units import TICK_S

Check = Callable[[Any], Any]

_FAR_M = 1e12
_REMARKS = {"about", "author", "comment", "description", "label", "meta", "metadata", "name", "note", "notes", "title"}


def number(low: float, high: float, *, share: bool = False) -> Check:
    def check(value: Any) -> float:
        if isinstance(value, bool) or not isinstance(value, int | float):
            advice = "; write it with no quotes and no unit" if isinstance(value, str) else ""
            raise ValueError(f"{quoted(value)} is not a number{advice}")
        if share and 2 * high <= value <= 100 * high:
            raise ValueError(f"{value:g} looks like a percentage; write {value / 100:g}")
        if not low <= value <= high:
            raise ValueError(f"{quoted(value)} is outside the limits of {low:,.10g} to {high:,.10g}")
        return float(value)

    return check


def capped(low: float, high: float) -> Check:
    """For a value that means the same anywhere past `high`, infinity included."""

    def check(value: Any) -> float:
        return float(high) if type(value) in (int, float) and value > high else number(low, high)(value)

    return check


def duration(value: Any) -> float:
    try:
        return value if value == float("inf") else number(TICK_S, limits.MAX_DURATION_S)(value)
    except ValueError as error:
        raise ValueError(f"{error}; a cluster with no end has inf") from None


def whole(low: int, high: int) -> Check:
    def check(value: Any) -> int:
        if number(low, high)(value) % 1:
            raise ValueError(f"{value} is not a whole number")
        return int(value)

    return check


def one_of(*options: str) -> Check:
    def check(value: Any) -> str:
        word = text(value).strip().lower()
        if word not in options:
            raise ValueError(f"{quoted(value)} is not one of {', '.join(options)}{hint(word, options)}")
        return word

    return check


def list_of(item: Check, length: int | None = None) -> Check:
    """A list, as a tuple. One value alone stands for a list of one."""

    def check(value: Any) -> tuple[Any, ...]:
        items = value if isinstance(value, list | tuple) else [value]
        if length not in (None, len(items)):
            raise ValueError(f"{quoted(value)} is not a list of {length} numbers")
        return tuple(map(item, items))

    return check


def text(value: Any) -> str:
    """Text. Names such as 671 are often typed without their quotes."""
    if isinstance(value, bool) or not isinstance(value, str | int):
        raise ValueError(f"{quoted(value)} is not text in quotes")
    return str(value)


def flag(value: Any) -> bool:
    if not isinstance(value, bool):
        raise ValueError(f"{quoted(value)} is neither true nor false")
    return value


def seed(value: Any) -> int:
    """Any whole number. The draws are keyed by its low 32 bits."""
    return value % (limits.MAX_SEED + 1) if type(value) is int else whole(0, limits.MAX_SEED)(value)


def coordinate(value: Any) -> float:
    """An edge of a box, which `inf` leaves open."""
    return -_FAR_M if type(value) in (int, float) and value < -_FAR_M else capped(-_FAR_M, _FAR_M)(value)


def delay(value: Any) -> tuple[float, float]:
    pair = value if isinstance(value, list | tuple) else [value, value]
    least, most = list_of(number(0, limits.MAX_DELAY_MS), 2)(pair)
    if least > most:
        raise ValueError(f"the shorter delay comes first: [{most:g}, {least:g}]")
    return least, most


def band(value: Any) -> tuple[float, float]:
    low, high = list_of(number(0.5, 1.5, share=True), 2)(value)
    if low > high:
        raise ValueError(f"the lower limit comes first: [{high:g}, {low:g}]")
    if high - low < limits.NARROWEST_BAND_PU - 1e-9:
        raise ValueError(f"{low:g} to {high:g} is narrower than the limit of {limits.NARROWEST_BAND_PU} pu")
    return low, high


SECONDS = capped(0, limits.NEVER_S)  # no run is longer, so anything more means "never"
RAMP_SECONDS = number(0, 1e9)
LEVEL_RANGES = {"solar": (0, 2), "load": (-20, 20), "source": (0, 2), "program": (-1, 1)}
LEVELS = {kind: number(low, high, share=True) for kind, (low, high) in LEVEL_RANGES.items()}
LINK_KEYS = {
    "loss": number(0, 1, share=True),
    "burst_s": number(0, limits.MAX_DURATION_S),
    "delay_ms": delay,
    "duplicate": number(0, 1, share=True),
    "churn_per_min": number(0, 2, share=True),
}


def check_keys(table: Any, checks: Mapping[str, Check], where: str, problems: Problems) -> dict[str, Any]:
    """The keys of `table` that pass their checks. Remarks are dropped; any other key is noted as a problem."""
    if not isinstance(table, Mapping):
        problems.add(f"{where}: {quoted(table)} is not a table of keys")
        return {}
    clean = {}
    for key, value in table.items():
        if key not in checks:
            if key in _REMARKS:
                continue
            advice = hint(str(key), checks) or f"; the keys here are {', '.join(checks)}"
            problems.add(f"{where}: unknown key {quoted(key)}{advice}")
            continue
        try:
            clean[key] = checks[key](value)
        except ValueError as error:
            for why in error.problems if isinstance(error, InputError) else [error]:
                problems.add(f"{where}, {key}: {why}")
    return clean

"""Options after a rule's name, as in `ieee1547:v3=1.01:v4=1.05`.

The text travels wherever a rule's name does, so options work in every command and on every host.
"""

import math
from dataclasses import fields, replace
from typing import TYPE_CHECKING

from fairvolt.errors import InputError

if TYPE_CHECKING:
    from fairvolt.control.rule import Rule

SEPARATOR = ":"


def with_options(rule: "type[Rule]", name: str, text: str) -> "type[Rule]":
    """A rule that takes options keeps them in `options`, a frozen dataclass of numbers that checks itself."""
    defaults = getattr(rule, "options", None)
    if defaults is None:
        raise InputError(f"the control rule {name!r} takes no options")
    known, chosen = [field.name for field in fields(defaults)], {}
    try:
        for option in text.split(SEPARATOR):
            key, _, value = (part.strip() for part in option.lower().partition("="))
            if key not in known:
                raise ValueError(f"{key!r} is no option; choose from {', '.join(known)}")
            if key in chosen:
                raise ValueError(f"{key} is given twice")
            chosen[key] = _number(key, value)
        return type(rule.__name__, (rule,), {"options": replace(defaults, **chosen)})
    except ValueError as error:
        raise InputError(f"control rule {name}{SEPARATOR}{text}: {error}") from None


def require_within(options: object, low: float, high: float, *names: str) -> None:
    for name in names:
        if not low <= getattr(options, name) <= high:
            raise ValueError(f"{name} is {getattr(options, name):g}, outside the limits of {low:g} to {high:g}")


def _number(key: str, text: str) -> float:
    try:
        value = float(text)
    except ValueError:
        value = math.nan
    if not math.isfinite(value):
        raise ValueError(f"{key} needs a number with a decimal point and no unit, as in {key}=1.0")
    return value

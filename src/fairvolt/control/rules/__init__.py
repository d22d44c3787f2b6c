"""The control rules. A new rule is one new module here that defines `RULE`."""

import importlib
import pkgutil
from typing import TYPE_CHECKING

from fairvolt.errors import InputError

if TYPE_CHECKING:
    from fairvolt.control.rule import Rule

DEFAULT_RULE = "schedule"


def rule_names() -> list[str]:
    return sorted(module.name for module in pkgutil.iter_modules(__path__))


def find_rule(name: str) -> "type[Rule]":
    if name not in rule_names():
        raise InputError(f"there is no control rule {name!r}; choose from {', '.join(rule_names())}")
    return importlib.import_module(f"{__name__}.{name}").RULE

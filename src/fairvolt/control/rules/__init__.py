"""The control rules. A built-in one is a module here that defines `RULE`; a user's own is named `module:Name`."""

import importlib
import inspect
import pkgutil
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Any

from fairvolt.control.custom.options import SEPARATOR, with_options
from fairvolt.errors import InputError

if TYPE_CHECKING:
    from fairvolt.control.rule import Rule

DEFAULT_RULE = "corridor"
_SUCCESSORS = {"schedule": "corridor"}  # of rules that earlier releases had

# Classes that were handed in, which may have no importable name. Forked workers inherit them.
_given: "dict[str, type[Rule]]" = {}


def rule_names() -> list[str]:
    return sorted(module.name for module in pkgutil.iter_modules(__path__))


def control_help() -> str:
    return f"{', '.join(rule_names())}, or your own rule as module:Name (default: {DEFAULT_RULE})"


def stored_rule(name: str) -> str:
    """The rule that runs where a cluster or a box was prepared for this one."""
    return _SUCCESSORS.get(name, name)


def rule_name(control: "str | type[Rule]") -> str:
    """The name under which records show this rule and `find_rule` finds it. It refuses what is no rule."""
    rule = find_rule(control)
    if isinstance(control, str):
        return control
    _tried(rule, rule.__name__)
    name = base = f"{rule.__module__}:{rule.__name__}"
    namesakes = 1
    while _given.setdefault(name, rule) is not rule:
        namesakes += 1
        name = f"{base}-{namesakes}"
    return name


def find_rule(control: "str | type[Rule]", folder: Path | None = None) -> "type[Rule]":
    """A user's module is looked for on Python's path, then in the current folder and in `folder`."""
    if not isinstance(control, str):
        return _checked(control, repr(control))
    name, *options = control.split(SEPARATOR)
    if name in rule_names():
        rule = importlib.import_module(f"{__name__}.{name}").RULE
    elif control in _SUCCESSORS:
        raise InputError(f"the control rule {control!r} was removed; use {_SUCCESSORS[control]}")
    elif options and "=" not in options[0]:
        name = f"{name}:{options.pop(0)}"
        rule = _given.get(name) or _tried(_checked(_imported(name, folder), name), name)
    else:
        raise InputError(
            f"there is no control rule {name!r}; choose from {', '.join(rule_names())}, or name your own as module:Name"
        )
    return with_options(rule, name, SEPARATOR.join(options)) if options else rule


def _imported(name: str, folder: Path | None) -> Any:
    module, _, attribute = name.partition(":")
    if module.endswith(".py") or not all(part.isidentifier() for part in (*module.split("."), attribute)):
        raise InputError(f"control rule {name!r}: expected module:Name, such as my_rule:MyRule for ./my_rule.py")
    places = [str(place.absolute()) for place in (Path(), folder) if place]
    sys.path += [place for place in places if place not in sys.path]
    importlib.invalidate_caches()
    try:
        return pkgutil.resolve_name(name)
    except Exception as error:  # a user's module may raise anything
        raise InputError(f"control rule {name!r} cannot be loaded: {type(error).__name__}: {error}") from error


def _tried(rule: "type[Rule]", name: str) -> "type[Rule]":
    from fairvolt.control.custom.trial import try_rule

    try_rule(rule, name)
    return rule


def _checked(rule: Any, name: str) -> "type[Rule]":
    from fairvolt.control.frames import FRAME_LIMIT_BYTES
    from fairvolt.control.rule import Rule

    if not (isinstance(rule, type) and issubclass(rule, Rule)):
        raise InputError(f"control rule {name}: is not a subclass of fairvolt.control.rule.Rule")
    if inspect.isabstract(rule):
        raise InputError(f"control rule {name}: has no `step` method")
    if (size := rule.frame_type().itemsize) > FRAME_LIMIT_BYTES:
        raise InputError(f"control rule {name}: its frame has {size} bytes, and the radio carries {FRAME_LIMIT_BYTES}")
    return rule

"""A digest of all that goes into a function's machine code. Numba's own looks at one file, and so keeps stale code."""

import hashlib
import sys
from collections.abc import Iterator
from enum import Enum
from functools import cache
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any

import numba
import numpy as np
from numba.core import types

from fairvolt.compiled.lanes import Lane, layout

_OWN_TEXT = {int, float, bool, str, type(None)}  # most parts, and quick to tell
_TOOLS = {"numpy", "numba", "llvmlite", *sys.stdlib_module_names}  # their versions stand for them


def recipe(function: Any, signature: tuple[Any, ...], machine: Any) -> str:
    parts = _Parts()
    parts.add((function, *signature))
    while methods := parts.methods_to_add():
        parts.add(tuple(methods))
    return hashlib.sha256(repr((_tools(), machine, parts.texts)).encode()).hexdigest()[:32]


@cache
def _tools() -> tuple[Any, ...]:
    sources = b"".join(path.read_bytes() for path in sorted(Path(__file__).parent.glob("*.py")))
    settings = numba.config.BOUNDSCHECK, int(numba.config.OPT)
    return sys.version_info[:2], numba.__version__, np.__version__, settings, hashlib.sha256(sources).hexdigest()


class _Parts:
    def __init__(self) -> None:
        self.texts: list[Any] = []
        self._names: set[str] = set()  # of globals and attributes, any of which may be a method
        self._classes: list[type] = []
        self._functions: set[Any] = set()

    def methods_to_add(self) -> list[Any]:
        found = (method for owner in self._classes for name, method in _methods_of(owner) if name in self._names)
        return [each for each in found if each not in self._functions]

    def add(self, value: Any) -> None:
        if type(value) in _OWN_TEXT:
            self.texts.append(value)
        elif hasattr(value, "py_func"):
            self._add_function(value, value.py_func)
        elif isinstance(value, type):
            self._add_class(value)
        elif isinstance(value, tuple | frozenset):
            self.add(type(value))
            for each in value:
                self.add(each)
        elif isinstance(value, types.Type):
            self.texts.append(value.name)
            self.add((getattr(value, "instance_class", None), *getattr(value, "types", ())))
        elif isinstance(value, np.ndarray):
            self.texts.append((value.dtype, value.shape, value.tobytes()))
        elif isinstance(value, CodeType):
            self.texts.append((value.co_code, value.co_names, value.co_varnames))
            self.add(value.co_consts)
        elif isinstance(value, int | float | complex | str | bytes | np.generic | np.dtype | Enum):
            self.texts.append(value)
        elif isinstance(plain := getattr(value, "__wrapped__", value), FunctionType) and not _is_tool(plain.__module__):
            self._add_function(value, plain)  # as from Numba's `vectorize` or `register_jitable`
        else:
            self.texts.append(getattr(value, "__name__", None))

    def _add_class(self, owner: type) -> None:
        self.texts.append((owner.__module__, owner.__qualname__, getattr(owner, "_fields", None)))
        if owner in self._classes:
            return
        self._classes.append(owner)
        if Lane in owner.__mro__:
            self.texts.append(_layout_text(owner))
            self.add(tuple(kind for _, kind in layout(owner).fields.values() if isinstance(kind, type)))
        elif issubclass(owner, Enum):
            self.add(tuple(owner))

    def _add_function(self, compiled: Any, function: Any) -> None:
        self.texts.append((function.__module__, function.__qualname__, getattr(compiled, "targetoptions", None)))
        if compiled in self._functions:
            return
        self._functions.add(compiled)
        names = list(dict.fromkeys(_names_in(function.__code__)))
        self._names.update(names)
        used = [function.__globals__[name] for name in names if name in function.__globals__]
        used += [cell.cell_contents for cell in function.__closure__ or ()]
        modules = set()
        for each in used:  # which grows, since Numba freezes `package.module.NAME` too
            if isinstance(each, ModuleType) and each not in modules and not _is_tool(each.__name__):
                modules.add(each)
                used += [vars(each)[name] for name in names if name in vars(each)]
        self.add((function.__code__, function.__defaults__, *used))


def _is_tool(module: str) -> bool:
    return module.partition(".")[0] in _TOOLS or module.startswith("fairvolt.compiled")


@cache
def _layout_text(owner: type) -> str:
    return repr(layout(owner))


@cache
def _methods_of(owner: type) -> list[tuple[str, Any]]:
    return [(name, each) for name in dir(owner) if hasattr(each := getattr(owner, name, None), "py_func")]


def _names_in(code: CodeType) -> Iterator[str]:
    yield from code.co_names
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _names_in(inner)

"""The values that a user's rule can reach as it runs, as bytes that are the same in the next process."""

import io
import os
import pickle
import re
import secrets
from collections.abc import Callable
from contextlib import suppress
from functools import cached_property
from inspect import getattr_static
from types import CodeType, FunctionType, MappingProxyType, ModuleType
from typing import Any

import numpy as np

_ADDRESS = re.compile(r" at 0x[0-9a-f]+")


def values_in(owner: object, is_own: Callable[[str], bool]) -> bytes:
    """Classes, functions and modules that are not the user's own count by their names."""
    try:
        _Describer(described := io.BytesIO(), is_own).dump(owner)
    except Exception:  # what cannot be described never passes for unchanged
        return secrets.token_bytes()
    return described.getvalue()


class _Describer(pickle.Pickler):
    """Pickle walks any object, cycles included. What this writes is only compared, and never loaded."""

    def __init__(self, file: io.BytesIO, is_own: Callable[[str], bool]) -> None:
        super().__init__(file)
        self._is_own, self._environment = is_own, dict(os.environ)

    def persistent_id(self, value: Any) -> Any:
        """The order of a set, and which equal strings are one object, differ from one process to the next."""
        if type(value) is str:  # it may name a variable of the environment
            return repr((value, self._environment.get(value))).encode()
        return sorted(value, key=repr) if type(value) in (set, frozenset) else None

    def reducer_override(self, value: Any) -> Any:
        if value is str:
            return NotImplemented
        if isinstance(value, ModuleType):
            return str, (value.__name__,), _members(value) if self._is_own(value.__name__) else None
        if isinstance(value, type | FunctionType):
            name = f"{value.__module__}.{value.__qualname__}"
            if not self._is_own(value.__module__ or "__main__"):
                return str, (name,)
            return str, (name,), _members(value) if isinstance(value, type) else _reached(value)
        if isinstance(value, CodeType):
            return str, (), (value.co_code, value.co_consts, value.co_names)
        if isinstance(value, property | cached_property):
            return str, (), [value.fget if isinstance(value, property) else value.func]
        if isinstance(value, MappingProxyType):
            return str, (), [dict(value)]
        if getattr_static(value, "__wrapped__", None) and not self._is_own(type(value).__module__):
            return str, (), [value.__wrapped__]  # a cache or a compiler around a function
        if isinstance(value, np.ufunc) and not value.__name__.isidentifier():
            raise pickle.PicklingError("it hides a function of Python's")
        with suppress(Exception):
            reduced = value.__reduce_ex__(pickle.DEFAULT_PROTOCOL)
            return (str, (reduced,)) if isinstance(reduced, str) else reduced
        return str, (_ADDRESS.sub("", repr(value)),)


def _members(owner: type | ModuleType) -> list[object]:
    named = [each for each in vars(owner).items() if each[0][:2] != "__" or isinstance(each[1], FunctionType)]
    return [getattr(owner, "__bases__", ()), named]


def _reached(function: FunctionType) -> list[object]:
    cells = []
    for cell in function.__closure__ or ():
        with suppress(ValueError):  # not bound yet
            cells.append(cell.cell_contents)
    used = [(name, function.__globals__[name]) for name in _names(function.__code__) if name in function.__globals__]
    return [function.__code__, function.__defaults__, function.__kwdefaults__, cells, used, vars(function)]


def _names(code: CodeType) -> list[str]:
    return [
        *code.co_names,
        *(name for inner in code.co_consts if isinstance(inner, CodeType) for name in _names(inner)),
    ]

"""A kernel runs as a copy of itself, in which each global and argument has its counterpart of this package."""

import builtins
from collections.abc import Callable
from functools import cache, cached_property, update_wrapper
from types import FunctionType, MethodType, ModuleType
from typing import Any, get_type_hints
from weakref import WeakKeyDictionary

import numpy as np

from fairvolt.compiled.lanes import Lane, Place
from fairvolt.compiled.uncompiled import library
from fairvolt.compiled.uncompiled.lane_views import BatchView, Storage, views_of
from fairvolt.compiled.uncompiled.memory import Cells, loaded
from fairvolt.compiled.uncompiled.numbers import cast_to
from fairvolt.compiled.uncompiled.operators import OPERATORS, rewritten

_functions: list["_Function"] = []
_views: WeakKeyDictionary[Lane, tuple[Place, BatchView]] = WeakKeyDictionary()


class _Function:
    def __init__(self, function: Callable[..., Any]) -> None:
        self.py_func = function  # as on Numba's functions
        update_wrapper(self, function)
        _functions.append(self)

    def __get__(self, owner: Any, _: type | None = None) -> Any:
        return self if owner is None else MethodType(self, owner)

    def __call__(self, *values: Any, **keywords: Any) -> Any:
        return self.py_func(*values, **keywords)


class _Kernel(_Function):
    @cached_property
    def _hints(self) -> list[Any]:
        return _hints(self.py_func, self.py_func.__code__.co_varnames[: self.py_func.__code__.co_argcount])

    @np.errstate(all="ignore")
    def __call__(self, *values: Any) -> Any:
        given = [_argument(value, hint) for value, hint in zip(values, self._hints, strict=True)]
        return _result(_runnable(self.py_func)(*given))


compiled, kernel = _Function, _Kernel


def load_kernels() -> None:
    """Those of every module imported so far, so that no tick waits for one to be rewritten."""
    for each in _functions:
        _runnable(each.py_func)


_copies: dict[Any, FunctionType] = {}


def _runnable(function: Any) -> FunctionType:
    if function not in _copies:
        names = dict(OPERATORS)
        _copies[function] = FunctionType(rewritten(function.__code__), names, None, function.__defaults__)
        code = _copies[function].__code__
        enclosed = zip(function.__code__.co_freevars, function.__closure__ or (), strict=True)
        for scope in (vars(builtins), function.__globals__, {name: cell.cell_contents for name, cell in enclosed}):
            names |= {name: _global(scope[name]) for name in code.co_names if name in scope}
    return _copies[function]


def _global(value: Any) -> Any:
    if hasattr(value, "py_func"):
        return _runnable(value.py_func)
    if isinstance(value, ModuleType):
        return _Module(value)
    if isinstance(value, np.ndarray | np.generic):
        return loaded(value)
    if isinstance(value, tuple):
        return _tuple(value, map(_global, value))
    if not callable(value):
        return value
    if value in library.STAND_INS:
        return library.STAND_INS[value]
    if isinstance(value, type):
        return cast_to(value) if issubclass(value, np.generic) else _tuple_class(value)
    if getattr(value, "__name__", "") in ("cells_above", "raise_cells", "copy_cells"):
        return getattr(library, value.__name__)
    return library.of_numpy(value) if type(value).__module__.startswith("numpy") else value


class _Module:
    def __init__(self, module: ModuleType) -> None:
        self.__wrapped__ = module

    def __getattr__(self, name: str) -> Any:
        return vars(self).setdefault(name, _global(getattr(self.__wrapped__, name)))


@cache
def _methods(owner: type) -> dict[str, FunctionType]:
    found: dict[str, Any] = {name: getattr(owner, name, None) for name in dir(owner)}
    return {name: _runnable(each.py_func) for name, each in found.items() if hasattr(each, "py_func")}


_tuple_classes: dict[type, type] = {}


def _tuple_class(owner: type) -> type:
    if hasattr(owner, "_fields") and owner not in _tuple_classes:
        _tuple_classes[owner] = type(owner.__name__, (owner,), {"__slots__": ()})
        for name, method in _methods(owner).items():  # only now, since one of them may make such a tuple
            setattr(_tuple_classes[owner], name, method)
    return _tuple_classes.get(owner, owner)


def _tuple(like: tuple[Any, ...], values: Any) -> Any:
    return tuple.__new__(_tuple_class(type(like)), values)


@cache
def _hints(owner: Any, names: tuple[str, ...]) -> list[Any]:
    """Only of numbers, which a kernel takes in the type of their annotation."""
    found = get_type_hints(owner, include_extras=True)
    return [_number_type(found.get(name)) for name in names]


def _number_type(hint: Any) -> Any:
    if detail := getattr(hint, "__metadata__", None):
        return None if hasattr(detail[0], "axes") else cast_to(detail[0].dtype)
    return {bool: bool, int: np.int64, float: np.float64}.get(hint)


def _argument(value: Any, number_type: Any) -> Any:
    if isinstance(value, Lane):
        return _view(value)
    if isinstance(value, np.ndarray):
        return Cells(value)
    if isinstance(value, tuple):
        return _tuple(value, map(_argument, value, _hints(type(value), value._fields)))  # type: ignore[attr-defined]
    return number_type(value)


def _view(batch: Lane) -> BatchView:
    place, view = _views.get(batch, (None, None))
    if view is None or place is not batch._place:
        view = views_of(type(batch), _methods)(Storage(batch._place), batch._place.offset)
        _views[batch] = batch._place, view
    return view


def _result(value: Any) -> Any:
    if isinstance(value, tuple):
        return tuple(map(_result, value))
    if isinstance(value, np.generic):
        return value.item()
    return int(value) if isinstance(value, int) and type(value) is not bool else value

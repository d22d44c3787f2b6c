"""The three kinds of compiled function. Any of them may be a method of a `Lane` or of a named tuple."""

from collections.abc import Callable
from functools import cached_property
from typing import Any, TypeVar, cast

import numpy as np
from numba.core import compiler, sigutils, types
from numba.core.compiler_lock import global_compiler_lock
from numba.core.registry import CPUDispatcher
from numba.core.typing import make_concrete_template, templates
from numba.core.untyped_passes import IRProcessing
from numba.extending import register_model

from fairvolt.compiled import arguments
from fairvolt.compiled.constants import WeakenConstants
from fairvolt.compiled.lane_types import BatchType, LaneType
from fairvolt.compiled.shelf import Shelf
from fairvolt.progress import say_once

Function = TypeVar("Function", bound=Callable[..., Any])
_kernels: list["_Kernel"] = []
_tuple_types: dict[tuple[Any, ...], Any] = {}


def kernel(function: Function) -> Function:
    """Python calls it. It allocates nothing, and no array that it writes may overlap another argument."""
    _kernels.append(made := _Kernel(function))
    return cast(Function, made)


def compiled(function: Function) -> Function:
    """Compiled code calls it. A call from Python runs it as Python."""
    return cast(Function, _Inner(function, no_cpython_wrapper=True))


def inlined(function: Function) -> Function:
    """As `compiled`, for a loop that is to be vectorized: one true call would prevent that."""
    return cast(Function, _Inner(function, no_cpython_wrapper=True, forceinline=True))


def load_kernels() -> None:
    """Those of every module imported so far. A process that keeps real time does this before it begins."""
    for each in _kernels:
        each.load()


def uncompiled_kernels() -> list["_Kernel"]:
    """Those that `load_kernels` would have to compile, and could leave for other processes."""
    return [each for each in _kernels if each.is_missing()]


class _Pipeline(compiler.CompilerBase):
    def define_pipelines(self) -> list[Any]:
        self.state.flags.noalias = not self.state.flags.no_cpython_wrapper
        passes = compiler.DefaultPassBuilder.define_nopython_pipeline(self.state)
        passes.add_pass_after(WeakenConstants, IRProcessing)
        passes.finalize()
        return [passes]


class _Function(CPUDispatcher):
    def __init__(self, function: Callable[..., Any], **options: bool) -> None:
        usual = {"nopython": True, "error_model": "numpy", "no_cfunc_wrapper": True, "_nrt": False}
        super().__init__(function, targetoptions=usual | options, pipeline_class=_Pipeline)
        self._cache = Shelf(self)

    def __reduce__(self) -> str:
        return self.py_func.__qualname__

    def compile(self, signature: Any) -> Any:
        kinds = tuple(sigutils.normalize_signature(signature)[0])
        if kinds in self.overloads:
            return self.overloads[kinds].entry_point
        with global_compiler_lock, self._cache.turned_to(kinds):
            return super().compile(kinds)

    def get_call_template(self, kinds: Any, keywords: Any) -> Any:
        """Numba would compile once more for each literal, and let a weak constant pass for a double."""
        parameters, kinds = self._compiler.fold_argument_types(kinds, keywords)
        kinds = tuple(map(types.unliteral, kinds))
        self.compile(kinds)
        name = self.py_func.__name__
        return make_concrete_template(name, name, [self.overloads[kinds].signature]), parameters, kinds, {}


class _Inner(_Function):
    def __call__(self, *values: Any, **keywords: Any) -> Any:
        return self.py_func(*values, **keywords)


class _Kernel(_Function):
    @cached_property
    def _signature(self) -> tuple[Any, ...] | None:
        return arguments.signature(self.py_func)

    def is_missing(self) -> bool:
        return self._signature is not None and self._can_compile and self._cache.lacks(self._signature)

    def load(self) -> None:
        if self._signature is not None and self._can_compile:
            self.compile(self._signature)
            self.disable_compile()

    def typeof_pyval(self, value: Any) -> Any:
        """Numba asks at each call with a tuple that holds a batch, and would take ten microseconds for each array."""
        if not isinstance(value, tuple):
            return super().typeof_pyval(value)
        if (kind := _tuple_types.get(traits := _traits(value))) is None:
            kind = _tuple_types[traits] = super().typeof_pyval(value)
        return kind

    def _compile_for_args(self, *values: Any, **keywords: Any) -> Any:
        if self._signature is None:
            return super()._compile_for_args(*values, **keywords)
        if self.is_missing():
            say_once("Compiling, only this once. It may take a minute or two.")
        self.load()
        return self


def _traits(values: tuple[Any, ...]) -> tuple[Any, ...]:
    """All that a tuple's type depends on."""
    traits: list[Any] = [type(values)]
    for value in values:
        if isinstance(value, np.ndarray):
            traits.append((value.dtype, value.ndim, value.flags.num))
        else:
            traits.append(_traits(value) if isinstance(value, tuple) else type(value))
    return tuple(traits)


class _Method(types.BoundFunction):
    def get_impl_key(self, signature: Any) -> Any:
        return self.template.key.get_overload(signature.as_function().args)


@register_model(_Method)
def _as_its_owner(manager: Any, method: _Method) -> Any:
    return manager[method.this]


def _method(owner: Any, name: str) -> Any:
    if not isinstance(function := getattr(owner.instance_class, name, None), _Function):
        return None

    class Call(templates.AbstractTemplate):
        key = function

        def generic(self, kinds: Any, keywords: Any) -> Any:
            return types.Dispatcher(function).get_call_type(self.context, (owner, *kinds), keywords).as_method()

    return _Method(Call, owner)


for _owner in (BatchType, LaneType, types.BaseNamedTuple):
    _resolve = {"key": _owner, "generic_resolve": lambda _, owner, name: _method(owner, name)}
    templates.infer_getattr(type("Methods", (templates.AttributeTemplate,), _resolve))

"""The three kinds of compiled function. Any of them may be a method of a `Lane` or of a named tuple."""

import os
from collections.abc import Callable
from functools import cached_property, partial
from operator import attrgetter
from typing import Any, TypeVar, cast

from numba.core import compiler, sigutils, types
from numba.core.compiler_lock import global_compiler_lock
from numba.core.errors import TypingError
from numba.core.registry import CPUDispatcher
from numba.core.typed_passes import NativeLowering
from numba.core.typing import make_concrete_template, templates
from numba.core.untyped_passes import IRProcessing
from numba.extending import register_model

from fairvolt.compiled import arguments
from fairvolt.compiled.constants import WeakenConstants
from fairvolt.compiled.entry import CheckedLowering, references
from fairvolt.compiled.lane_types import BatchType, LaneType
from fairvolt.compiled.shelf import Shelf
from fairvolt.progress import say_once

# A worker that is forked while another thread compiles would wait for that thread for ever. So a fork waits instead.
os.register_at_fork(
    before=global_compiler_lock.acquire,
    after_in_parent=global_compiler_lock.release,
    after_in_child=global_compiler_lock.release,
)

Function = TypeVar("Function", bound=Callable[..., Any])
_kernels: list["_Kernel"] = []


def kernel(function: Function) -> Function:
    """Only Python calls it. It allocates nothing, and no array that it writes may overlap another argument."""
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
        passes.passes = [(CheckedLowering if each is NativeLowering else each, name) for each, name in passes.passes]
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

    @cached_property
    def _entry(self) -> Callable[..., Any]:
        if self._signature is None:
            return partial(CPUDispatcher.__call__, self)
        if self.is_missing():
            say_once("Compiling, only this once. It may take a minute or two.")
        self.load()
        return self.overloads[self._signature].entry_point

    __call__ = property(attrgetter("_entry"))  # so that no frame of Python lies between

    def add_overload(self, result: Any) -> None:
        result.environment.consts[:] = references(result.signature.args)
        super().add_overload(result)

    def get_call_template(self, kinds: Any, keywords: Any) -> Any:
        raise TypingError(f"only Python can call the kernel {self.py_func.__qualname__}")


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

"""A kernel checks its own arguments, in machine code. Numba's dispatcher took longer than a small batch's work."""

from collections.abc import Iterator, Sequence
from functools import partial
from typing import Any

import numpy as np
from llvmlite import ir
from llvmlite.binding import parse_assembly
from numba.core import cgutils, types
from numba.core.callwrapper import PyCallWrapper
from numba.core.compiler_machinery import register_pass
from numba.core.lowering import Lower
from numba.core.pythonapi import NativeValue, PythonAPI
from numba.core.typed_passes import NativeLowering
from numba.np.numpy_support import as_dtype

from fairvolt.compiled.lane_types import BatchType
from fairvolt.compiled.lanes import TILE
from fairvolt.compiled.prefetching import with_prefetches

_INT = ir.IntType(32)
_EQUAL = _INT(2)
_ARRAY_FIELDS = ("data", "nd", "dimensions", "strides", "base", "descr", "flags")  # of NumPy's C interface
_ORDER_FLAGS, _WRITEABLE = {"A": 0, "C": 0x1, "F": 0x2}, 0x400


def references(signature: Sequence[Any]) -> list[Any]:
    """The objects that machine code compares with. It finds them among its environment's constants."""
    dtypes = [as_dtype(kind.dtype) for kind in _parts(signature) if isinstance(kind, types.Array)]
    classes = [kind.instance_class for kind in _parts(signature) if isinstance(kind, BatchType | types.BaseNamedTuple)]
    return list(dict.fromkeys([np.ndarray, *dtypes, *classes]))


def _strides(described: Any) -> dict[type, str]:
    """For each batch that a kernel is given, the name of a global that `with_prefetches` can read."""
    batches = [kind.instance_class for kind in _parts(described.argtypes) if isinstance(kind, BatchType)]
    return {batch: f"stride{at}.{described.llvm_func_name}" for at, batch in enumerate(batches)}


def _parts(kinds: Sequence[Any]) -> Iterator[Any]:
    for kind in kinds:
        yield kind
        if isinstance(kind, types.BaseTuple):
            yield from _parts(kind.types)


class _Checking(PythonAPI):
    constants: Any
    places: dict[Any, int]
    kernel_name: str
    strides: dict[type, str]

    def to_native_value(self, kind: Any, value: Any) -> NativeValue:
        if isinstance(kind, types.Array):
            self._check_array(kind, value)
        elif isinstance(kind, BatchType | types.BaseNamedTuple):
            self._require(self.builder.icmp_unsigned("==", self.get_type(value), self._find(kind.instance_class)), kind)
        return self._batch(kind, value) if isinstance(kind, BatchType) else super().to_native_value(kind, value)

    def _check_array(self, kind: types.Array, array: Any) -> None:
        builder = self.builder
        self._require(self._holds("PyType_IsSubtype", self.get_type(array), self._find(np.ndarray)), kind)
        fits, flags = self._has_dtype(array, as_dtype(kind.dtype)), self._field(array, "flags")
        fits = builder.and_(fits, builder.icmp_signed("==", self._field(array, "nd"), _INT(kind.ndim)))
        wanted = _INT(_ORDER_FLAGS[kind.layout] | _WRITEABLE * kind.mutable)
        self._require(builder.and_(fits, builder.icmp_signed("==", builder.and_(flags, wanted), wanted)), kind)

    def _has_dtype(self, array: Any, dtype: np.dtype) -> Any:
        """An equal one becomes the reference, since two structured ones are compared field by field."""
        given = self._field(array, "descr")
        is_equal = self._holds("PyObject_RichCompareBool", given, self._find(dtype), _EQUAL)
        with self.builder.if_then(is_equal):
            self.incref(given)
            self.list_setitem(self.constants, self.py_ssize_t(self.places[dtype]), given)
        return is_equal

    def _batch(self, kind: BatchType, batch: Any) -> NativeValue:
        place = self._pointer(batch, object.__basicsize__)
        self._require(cgutils.is_not_null(self.builder, place), "a batch that has been laid out")
        storage, *numbers = (self.tuple_getitem(place, index) for index in range(3))
        offset, count = map(self.long_as_longlong, numbers)
        address = self.builder.gep(self._field(storage, "data"), [offset])
        tile_bytes = self.builder.load(self._field(storage, "strides"))
        self._note_stride(self.strides[kind.instance_class], tile_bytes, count)
        return NativeValue(cgutils.make_anonymous_struct(self.builder, [address, tile_bytes, count]))

    def _note_stride(self, name: str, tile_bytes: Any, count: Any) -> None:
        stride = self.module.globals.get(name) or ir.GlobalVariable(self.module, self.py_ssize_t, name)
        stride.initializer = none = self.py_ssize_t(0)
        has_next_tile = self.builder.icmp_signed(">", count, self.py_ssize_t(TILE))
        self.builder.store(self.builder.select(has_next_tile, tile_bytes, none), stride)

    def _field(self, array: Any, name: str) -> Any:
        head, sizes = ir.ArrayType(ir.IntType(8), object.__basicsize__), self.py_ssize_t.as_pointer()
        fields = ir.LiteralStructType([head, self.voidptr, _INT, sizes, sizes, self.pyobj, self.pyobj, _INT])
        start = self.builder.bitcast(array, fields.as_pointer())
        return self.builder.load(cgutils.gep_inbounds(self.builder, start, 0, 1 + _ARRAY_FIELDS.index(name)))

    def _pointer(self, owner: Any, at_byte: int) -> Any:
        return self.builder.load(cgutils.pointer_add(self.builder, owner, at_byte, self.pyobj.as_pointer()))

    def _find(self, reference: Any) -> Any:
        return self.list_getitem(self.constants, self.places[reference])

    def _holds(self, test: str, *values: Any) -> Any:
        function = self._get_function(ir.FunctionType(_INT, [value.type for value in values]), test)
        return self.builder.icmp_signed(">", self.builder.call(function, values), _INT(0))

    def _require(self, holds: Any, kind: Any) -> None:
        with cgutils.if_unlikely(self.builder, self.builder.not_(holds)):
            self.err_set_string("PyExc_TypeError", f"{self.kernel_name} needs {kind}, and was given something else")
            self.builder.ret(self.get_null_object())


class _Wrapper(PyCallWrapper):
    def build_wrapper(self, _: Any, builder: Any, *parameters: Any) -> None:
        api = _Checking(self.context, builder)
        api.constants, api.kernel_name = self.get_env(api, builder).env_body.consts, self.fndesc.qualname
        api.places = {each: at for at, each in enumerate(references(self.fndesc.argtypes))}
        api.strides = _strides(self.fndesc)
        super().build_wrapper(api, builder, *parameters)


class _Lower(Lower):
    def create_cpython_wrapper(self, release_gil: bool = False) -> None:
        assert not self.env.consts
        module, described = self.context.create_module("wrapper"), self.fndesc
        kind = self.call_conv.get_function_type(described.restype, described.argtypes)
        function = ir.Function(module, kind, described.llvm_func_name)
        _Wrapper(self.context, module, function, described, self.env, self.call_helper, release_gil).build()
        self.library.add_ir_module(module)
        if strides := _strides(described):
            entries = described.llvm_func_name, described.llvm_cpython_wrapper_name
            self.library._optimize_final_module = partial(_optimize_and_prefetch, self.library, entries, strides)


def _optimize_and_prefetch(library: Any, entries: Sequence[str], strides: dict[type, str]) -> None:
    for function in library._final_module.functions:
        if not function.is_declaration and function.name not in entries:
            function.linkage = "internal"  # or another kernel's copy, with its strides, might be linked in its place
    type(library)._optimize_final_module(library)
    library._final_module = parse_assembly(with_prefetches(str(library._final_module), strides))


@register_pass(mutates_CFG=True, analysis_only=False)
class CheckedLowering(NativeLowering):
    _name = "checked_lowering"
    lowering_class = _Lower

"""A kernel checks its own arguments, in machine code. Numba's dispatcher took longer than a small batch's work."""

from collections.abc import Iterator, Sequence
from functools import cached_property, partial
from typing import Any

import numpy as np
from llvmlite import ir
from numba.core import cgutils, types
from numba.core.callwrapper import PyCallWrapper
from numba.core.compiler_machinery import register_pass
from numba.core.lowering import Lower
from numba.core.pythonapi import NativeValue, PythonAPI
from numba.core.typed_passes import NativeLowering
from numba.np.numpy_support import as_dtype

from fairvolt.compiled.lane_types import BatchType
from fairvolt.compiled.lanes import TILE
from fairvolt.compiled.optimizing import keep_for_linking, optimize_kernel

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
            return self._array(kind, value)
        if isinstance(kind, BatchType | types.BaseNamedTuple):
            self._require(self._is(self.get_type(value), kind.instance_class), kind)
        return self._batch(kind, value) if isinstance(kind, BatchType) else super().to_native_value(kind, value)

    def get_type(self, value: Any) -> Any:
        """Numba would make a call for this, and for the next."""
        return self._pointer(value, object.__basicsize__ - tuple.__itemsize__)

    def tuple_getitem(self, values: Any, index: int) -> Any:
        return self._pointer(values, tuple.__basicsize__ + index * tuple.__itemsize__)

    def _array(self, kind: types.Array, array: Any) -> NativeValue:
        builder, wanted = self.builder, _INT(_ORDER_FLAGS[kind.layout] | _WRITEABLE * kind.mutable)
        terms = self.py_ssize_t(self.places[as_dtype(kind.dtype)]), _INT(kind.ndim), wanted
        self._require(builder.call(self._array_check, [self.constants, array, *terms]), kind)
        shape, strides = (
            [builder.load(builder.gep(self._field(array, name), [_INT(axis)])) for axis in range(kind.ndim)]
            for name in ("dimensions", "strides")
        )
        native = self.context.make_array(kind)(self.context, builder)
        data = builder.bitcast(self._field(array, "data"), native.data.type)
        sizes = {"shape": shape, "strides": strides, "itemsize": as_dtype(kind.dtype).itemsize}
        self.context.populate_array(native, data=data, meminfo=None, parent=array, **sizes)
        return NativeValue(native._getvalue())

    @cached_property
    def _array_check(self) -> Any:
        """One for all of a kernel's arrays, so that its entry takes little room in the cache."""
        parameters = self.pyobj, self.pyobj, self.py_ssize_t, _INT, _INT
        function = ir.Function(self.module, ir.FunctionType(ir.IntType(1), parameters), "array_fits")
        function.attributes.add("noinline")
        inside = _Checking(self.context, ir.IRBuilder(function.append_basic_block()))
        inside.constants, inside.places = function.args[0], self.places
        inside._return_whether_fits(*function.args[1:])
        return function

    def _return_whether_fits(self, array: Any, dtype_place: Any, axes: Any, flags: Any) -> None:
        builder = self.builder
        with cgutils.if_unlikely(builder, builder.not_(self._is(self.get_type(array), np.ndarray))):
            self._return_false_unless("PyType_IsSubtype", self.get_type(array), self._find(np.ndarray))
        given, reference = self._field(array, "descr"), self._constant(dtype_place)
        with cgutils.if_unlikely(builder, builder.icmp_unsigned("!=", given, reference)):
            self._return_false_unless("PyObject_RichCompareBool", given, reference, _EQUAL)
            self.incref(given)  # it becomes the reference, since two structured ones are compared field by field
            self.list_setitem(self.constants, dtype_place, given)
        has_flags = builder.icmp_signed("==", builder.and_(self._field(array, "flags"), flags), flags)
        builder.ret(builder.and_(has_flags, builder.icmp_signed("==", self._field(array, "nd"), axes)))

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

    def _constant(self, place: Any) -> Any:
        items = self._pointer(self.constants, object.__basicsize__ + tuple.__itemsize__)  # after the list's length
        return self.builder.load(self.builder.gep(self.builder.bitcast(items, self.pyobj.as_pointer()), [place]))

    def _find(self, reference: Any) -> Any:
        return self._constant(_INT(self.places[reference]))

    def _is(self, value: Any, reference: Any) -> Any:
        return self.builder.icmp_unsigned("==", value, self._find(reference))

    def _return_false_unless(self, test: str, *values: Any) -> None:
        function = self._get_function(ir.FunctionType(_INT, [value.type for value in values]), test)
        with self.builder.if_then(self.builder.icmp_signed("<=", self.builder.call(function, values), _INT(0))):
            self.builder.ret(cgutils.false_bit)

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
    def lower(self) -> None:
        super().lower()
        if self.flags.no_cpython_wrapper:
            keep_for_linking(self.library)

    def create_cpython_wrapper(self, release_gil: bool = False) -> None:
        assert not self.env.consts
        module, described = self.context.create_module("wrapper"), self.fndesc
        kind = self.call_conv.get_function_type(described.restype, described.argtypes)
        function = ir.Function(module, kind, described.llvm_func_name)
        _Wrapper(self.context, module, function, described, self.env, self.call_helper, release_gil).build()
        self.library._optimize_functions = lambda _: None  # all is optimized once it is linked
        self.library.add_ir_module(module)
        entries = described.llvm_func_name, described.llvm_cpython_wrapper_name
        self.library._optimize_final_module = partial(optimize_kernel, self.library, entries, _strides(described))


@register_pass(mutates_CFG=True, analysis_only=False)
class CheckedLowering(NativeLowering):
    _name = "checked_lowering"
    lowering_class = _Lower

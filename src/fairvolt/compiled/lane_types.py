"""What Numba makes of a `Lane`: a batch, one lane of it, and a lane's field that has several cells."""

import operator
import zlib
from functools import cache
from typing import Any

from llvmlite import ir
from numba import from_dtype
from numba.core import cgutils, types
from numba.core.imputils import lower_setattr_generic
from numba.core.typing import templates
from numba.extending import lower_builtin, lower_getattr_generic, models, register_model, typeof_impl

from fairvolt.compiled.lanes import TILE, Cells, Lane, layout, tiles, width

_WORD = ir.IntType(64)
_SCOPE_BITS = 16


class _StateType(types.Type):
    def __init__(self, state: type[Lane]) -> None:
        self.instance_class = state
        super().__init__(f"{type(self).__name__}[{state.__module__}.{state.__qualname__}]")

    @property
    def key(self) -> Any:
        return self.instance_class

    def __reduce__(self) -> tuple[Any, ...]:
        """A script's class is pickled whole, and refers back to this."""
        return type(self), (self.instance_class,)


class BatchType(_StateType):
    """Its words: the first tile's address, the bytes from tile to tile, and the number of lanes."""


class LaneType(_StateType):
    """Its words: its tile's address, its place in that tile, and its row."""


class CellsType(types.Type):
    """Its word is the address of its first cell. Cells of fields with different `tag`s never overlap."""

    def __init__(self, element: Any, shape: tuple[int, ...], strides: tuple[int, ...], tag: str) -> None:
        self.element, self.shape, self.strides, self.tag = element, shape, strides, tag
        super().__init__(f"Cells[{tag}, {element}, {shape}, {strides}]")

    def indexed(self, axes: int) -> "CellsType":
        return CellsType(self.element, self.shape[axes:], self.strides[axes:], self.tag)

    @property
    def value_type(self) -> Any:
        return self if self.shape else self.element


@register_model(BatchType)
@register_model(LaneType)
class _Words(models.StructModel):
    def __init__(self, manager: Any, kind: Any) -> None:
        super().__init__(manager, kind, [("address", types.voidptr), ("second", types.intp), ("third", types.intp)])


register_model(CellsType)(models.OpaqueModel)
batch_type: Any = cache(BatchType)
typeof_impl.register(Lane)(lambda batch, _: batch_type(type(batch)))


def _field(kind: _StateType, name: str) -> tuple[int, Any]:
    """Its offset, and its type. A single cell is still a `CellsType`."""
    offset, field = layout(kind.instance_class).fields[name]
    if not isinstance(field, Cells):
        return offset, type(kind)(field)
    return offset, CellsType(from_dtype(field.dtype), field.shape, field.strides[1:], f"{kind.instance_class}.{name}")


@templates.infer_getattr
class _Fields(templates.AttributeTemplate):
    key = _StateType

    def generic_resolve(self, kind: _StateType, name: str) -> Any:
        if name in layout(kind.instance_class).fields:
            _, field = _field(kind, name)
            if isinstance(field, _StateType):
                return field
            return field.value_type if isinstance(kind, LaneType) else None
        return types.intp if name == "row" and isinstance(kind, LaneType) else None


def _moved(builder: Any, address: Any, count: Any, step: Any = 1) -> Any:
    count, step = (_WORD(each) if isinstance(each, int) else each for each in (count, step))
    return builder.gep(address, [builder.mul(count, step, flags=["nsw"])], inbounds=True)


def _cell_address(builder: Any, kind: LaneType, lane: Any, name: str) -> Any:
    offset, field = layout(kind.instance_class).fields[name]
    assert isinstance(field, Cells)
    first = _moved(builder, builder.extract_value(lane, 0), offset)
    return _moved(builder, first, builder.extract_value(lane, 1), field.strides[0])


def tagged(builder: Any, access: Any, tag: str) -> Any:
    """Tells LLVM that no other field is touched, without which it would not vectorize.

    Under a branch it trusts only scopes. So each bit of the tag's hash puts the access in one of two that never meet.
    """
    node = builder.module.add_metadata
    field = node([tag, node(["lanes"]), _WORD(0)])
    access.set_metadata("tbaa", node([field, field, _WORD(0)]))
    hashed = zlib.crc32(tag.encode())
    for kind, flip in (("alias.scope", 0), ("noalias", 1)):
        scopes = [node([f"{bit}:{(hashed >> bit & 1) ^ flip}", node([f"bit {bit}"])]) for bit in range(_SCOPE_BITS)]
        access.set_metadata(kind, node(scopes))
    return access


def _read(context: Any, builder: Any, kind: CellsType, address: Any) -> Any:
    if kind.shape:
        return address
    model = context.data_model_manager[kind.element]
    load = builder.load(builder.bitcast(address, model.get_data_type().as_pointer()))
    return model.from_data(builder, tagged(builder, load, kind.tag))


def _write(context: Any, builder: Any, kind: CellsType, address: Any, value: Any, value_type: Any) -> None:
    assert not kind.shape, f"{kind.tag} has several cells: assign each"
    model = context.data_model_manager[kind.element]
    data = model.as_data(builder, context.cast(builder, value, value_type, kind.element))
    tagged(builder, builder.store(data, builder.bitcast(address, data.type.as_pointer())), kind.tag)


@lower_getattr_generic(_StateType)
def _get(context: Any, builder: Any, kind: Any, value: Any, name: str) -> Any:
    if name == "row":
        return builder.extract_value(value, 2)
    offset, field = _field(kind, name)
    if isinstance(field, CellsType):
        return _read(context, builder, field, _cell_address(builder, kind, value, name))
    return builder.insert_value(value, _moved(builder, builder.extract_value(value, 0), offset), 0)


@lower_setattr_generic(LaneType)
def _set(context: Any, builder: Any, signature: Any, values: Any, name: str) -> None:
    kind, value_type = signature.args
    address = _cell_address(builder, kind, values[0], name)
    _write(context, builder, _field(kind, name)[1], address, values[1], value_type)


def _axes(index: Any) -> list[Any]:
    return list(index) if isinstance(index, types.BaseTuple) else [index]


def _is_index(index: Any, most_axes: int) -> bool:
    return len(_axes(index)) <= most_axes and all(isinstance(a, types.Integer | types.Boolean) for a in _axes(index))


def _indices(context: Any, builder: Any, kind: Any, index: Any) -> list[Any]:
    values = cgutils.unpack_tuple(builder, index) if isinstance(kind, types.BaseTuple) else [index]
    return [context.cast(builder, *each, types.intp) for each in zip(values, _axes(kind), strict=True)]


def _check_bounds(context: Any, builder: Any, index: Any, size: Any) -> None:
    if context.enable_boundscheck:
        with cgutils.if_unlikely(builder, builder.icmp_unsigned(">=", index, size)):
            context.call_conv.return_user_exc(builder, IndexError, ("index is out of bounds",))


@templates.infer_global(operator.getitem)
class _GetItem(templates.AbstractTemplate):
    def generic(self, arguments: Any, _: Any) -> Any:
        kind, index = arguments
        if isinstance(kind, BatchType) and _is_index(index, 2):
            return LaneType(kind.instance_class)(*arguments)
        if isinstance(kind, CellsType) and _is_index(index, len(kind.shape)):
            return kind.indexed(len(_axes(index))).value_type(*arguments)


@templates.infer_global(operator.setitem)
class _SetItem(templates.AbstractTemplate):
    def generic(self, arguments: Any, _: Any) -> Any:
        kind, index, _ = arguments
        if isinstance(kind, CellsType) and _is_index(index, len(kind.shape)):
            return types.none(*arguments)


@templates.infer_global(len)
@templates.infer_global(tiles)
@templates.infer_global(width)
class _Size(templates.AbstractTemplate):
    def generic(self, arguments: Any, _: Any) -> Any:
        if isinstance(arguments[0], BatchType | CellsType):
            return types.intp(arguments[0], *[types.intp] * len(arguments[1:]))


@lower_builtin(operator.getitem, BatchType, types.Any)
def _lane(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    address, tile_bytes, count = cgutils.unpack_tuple(builder, values[0], 3)
    at = _indices(context, builder, signature.args[1], values[1])
    tile, i = at if len(at) == 2 else (builder.udiv(at[0], _WORD(TILE)), builder.urem(at[0], _WORD(TILE)))
    row = at[0] if len(at) == 1 else builder.add(builder.mul(tile, _WORD(TILE)), i)
    _check_bounds(context, builder, row, count)
    builder.assume(builder.icmp_signed(">=", row, _WORD(0)))  # so that `array[lane.row]` needs no wrapping
    return cgutils.make_anonymous_struct(builder, [_moved(builder, address, tile, tile_bytes), i, row])


def _indexed(context: Any, builder: Any, signature: Any, values: Any) -> tuple[CellsType, Any]:
    kind, address = signature.args[0], values[0]
    at = _indices(context, builder, signature.args[1], values[1])
    for index, size, stride in zip(at, kind.shape, kind.strides, strict=False):
        _check_bounds(context, builder, index, _WORD(size))
        address = _moved(builder, address, index, stride)
    return kind.indexed(len(at)), address


@lower_builtin(operator.getitem, CellsType, types.Any)
def _get_cell(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    return _read(context, builder, *_indexed(context, builder, signature, values))


@lower_builtin(operator.setitem, CellsType, types.Any, types.Any)
def _set_cell(context: Any, builder: Any, signature: Any, values: Any) -> None:
    kind, address = _indexed(context, builder, signature, values)
    _write(context, builder, kind, address, values[2], signature.args[2])


@lower_builtin(len, CellsType)
def _cell_count(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    return _WORD(signature.args[0].shape[0])


@lower_builtin(len, BatchType)
def _lane_count(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    return builder.extract_value(values[0], 2)


@lower_builtin(tiles, BatchType)
def _tile_count(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    return builder.udiv(builder.add(builder.extract_value(values[0], 2), _WORD(TILE - 1)), _WORD(TILE))


@lower_builtin(width, BatchType, types.intp)
def _width(context: Any, builder: Any, signature: Any, values: Any) -> Any:
    left = builder.sub(builder.extract_value(values[0], 2), builder.mul(values[1], _WORD(TILE)))
    return builder.select(builder.icmp_signed("<", left, _WORD(TILE)), left, _WORD(TILE))

"""As in NumPy 2, a constant takes the precision of what it meets. Numba would widen a float32 to meet it."""

import operator
from typing import Any

from numba.core import ir, types
from numba.core.compiler_machinery import FunctionPass, register_pass
from numba.core.typeconv import Conversion
from numba.extending import models, register_model, typeof_impl

_ARITHMETIC = {
    operator.add,
    operator.sub,
    operator.mul,
    operator.truediv,
    operator.floordiv,
    operator.mod,
    operator.pow,
}
_IN_PLACE = {operator.iadd, operator.isub, operator.imul, operator.itruediv, operator.ifloordiv, operator.imod}
_COMPARISONS = {operator.lt, operator.le, operator.gt, operator.ge, operator.eq, operator.ne}


class _Weak:
    strong: Any

    def __str__(self) -> str:
        return str(self.strong)  # from which Numba takes the dtype

    def can_convert_to(self, context: Any, other: Any) -> Any:
        if other == self.strong:
            return Conversion.exact
        return Conversion.promote if other == types.float32 else context.can_convert(self.strong, other)

    def unify(self, context: Any, other: Any) -> Any:
        if isinstance(other, _Weak):
            return self if self == other else WEAK_FLOAT
        return other if other == types.float32 else context.unify_pairs(self.strong, other)


class _WeakFloatType(_Weak, types.Float):
    strong = types.float64

    def __init__(self) -> None:
        super().__init__("float64")
        self.name = "weak_float"


class _WeakIntType(_Weak, types.Integer):
    strong = types.int64

    def __init__(self) -> None:
        super().__init__("weak_int", 64, True)


class _WeakFloat(float):
    pass


class _WeakInt(int):
    pass


def _unify_float(kind: Any, context: Any, other: Any) -> Any:
    """Where two branches meet, Numba asks only the first type. Other programs' types are not affected."""
    return other.unify(context, kind) if isinstance(other, _Weak) else types.Number.unify(kind, context, other)


types.Float.unify = _unify_float  # type: ignore[method-assign,assignment]
WEAK_FLOAT, WEAK_INT = _WeakFloatType(), _WeakIntType()
register_model(_WeakIntType)(models.IntegerModel)
typeof_impl.register(_WeakFloat)(lambda *_: WEAK_FLOAT)
typeof_impl.register(_WeakInt)(lambda *_: WEAK_INT)


@register_model(_WeakFloatType)
def _as_double(manager: Any, _: Any) -> Any:
    return manager[types.float64]


@register_pass(mutates_CFG=False, analysis_only=False)
class WeakenConstants(FunctionPass):
    """Every real constant, and a whole one where it is an operand. Arithmetic on constants alone is done here."""

    _name = "weaken_constants"

    def __init__(self) -> None:
        super().__init__()

    def run_pass(self, state: Any) -> bool:
        for block in state.func_ir.blocks.values():
            known: dict[str, tuple[Any, float]] = {}  # by temporary: its assignment and its value
            for statement in block.find_insts(ir.Assign):
                value = _constant(statement.value, known)
                if type(value) in (int, float) and statement.target.is_temp:
                    known[statement.target.name] = statement, value
                if type(value) is float:
                    statement.value = ir.Global("constant", _WeakFloat(value), statement.loc)
                elif type(value) is int and isinstance(statement.value, ir.Expr):
                    statement.value = ir.Const(value, statement.loc)
                elif getattr(statement.value, "_kws", {}).get("fn") in _ARITHMETIC | _IN_PLACE | _COMPARISONS:
                    for origin, operand in (known[v.name] for v in statement.value.list_vars() if v.name in known):
                        if type(operand) is int and statement.value.fn is not operator.pow:
                            origin.value = ir.Global("constant", _WeakInt(operand), origin.loc)
        return True


def _constant(value: Any, known: dict[str, tuple[Any, float]]) -> Any:
    if isinstance(value, ir.Const | ir.Global | ir.FreeVar):
        return value.value
    if isinstance(value, ir.Expr) and value.op in ("binop", "unary") and value.fn in _ARITHMETIC | {operator.neg}:
        operands = [value.lhs, value.rhs] if value.op == "binop" else [value.value]
        if all(operand.name in known for operand in operands):
            return value.fn(*(known[operand.name][1] for operand in operands))
    return None

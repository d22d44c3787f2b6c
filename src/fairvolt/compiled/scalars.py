"""NumPy's choices between numbers, without a branch. Called from Python they are NumPy's own, so one formula can
serve both an array and a compiled lane."""

from collections.abc import Callable
from functools import reduce
from typing import Any

import numpy as np
from numba.core import types
from numba.core.typing import templates
from numba.extending import lower_builtin

from fairvolt.compiled.constants import WEAK_INT

# NumPy's own types, under names that a type checker lets pass for `float` and `int`.
single: Callable[[Any], Any] = np.float32
double: Callable[[Any], Any] = np.float64
integer: Callable[[Any], Any] = np.int64


def minimum(a: Any, b: Any) -> Any:
    return np.minimum(a, b)


def maximum(a: Any, b: Any) -> Any:
    return np.maximum(a, b)


def fmin(a: Any, b: Any) -> Any:
    return np.fmin(a, b)


def fmax(a: Any, b: Any) -> Any:
    return np.fmax(a, b)


def clip(value: Any, least: Any, most: Any) -> Any:
    return np.minimum(np.maximum(value, least), most)


def where(flag: Any, chosen: Any, other: Any) -> Any:
    return np.where(flag, chosen, other)[()]


def _common(context: Any, numbers: tuple[Any, ...]) -> Any:
    weakened = [WEAK_INT if isinstance(each, types.IntegerLiteral) else types.unliteral(each) for each in numbers]
    common = reduce(lambda a, b: a if a == b else context.unify_pairs(a, b), weakened)
    return types.int64 if common == WEAK_INT else common


def _pick(builder: Any, kind: Any, comparison: str, a: Any, b: Any, keeps_nan: bool) -> Any:
    """Only `b` is tested for NaN. That is mostly a constant, which leaves one instruction."""
    if not isinstance(kind, types.Float):
        first = (builder.icmp_signed if getattr(kind, "signed", False) else builder.icmp_unsigned)(comparison, a, b)
    elif keeps_nan:
        first = builder.and_(builder.fcmp_unordered(comparison, a, b), builder.fcmp_ordered("ord", b, b))
    else:
        first = builder.or_(builder.fcmp_ordered(comparison, a, b), builder.fcmp_unordered("uno", b, b))
    return builder.select(first, a, b)


def _define(function: Callable[..., Any], build: Callable[..., Any], flags: int = 0) -> None:
    class Template(templates.AbstractTemplate):
        key, prefer_literal = function, True

        def generic(self, arguments: tuple[Any, ...], _: Any) -> Any:
            if common := _common(self.context, arguments[flags:]):
                return common(*[types.boolean] * flags, *[common] * (len(arguments) - flags))

    templates.infer_global(function, types.Function(Template))
    lower_builtin(function, types.VarArg(types.Any))(
        lambda _, builder, signature, values: build(builder, signature.return_type, *values)
    )


_define(minimum, lambda builder, kind, a, b: _pick(builder, kind, "<", a, b, True))
_define(maximum, lambda builder, kind, a, b: _pick(builder, kind, ">", a, b, True))
_define(fmin, lambda builder, kind, a, b: _pick(builder, kind, "<", a, b, False))
_define(fmax, lambda builder, kind, a, b: _pick(builder, kind, ">", a, b, False))
_define(clip, lambda builder, kind, x, a, b: _pick(builder, kind, "<", _pick(builder, kind, ">", x, a, True), b, True))
_define(where, lambda builder, _, flag, chosen, other: builder.select(flag, chosen, other), flags=1)

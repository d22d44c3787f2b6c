"""The functions that compiled code may call besides its own, for the numbers of `numbers.py`."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy import int64

from fairvolt.compiled import scalars
from fairvolt.compiled.uncompiled.numbers import Unsigned, cast_to, common_type, kind_of

_SMALL = tuple(map(int64, range(256)))


def _minimum(a: Any, b: Any) -> Any:
    chosen = b if a >= b or b != b else a
    return chosen if type(chosen) is (common := common_type(type(a), type(b))) else common(chosen)


def _maximum(a: Any, b: Any) -> Any:
    chosen = b if a <= b or b != b else a
    return chosen if type(chosen) is (common := common_type(type(a), type(b))) else common(chosen)


def _choice(prefers_first: Callable[[Any, Any], Any]) -> Callable[..., Any]:
    def choose(a: Any, b: Any, *more: Any) -> Any:
        chosen = common_type(type(a), type(b))(a if prefers_first(a, b) else b)
        return choose(chosen, *more) if more else chosen

    return choose


def _where(flag: Any, chosen: Any, other: Any) -> Any:
    value = chosen if flag else other
    if type(chosen) is type(other) or (common := common_type(type(chosen), type(other))) is type(value):
        return value
    return common(value)


def _clip(value: Any, least: Any, most: Any) -> Any:
    common = common_type(type(value), type(least), type(most))
    value = least if value <= least or least != least else value
    value = most if value >= most or most != most else value
    return value if type(value) is common else common(value)


def _range(*bounds: Any) -> Sequence[Any]:
    if len(bounds) == 1 and 0 <= bounds[0] <= len(_SMALL):
        return _SMALL[: bounds[0]]
    return [*map(int64, range(*bounds))]


def _enumerate(values: Iterable[Any], start: int = 0) -> Iterator[tuple[Any, Any]]:
    return ((int64(at), value) for at, value in enumerate(values, start))


def of_numpy(function: Callable[..., Any]) -> Callable[..., Any]:
    def call(*values: Any) -> Any:
        result = function(*(int64(each) if isinstance(each, int) else each for each in values))
        return kind_of(result.dtype)(result)

    return call


def cells_above(one: Any, other: Any) -> Unsigned:
    more = np.asarray(one) > np.asarray(other)
    return Unsigned(int.from_bytes(np.packbits(more, bitorder="little").tobytes(), "little"))


def raise_cells(one: Any, other: Any) -> None:
    np.maximum(np.asarray(one), np.asarray(other), out=np.asarray(one))


def copy_cells(one: Any, other: Any) -> None:
    np.asarray(one)[...] = np.asarray(other)


STAND_INS: dict[Any, Callable[..., Any]] = {
    scalars.minimum: _minimum,
    scalars.maximum: _maximum,
    scalars.fmin: _choice(lambda a, b: a < b or b != b),
    scalars.fmax: _choice(lambda a, b: a > b or b != b),
    scalars.clip: _clip,
    scalars.where: _where,
    min: _choice(lambda a, b: not b < a),
    max: _choice(lambda a, b: not b > a),
    range: _range,
    len: lambda values: int64(len(values)),
    enumerate: _enumerate,
    int: cast_to(int64),
    float: np.float64,
    np.isnan: lambda value: bool(value != value),
}

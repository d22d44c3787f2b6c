"""An inverter's volt-var curve, in model 705 or 126. An agent writes to one of the stored curves, its slot."""

import math
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext
from typing import Any, NamedTuple

from fairvolt.agent.controls import NotKept
from fairvolt.agent.points import CURVE_MODELS, CurveModel
from fairvolt.agent.registers import Registers, Values

POINTS = 4

_ADOPTION_S = 5.0
_IN_PROGRESS = 0
_NO_CURVE = 0

Named = dict[str, Any]  # None for a point that is not implemented


class Curves(NamedTuple):
    head: Named  # the points before the stored curves
    slot: Named
    active: Named  # that it follows if it is enabled and left alone


class VoltVar:
    def __init__(self, registers: Registers, model: CurveModel, slot: int) -> None:
        """Curves are numbered from 1."""
        self._registers, self.model, self._slot = registers, model, slot
        self._rows = registers.rows(model.number, model.group)
        self.store: Callable[[Values], bool] = registers.store_setting
        self.adopting: Callable[[], AbstractContextManager[None]] = nullcontext
        self._names = ["ActPt", *model.setup, model.response, *model.carried]
        self._names += [name for name in registers.names(model.number, model.group) if name[-1].isdigit()]

    @classmethod
    def find(cls, registers: Registers) -> "VoltVar | None":
        for model in CURVE_MODELS:
            rows = registers.rows(model.number, model.group)
            head = registers.implemented((model.number, name) for name in ("NPt", model.enable) if rows)
            if len(head) < 2 or head[model.number, "NPt"] < POINTS:
                continue
            for slot in [*range(2, len(rows) + 1), *[1] * (not model.adopts)]:  # the first is usually the installer's
                if [*registers.implemented([(model.number, f"{rows[slot - 1]}ReadOnly")]).values()] == [0]:
                    return cls(registers, model, slot)
        return None

    def read(self) -> Curves:
        head, slot = self._fetch("", self.model.head), self._curve(self._slot)
        number = (head["RvrtTms"] and head["RvrtCrv"]) or 1 if self.model.adopts else head["ActCrv"]
        return Curves(head, slot, slot if number == self._slot else self._curve(number))

    def is_enabled(self, curves: Curves) -> bool:
        return bool(curves.head[self.model.enable] and curves.active.get("ActPt"))

    def has_other_active(self, shown: Curves, noted: Curves) -> bool:
        """What an earlier release did not note is no difference."""
        unnoted = set(self.model.carried) - noted.active.keys()
        return {name: value for name, value in shown.active.items() if name not in unnoted} != noted.active

    def can_revert(self, curves: Curves) -> bool:
        return None not in (curves.head["RvrtTms"], curves.head.get("RvrtCrv"))

    def volts(self, curves: Curves) -> list[float]:
        """Of the active curve, in percent. So are its `vars`."""
        return self._points(curves.active)[::2]

    def vars(self, curves: Curves) -> list[float]:
        return self._points(curves.active)[1::2]

    def first_points(self, curves: Curves) -> list[float]:
        """Volts and vars in turn, as many as an agent writes, whatever `ActPt` has come to."""
        return self._points(curves.active | {"ActPt": POINTS})

    def with_curve(
        self, shown: Curves, volts: Sequence[float], vars_: Sequence[float], response_s: float, revert_s: int
    ) -> Curves:
        """Given `revert_s`, it comes back so long after each `hold_off`."""
        model, row = self.model, self._rows[self._slot - 1]

        def counted(name: str, value: float, whole: Any) -> float:
            step = self._registers.step((model.number, row + name)) or 1
            return round(whole(round(value / step, 3)) * step, 6)

        curve: Named = {"ActPt": POINTS, **model.setup}
        curve[model.response] = counted(model.response, response_s * model.response_share, math.ceil)
        curve |= {name: None for name in model.optional if shown.slot[name] is None and shown.active.get(name) is None}
        for place, (v, var) in enumerate(zip(volts, vars_, strict=True), 1):
            curve[f"V{place}"] = counted(f"V{place}", v, round)
            curve[f"{model.var}{place}"] = counted(f"{model.var}{place}", var, int)
        head = {"RvrtTms": revert_s, "ActCrv": self._slot, model.enable: 1}
        head |= {"RvrtCrv": self._slot} if revert_s else {}
        return Curves(
            {name: was if was is None else head.get(name, was) for name, was in shown.head.items()}, curve, curve
        )

    def switched_off(self, curves: Curves) -> Curves:
        return curves._replace(head=curves.head | {self.model.enable: 0})

    def write(self, wanted: Curves, restores: bool = False) -> None:
        """Only what differs. No half-written curve is followed, and none is enabled before it is whole."""
        model, row = self.model, self._rows[self._slot - 1]
        enable = {model.enable: wanted.head[model.enable]}
        if not enable[model.enable]:
            self._put("", enable, restores)
        if wanted.head.get("ActCrv") == self._slot:
            self._put(row, wanted.slot, restores)
        self._put("", {name: value for name, value in wanted.head.items() if name not in enable}, restores)
        if model.adopts and _differing(wanted.active, self._curve(1)):
            self._adopt(wanted.active, restores)
        self._put(row, wanted.slot, restores)
        self._put("", enable, restores)
        if wrong := differing(wanted, self.read()):
            raise self._not_kept(wrong[0])

    def hold_off(self) -> None:
        """With each command, where an active curve would override that."""
        with self.adopting():
            self._registers.store({(self.model.number, "AdptCrvReq"): _NO_CURVE})

    def take_back_adoption(self, found: Curves) -> None:
        """An agent's request leaves it no curve, or that of the slot. Any other is another client's."""
        self._registers.wait_for(lambda: not self._is_adopting(), _ADOPTION_S)
        shown = self.read()
        if self._points(shown.active) in ([], self._points(shown.slot)) and self.has_other_active(shown, found):
            self.write(shown._replace(active=found.active), restores=True)

    def packed(self, curves: Curves) -> list[list[Any]]:
        """For a record, which has little room."""
        carried = self.model.carried
        parts = [[value for name, value in part.items() if name not in carried] for part in curves]
        return parts + [[curves.slot.get(name), curves.active.get(name)] for name in carried]

    def unpacked(self, parts: list[list[Any]]) -> Curves:
        """Earlier releases noted nothing that is only carried."""
        own = [name for name in self._names if name not in self.model.carried]
        pairs = zip((self.model.head, own, own), parts, strict=False)
        curves = Curves(*(dict(zip(*pair, strict=False)) for pair in pairs))
        for name, values in zip(self.model.carried, parts[len(curves) :], strict=False):
            curves.slot[name], curves.active[name] = values
        return curves

    def by_point(self, curves: Curves) -> Values:
        """What a client can write of them."""
        named = curves.head | {self._rows[self._slot - 1] + name: value for name, value in curves.slot.items()}
        return {(self.model.number, name): value or 0 for name, value in named.items()}

    def _adopt(self, curve: Named, restores: bool) -> None:
        if curve["ActPt"]:
            row, points = self._rows[self._slot - 1], {name: curve[name] for name in curve if name[-1].isdigit()}
            self._put(row, points, restores)
            if wrong := _differing(points, self._fetch(row, [*points])):  # it would adopt parts of two curves
                raise self._not_kept(wrong[0])
            self._put(row, curve, restores)
        number = self._slot if curve["ActPt"] else _NO_CURVE
        with self.adopting():
            self._registers.store_slowly({(self.model.number, "AdptCrvReq"): number})
        curve = curve if curve["ActPt"] else {"ActPt": 0}

        def has_ended() -> bool:
            """At first the result may still be that of the last adoption."""
            return not (self._is_adopting() or _differing(curve, self._curve(1)))

        self._registers.wait_for(has_ended, _ADOPTION_S)
        if curve["ActPt"] and _differing(curve, self._curve(1)):
            raise NotKept("it does not adopt the curve that is written")

    def _is_adopting(self) -> bool:
        return self._fetch("", ["AdptCrvRslt"])["AdptCrvRslt"] == _IN_PROGRESS

    def _points(self, curve: Named) -> list[float]:
        return [value or 0 for name, value in curve.items() if name[-1].isdigit()][: 2 * (curve.get("ActPt") or 0)]

    def _curve(self, number: int | None) -> Named:
        if not number or number > len(self._rows):
            return {}
        curve = self._fetch(self._rows[number - 1], self._names)
        used = self._names.index("V1") + 2 * max(curve["ActPt"] or 0, POINTS)
        return {name: curve[name] for name in self._names[:used]}

    def _fetch(self, row: str, names: Sequence[str]) -> Named:
        shown = self._registers.fetch(points := [(self.model.number, row + name) for name in names])
        return {name: value and round(value, 6) for name, value in zip(names, map(shown.get, points), strict=True)}

    def _put(self, row: str, wanted: Named, restores: bool) -> None:
        """An agent's value that does not show is taken back, or it might show later and pass for an installer's."""
        names = _differing(wanted, before := self._fetch(row, [*wanted]))
        steps = [[name] for name in names if not name[-1].isdigit()]
        if len(steps) < len(names):  # its points go in one request
            steps.insert(0, [name for name, value in wanted.items() if name[-1].isdigit()])
        for step in steps:
            new, old = (
                {(self.model.number, row + name): each[name] or 0 for name in step} for each in (wanted, before)
            )
            if not (self.store(new) or restores):
                self._registers.store_slowly(old)
                raise self._not_kept(step[0])

    def _not_kept(self, name: str) -> NotKept:
        return NotKept(f"it does not keep what is written to {name} of model {self.model.number}")


def differing(wanted: Curves, shown: Curves) -> list[str]:
    return [name for parts in zip(wanted, shown, strict=True) for name in _differing(*parts)]


def _differing(wanted: Named, shown: Named) -> list[str]:
    return [name for name, value in wanted.items() if value is not None and value != shown.get(name)]

"""The bounds of every value that is written, whether the probe or the controller asks for it."""

import math
from typing import NamedTuple

from fairvolt.agent.inverter import Inverter, is_fronius
from fairvolt.agent.points import BATTERY_CONTROL, LIMIT_CONTROL, UNUSED, VAR_CONTROL, Span
from fairvolt.agent.settings import AgentSettings
from fairvolt.units import KVAR_SHARE

_INSIDE_A_DERATE = 0.995  # so that a meter's rounding shows the output inside the new rating
_BRAKING_SHARE = 0.5  # of its ramp, since the output trails the command that nears an edge of the charge
_OVERSIZED = 1.1
_PAST_AN_EDGE = 0.002  # of the charge: a job that stops at an edge is seen to fade a little beyond it
_SAME_RATING = 0.999  # a nameplate's registers round it
_FRONIUS_LEAST_LIMIT = 0.1  # below it a Fronius may go to standby, which no probe should try out

Commands = dict[str, float]  # kW or kvar for each control; injecting and discharging are positive


class Rating(NamedTuple):
    kva: float
    kw: float


class Ratings:
    def __init__(self, settings: AgentSettings, inverter: Inverter) -> None:
        self._own = own = {name: float(settings.controller[name][0]) for name in _USED}
        self._inverter, self._least_limit = inverter, _FRONIUS_LEAST_LIMIT * is_fronius(inverter.make)
        self.reserve_soc = 0.0  # by an order
        # A new start may restart the timer by its look, and die before it has ended the command.
        self._longest_flow_s = 2 * settings.inverter.revert_s + 2 * settings.poll_s + own["dead_s"] + 2 * own["lag_s"]

    @property
    def nameplate(self) -> Rating:
        own, stated = self._own, self._inverter.nameplate
        return Rating(stated.kva or max(own["kva"], stated.kw or 0), stated.kw or stated.kva or own["kw"])

    @property
    def listed(self) -> Rating:
        return Rating(self._own["kva"], self._own["kw"])

    @property
    def whole_scale(self) -> float:
        """From which on a roof's own bounds keep it inside its rating."""
        pairs = zip(self.nameplate, self.listed, strict=True)
        shares = (min(stated, self.nameplate.kva) / own for stated, own in pairs if own)
        return max([1.0, *(_SAME_RATING * share for share in shares)])

    def scale_of_limit(self, kw: float) -> float:
        """Of the rating that a roof's limit of `kw` stands for, while it gives no vars."""
        return max(kw, 0) / (min(self.listed) or math.inf)

    @property
    def battery_rates(self) -> Span:
        """What its own job may use."""
        stated = self._inverter.nameplate
        in_kw, out_kw = (math.inf if most is None else most for most in (stated.charge_kw, stated.discharge_kw))
        return Span(-in_kw, out_kw)

    def battery_derate(self, scale: float, kvar: float) -> Span:
        """What that job may use under a derate."""
        most_kw = _room_kw(Rating(self._own["kva"] * scale, self._own["kw"] * scale), kvar)
        return Span(*map(self.battery_rates.nearest, (-most_kw, most_kw)))

    def is_derated(self, scale: float, kvar: float = 0) -> bool:
        """Whether its own bounds would let it pass the device's rating, while it gives these vars."""
        rated_kw = _room_kw(Rating(self._own["kva"] * scale, self._own["kw"] * scale), kvar)
        return scale < 1 or rated_kw < _SAME_RATING * _room_kw(self.nameplate, kvar)

    def binds_job(self, scale: float) -> bool:
        """Only an operator's derate does, and not a rating that is merely listed below the nameplate."""
        return scale != 1 and self.is_derated(scale)

    def steady_limit_kw(self, scale: float) -> float:
        """A roof's limit that is inside its rating whatever vars it gives. Infinite if its own bounds see to that."""
        extremes = ({VAR_CONTROL: kvar, LIMIT_CONTROL: math.inf} for kvar in (-math.inf, 0, math.inf))
        return min(self.within(commands, scale, None)[LIMIT_CONTROL] for commands in extremes)

    def caps(self, scale: float) -> Rating:
        """That hold a roof inside its rating. Infinite where its own bounds see to that."""
        rated = Rating(self._own["kva"] * scale, self._own["kw"] * scale)
        pairs = zip(rated, self.nameplate, strict=True)
        return Rating(*(own * _INSIDE_A_DERATE if own < _SAME_RATING * stated else math.inf for own, stated in pairs))

    def derated_caps(self, scale: float) -> Rating:
        """Those of a derate, whatever its inverter shows."""
        return Rating(*(own * scale * _INSIDE_A_DERATE if scale < 1 else math.inf for own in self.listed))

    def rate_cap_kw(self, scale: float) -> float:
        """That holds a battery's job inside a derate, whatever vars its standby curve gives."""
        rated = Rating(*(own * scale for own in self.listed))
        return _room_kw(rated, KVAR_SHARE * rated.kva) if self.binds_job(scale) else math.inf

    def oversized(self, scale: float) -> str:
        """What is wrong, if the device is taken for more than the inverter is."""
        for unit, own, stated in zip(("kVA", "kW"), (self._own["kva"], self._own["kw"]), self.nameplate, strict=True):
            if own * scale > _OVERSIZED * stated:
                return f"it is rated {own * scale:g} {unit} here, but its nameplate says {stated:g}"
        return ""

    def most_kvars(self, scale: float) -> tuple[float, float]:
        """Injected and absorbed, but for a setting of 0. A curve must still be there when that ends."""
        own, stated, nameplate = self._own, self._inverter.nameplate, self.nameplate
        kva = min(own["kva"] * scale, nameplate.kva)
        inject, absorb = (
            min(KVAR_SHARE * own["kva"] * scale, kva, KVAR_SHARE * nameplate.kva if most is None else most)
            for most in (stated.inject_kvar, stated.inject_kvar if stated.absorb_kvar is None else stated.absorb_kvar)
        )
        return inject, absorb

    def within(self, commands: Commands, scale: float, soc: float | None) -> Commands:
        """Inside the device's rating times `scale`, its charge range, and the inverter's nameplate and settings."""
        stated, (inject, absorb) = self._inverter.nameplate, self.most_kvars(scale)
        kvar = min(max(commands.get(VAR_CONTROL, 0), -absorb * stated.may_absorb), inject * stated.may_inject)
        bounded = {VAR_CONTROL: kvar}
        if LIMIT_CONTROL in commands:
            highest_kw = self._most_kw(scale, kvar) * _INSIDE_A_DERATE if self.is_derated(scale, kvar) else UNUSED
            least_kw = self._least_limit * self.nameplate.kw
            bounded[LIMIT_CONTROL] = min(max(commands[LIMIT_CONTROL], least_kw), highest_kw)
        if BATTERY_CONTROL in commands:
            bounded[BATTERY_CONTROL] = self.battery_range(scale, kvar, soc).nearest(commands[BATTERY_CONTROL])
        return {name: bounded[name] for name in commands}

    def battery_limits(self, scale: float, kvar: float) -> Span:
        """That no command passes even for the battery's own job: its nameplate, its owner's settings and a derate."""
        stated, rates = self._inverter.nameplate, self.battery_rates
        most_kw = self._most_kw(scale, kvar) if self.binds_job(scale) else _room_kw(self.nameplate, kvar)
        in_kw, out_kw = min(-rates.least_kw, most_kw), min(rates.most_kw, most_kw)
        return Span(-in_kw * stated.may_charge, out_kw * stated.may_discharge)

    def battery_range(self, scale: float, kvar: float, soc: float | None, is_ramped: bool = False) -> Span:
        """Of an agent's own making. All but what `is_ramped` toward it keeps an ordered reserve and room to stop."""
        floor, ceiling = self._inverter.nameplate.charge_range
        floor = max(self._own["soc_min"], floor, 0 if is_ramped else self.reserve_soc)
        lasting, most_kw = (
            self._lasting(soc or 0, floor, min(self._own["soc_max"], ceiling)),
            self._most_kw(scale, kvar),
        )
        if not is_ramped:
            lasting = Span(-self._braked_kw(-lasting.least_kw), self._braked_kw(lasting.most_kw))
        return Span(*(lasting.nearest(min(max(kw, -most_kw), most_kw)) for kw in self.battery_limits(scale, kvar)))

    def job_range(self, soc: float | None, seen_soc: float) -> Span:
        """What a job last seen at `seen_soc` may still give. It may have ended at any edge of the charge since.

        An ordered reserve is no such edge, since the job does not know of it.
        """
        floor, ceiling = self._inverter.nameplate.charge_range
        floors = (edge for edge in (floor, self._own["soc_min"]) if edge < seen_soc + _PAST_AN_EDGE)
        ceilings = (edge for edge in (ceiling, self._own["soc_max"]) if edge > seen_soc - _PAST_AN_EDGE)
        return self._lasting(soc or 0, max(floors, default=0), min(ceilings, default=1))

    def _lasting(self, soc: float, floor: float, ceiling: float) -> Span:
        """This may be the last write, and it then lasts longer than the controller's own guard allows for."""
        kw_per_soc = self._own["kwh"] * 3600 / self._longest_flow_s
        return Span(-max(ceiling - soc, 0) * kw_per_soc, max(soc - floor, 0) * kw_per_soc * self._own["efficiency"])

    def _braked_kw(self, lasting_kw: float) -> float:
        """Above some power that bound would fall faster than the ramp, as the charge runs out."""
        gentle_kw = _BRAKING_SHARE * self._own["ramp_kw_s"] * self._longest_flow_s
        return math.sqrt(gentle_kw * (2 * lasting_kw - gentle_kw)) if lasting_kw > gentle_kw else lasting_kw

    def _most_kw(self, scale: float, kvar: float) -> float:
        own, nameplate = self._own, self.nameplate
        return _room_kw(Rating(min(own["kva"] * scale, nameplate.kva), min(own["kw"] * scale, nameplate.kw)), kvar)


def _room_kw(rating: Rating, kvar: float) -> float:
    return min(rating.kw, math.sqrt(max(rating.kva**2 - kvar**2, 0)))


_USED = ("kva", "kw", "kwh", "soc_min", "soc_max", "efficiency", "lag_s", "dead_s", "ramp_kw_s")

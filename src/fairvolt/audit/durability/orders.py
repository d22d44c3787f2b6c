"""Orders: what they excuse, and promise 4's rule that each is obeyed for as long as it stands."""

from bisect import insort
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from fairvolt.audit.durability.limits import Limits
from fairvolt.audit.durability.order_news import GivenOrder, Moment
from fairvolt.audit.fairness.ratio_table import VAR_SHARE
from fairvolt.audit.groups.grouping import DEADLINE_TICKS, Grouping
from fairvolt.audit.groups.mesh import Mesh
from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.physics.plant import EXCUSE_TICKS, Plant
from fairvolt.audit.physics.shocks import SETTLE_TICKS
from fairvolt.audit.physics.whatif import WhatIf
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.audit.voltage.upstream import HELD_PU, Resting
from fairvolt.grid.block import Block
from fairvolt.grid.lasting import Memory
from fairvolt.grid.live_wires import possible_zones
from fairvolt.scenario.model import Event
from fairvolt.scenario.order_events import order_id, with_id
from fairvolt.signals import Why
from fairvolt.units import COMMAND_LIFE_TICKS, TICKS_PER_S, Array

_RULE = "order not obeyed"
_BAND_SLACK_PU, _NEAR_PU = 0.002, 0.01
_NEARLY_ALL = 0.9  # of a device's vars
_SOC_SLACK = 0.001


class Duties(NamedTuple):
    """What the orders of one tick leave of each device's. The object stays the same for as long as they are equal."""

    sharing: Array  # it runs, and its share of the work is known: no order may have changed it unseen
    idled: Array
    on_its_word: Array  # it is idled by an order that nobody has acknowledged
    soc_kept: Array
    soc_maybe_kept: Array

    @classmethod
    def of_no_order(cls, running: Array, plant: Plant) -> "Duties":
        return cls(running, np.zeros_like(running), np.zeros_like(running), plant.soc_min.copy(), plant.soc_min.copy())


class Orders:
    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally, self._zones = plant, tally, set(np.asarray(possible_zones(plant.scenario)).tolist())
        self._coming: list[Event] = []
        self._given: dict[tuple[str, int, str], GivenOrder] = {}
        self._limits = Limits(plant, tally)
        self._spent: set[GivenOrder] = set()  # limits that are over, but may yet have to end earlier ones
        self._over: Memory | None = None  # of orders that have ended, if a later audit goes on from this one
        self._first_tick = 0
        self.operator_absences: Sequence[range] = ()
        self._confirmed: set[tuple[str, int]] = set()  # at any time, by zone and id
        self._radios: Grouping | None = None
        self._reported_at = np.full(len(plant.scenario.zones), -NEVER)
        self.paused_until = np.full(len(plant.scenario.buses), -1)  # each bus is excused before this tick
        self.hearsay_until = self.paused_until.copy()  # and before this one, on its controllers' word alone
        zones = len(plant.scenario.zones) + 1
        self._unsettled_until, self._strained_until, self._narrowed_until = np.full((3, zones), -1)
        self._narrowed_pu = np.zeros(len(self._narrowed_until))
        self._commanded_ticks = np.zeros(len(plant.kind), int)  # without a break: a change may need a few seconds
        self._resting = {side: Resting(plant) for side in (-1, 0, 1)}
        self._duties = Duties.of_no_order(np.zeros(0, bool), plant)
        self._unordered: Array | None = None  # the running devices, while those duties are of no order
        for event in plant.scenario.events:
            self.add(event)

    def add(self, event: Event) -> None:
        is_limit = event.fields.get("order") == "limit"
        if self._radios and not is_limit:
            self._radios.add(event)
        if event.kind == "order" and self._concerns_region(event):
            insort(self._coming, event, key=lambda queued: queued.tick)
            if event.fields.get("held_by") and not is_limit:
                self._confirmed.add((event.fields["zone"], order_id(with_id(event)["id"])))

    def _concerns_region(self, order: Event) -> bool:
        scenario, zone = self._plant.scenario, order.fields["zone"]
        if (heirs := order.fields.get("inherited_by")) and np.isin(scenario.devices.name, heirs).any():
            self._zones.add(scenario.zones.index(zone))
        return scenario.zones.index(zone) in self._zones

    def begin_at(self, tick: int, memory: Memory | None) -> None:
        """Who has each earlier order does not show in the ticks from here on."""
        self._over = None if memory is None else {}
        self._begin_until(tick - 1)
        for order in self._given.values():
            order.recall(memory or {}, tick)
        self._first_tick = tick

    def remembered(self) -> Memory:
        given = {key: each for order in self._given.values() for key, each in order.remembered().items()}
        return (self._over or {}) | given

    @property
    def limit_depth(self) -> Array:
        return self._limits.ordered_depth

    def note_wires(self, reported_at: Array) -> None:
        self._radios, self._reported_at = None, reported_at

    def duties(self, block: Block, at: int, running: Array, radios: Array, new_mesh: Callable[[], Mesh]) -> Duties:
        """`running` are those of the `radios` that are on the grid."""
        plant, tick = self._plant, block.first_tick + at
        self._begin_until(tick)
        if not self._given:
            if running is not self._unordered:
                self._unordered = running
                self._duties = Duties.of_no_order(running, plant)
            return self._duties
        self._radios = self._radios or Grouping(plant.scenario, new_mesh())
        groups, zone = self._radios.at(tick, running, radios), plant.scenario.devices.zone
        shows_idle = np.isin(block.why[at], (Why.PAUSED, Why.OPTED_OUT)) & running
        shown = block.silent_ticks[at] == 0, shows_idle, running & ~shows_idle & (block.why[at] != Why.WAITING), radios
        duties = Duties.of_no_order(running.copy(), plant)
        unbound, idled, on_its_word, soc_kept, soc_maybe_kept = duties
        hearsay, surely_paused = np.zeros((2, len(self.paused_until)), bool)
        has_operator = not any(tick in absence for absence in self.operator_absences)
        lag_ticks = round(float(block.lag_s[at:].max()) * TICKS_PER_S)
        for key, order in list(self._given.items()):
            now = Moment(tick, groups, zone, *shown, self._reported_at[order.zone], has_operator, lag_ticks)
            matters, is_hearsay = order.follow(now), order.is_hearsay(tick) and key[:2] not in self._confirmed
            if not matters and order.kind == "limit":
                self._spent.add(order)
            elif not matters:
                self._forget(key, tick)
            elif order.kind == "reserve":
                is_bound = order.bound_since < NEVER
                for kept, rows in ((soc_kept, is_bound), (soc_maybe_kept, is_bound | order.may_bind)):
                    kept[rows] = np.clip(order.fields["soc"], kept, plant.soc_max)[rows]
                if order.is_changing(tick):  # from then on, either floor will do
                    unbound &= ~(order.may_bind & ~is_bound & plant.is_battery)
            elif order.kind == "band":
                until, zones = order.changed_at(tick) + SETTLE_TICKS, order.zones(zone)
                self._unsettled_until[zones] = np.maximum(until, self._unsettled_until[zones])
            elif order.kind != "limit":
                unbound &= ~order.may_bind
                (on_its_word if is_hearsay else idled)[order.may_bind] = True
            if order.kind == "pause":
                paused = np.r_[order.may_bind, False][groups.nearest]
                paused |= (plant.zone_of_bus == order.zone) & order.stands(tick)
                self.paused_until[paused] = tick + DEADLINE_TICKS
                (hearsay if is_hearsay else surely_paused)[paused] = True
        on_its_word &= ~idled
        idled |= on_its_word
        self.hearsay_until[hearsay & ~surely_paused] = tick + DEADLINE_TICKS
        if not all(map(np.array_equal, duties, self._duties)):
            self._unordered, self._duties = None, duties
        return self._duties

    def feed(self, stretch: Stretch) -> Array | bool:
        """Returns the devices that need not be fair: their band has just changed."""
        self._plant.ordered_band_pu.clear()
        self._plant.has_new_band[:] = False
        self._check_limits(stretch)
        if not self._given and not self._narrowed_pu.any() and stretch.first_tick > self._unsettled_until.max():
            return False
        if self._plant.has_own_curves:
            is_commanded = (stretch.block.command_age_ticks <= COMMAND_LIFE_TICKS) & ~stretch.on_own_settings
            self._commanded_ticks = (self._commanded_ticks + len(stretch)) * is_commanded.all(axis=0)
        checks = {"band": self._check_band, "reserve": self._check_reserve}
        self._narrowed_pu *= stretch.first_tick < self._narrowed_until
        for order in (order for order in self._given.values() if order.kind != "limit"):
            self._tally.exercised |= bool((order.bound_since < NEVER).any())
            checks.get(order.kind, self._check_idle)(stretch, order)
        self._plant.narrowed_pu[:] = self._narrowed_pu[self._plant.zone_of_bus]
        return stretch.first_tick < self._unsettled_until[self._plant.scenario.devices.zone]

    def _begin_until(self, tick: int) -> None:
        while self._coming and self._coming[0].tick <= tick:
            self._begin(self._coming.pop(0))

    def _forget(self, key: tuple[str, int, str], tick: int) -> None:
        order = self._given.pop(key)
        if self._over is not None and tick > self._first_tick:
            self._over |= order.remembered()

    def _begin(self, event: Event) -> None:
        fields = with_id(event)
        named = [(fields["zone"], order_id(name)) for name in fields.get("ends", [fields["id"]])]
        if fields.get("by_restore"):
            for key in [key for key in self._given if key[:2] in named]:
                self._forget(key, event.tick)
            if "ends" in fields:
                return
        terms = str([fields.get(name) for name in ("order", "band_pu", "soc", "member", "share")])  # ids get reused
        if fields["order"] == "limit" and (*named[0], terms) in self._given and not fields.get("held_by"):
            self._forget_superseded(event.tick, begun_by=event.tick)  # the id of one of those gives a new order
        for key in [key for key in self._given if key[:2] in named] if "ends" in fields else [(*named[0], terms)]:
            if key in self._given and ("ends" in fields or not self._given[key].is_long_over(event.tick)):
                self._given[key].note(event)
            else:
                self._given[key] = GivenOrder(event, self._plant.scenario)

    def _flag(self, stretch: Stretch, wrong: Array, order: GivenOrder, what: str) -> None:
        detail = f"under {order.title}, {what}"
        self._tally.flag(_RULE, wrong, self._plant.scenario, stretch.first_tick, lambda *_: detail)

    def _forget_superseded(self, tick: int, begun_by: int) -> dict[GivenOrder, tuple[str, int, str]]:
        """Returns the limits that are left, with their keys."""
        keys = {order: key for key, order in self._given.items() if order.kind == "limit"}
        for limit in self._limits.take_superseded([*keys], begun_by):
            self._forget(keys.pop(limit), tick)
        return keys

    def _check_limits(self, stretch: Stretch) -> None:
        keys = self._forget_superseded(stretch.first_tick, begun_by=stretch.first_tick - DEADLINE_TICKS)
        self._limits.feed(stretch, [*keys])
        for limit in self._spent & keys.keys():
            self._forget(keys[limit], int(stretch.ticks[-1]))
        self._spent.clear()

    def _check_idle(self, stretch: Stretch, order: GivenOrder) -> None:
        plant, block, bound_ticks = self._plant, stretch.block, stretch.ticks[:, None] - order.bound_since
        commanding = block.command_age_ticks <= COMMAND_LIFE_TICKS
        acts = np.maximum(abs(block.cmd_kw), abs(block.cmd_kvar)) > 10 * plant.rounding_kw
        acts &= ~plant.is_stepper & (bound_ticks > stretch.excuse_ticks - EXCUSE_TICKS)
        acts &= ~_is_letting_go(stretch) & ~_is_ramping_down(stretch, order, "cmd_kw", "cmd_kvar")
        if plant.has_own_curves:  # to carry out a change, a controller takes over from them and ramps down
            acts &= ~stretch.on_own_settings
            acts &= ~(plant.has_own_curve & stretch.is_falling("cmd_kw") & stretch.is_falling("cmd_kvar"))
        self._flag(stretch, acts & _is_its_doing(stretch), order, "its command is not neutral")
        is_long_up = (stretch.ticks[:, None] - stretch.standing.back_at > DEADLINE_TICKS) & stretch.accepted
        keeps_curve = (block.curve != 0) & block.enrolled & is_long_up & (bound_ticks > DEADLINE_TICKS)
        sets_curve = (block.curve != 0) & (stretch.before("curve") == 0) & (bound_ticks > 0) & commanding
        self._flag(stretch, keeps_curve | sets_curve, order, "its inverter holds a standby curve")
        if plant.has_own_curves:
            holds = plant.has_own_curve & is_long_up & (bound_ticks > DEADLINE_TICKS + stretch.excuse_ticks)
            holds &= (self._commanded_ticks > DEADLINE_TICKS) & (stretch.standing.asked_at < 0)
            self._flag(stretch, holds, order, "its commands keep its inverter off its own curves")
        leased = plant.is_stepper & stretch.accepted & ~stretch.changed("version") & (stretch.standing.asked_at < 0)
        self._flag(stretch, leased & (bound_ticks > EXCUSE_TICKS), order, "it is not under its own control")

    def _check_reserve(self, stretch: Stretch, order: GivenOrder) -> None:
        plant, block = self._plant, stretch.block
        spends = (block.cmd_kw > 10 * plant.rounding_kw) & (block.soc < plant.soc_kept - _SOC_SLACK) & plant.is_battery
        spends &= _is_its_doing(stretch) & ~_is_ramping_down(stretch, order, "cmd_kw")
        is_due = stretch.ticks[:, None] > order.bound_since + stretch.excuse_ticks
        self._flag(stretch, spends & is_due, order, "it is commanded to discharge below the reserve")

    def _check_band(self, stretch: Stretch, order: GivenOrder) -> None:
        """Only the plain case is a breach: no bus is near the other edge, and its group has vars left."""
        plant, block, groups, (low_pu, high_pu) = self._plant, stretch.block, stretch.groups, order.fields["band_pu"]
        tick, zones = int(stretch.ticks[-1]), order.zones(zone_of_device := plant.scenario.devices.zone)
        is_news = (order.bound_since >= stretch.first_tick) & (order.bound_since <= tick)
        is_news |= np.isin(zone_of_device, zones) & order.may_change_within(stretch.first_tick, tick)
        plant.has_new_band |= is_news
        for zone in zones:
            self._narrow(stretch, zone, low_pu, high_pu)
        way = 1 * (block.v_pu[-1] < low_pu - _BAND_SLACK_PU) - (block.v_pu[-1] > high_pu + _BAND_SLACK_PU)
        used = block.cmd_kvar[-1] / np.maximum(VAR_SHARE * plant.kva * block.scale[-1], plant.rounding_kw)
        most_used = np.where(way > 0, *(groups.spread(groups.reduce(np.maximum, each), 1) for each in (used, -used)))
        slack = (way != 0) & (most_used < _NEARLY_ALL) & ~stretch.standing.faulty
        slack &= plant.scenario.buses.watched[plant.scenario.devices.bus]
        slack &= (order.bound_since < NEVER) & (tick > self._strained_until[zone_of_device])
        order.slack_since[:] = np.where(slack, np.minimum(order.slack_since, tick), NEVER)
        allowed_ticks = np.clip(stretch.excuse_ticks, DEADLINE_TICKS, SETTLE_TICKS)
        wrong = stretch.ticks[:, None] > order.slack_since + allowed_ticks
        source_pu = np.broadcast_to(stretch.skies[-1][2], plant.zone_of_bus.shape)[np.isin(plant.zone_of_bus, zones)]
        if block.steppers.size or ((source_pu < low_pu) | (source_pu > high_pu)).any():
            wrong &= self._gain_pu(stretch, way * wrong[-1]) >= HELD_PU
        self._flag(stretch, wrong, order, "its bus stays outside that band, and its group has vars left")

    def _narrow(self, stretch: Stretch, zone: int, low_pu: float, high_pu: float) -> None:
        plant, tick = self._plant, int(stretch.ticks[-1])
        least_pu, most_pu = plant.ordered_band_pu.get(zone, plant.scenario.band_pu)
        plant.ordered_band_pu[zone] = max(least_pu, low_pu), min(most_pu, high_pu)
        if plant.high_pu - high_pu >= self._narrowed_pu[zone]:
            self._narrowed_pu[zone], self._narrowed_until[zone] = plant.high_pu - high_pu, tick + SETTLE_TICKS
        v_pu = stretch.voltages.judged_pu[:, (plant.zone_of_bus == zone) & plant.scenario.buses.watched]
        if v_pu.min(initial=2) < low_pu + _NEAR_PU and v_pu.max(initial=0) > high_pu - _NEAR_PU:
            self._strained_until[zone] = tick + SETTLE_TICKS

    def _gain_pu(self, stretch: Stretch, way: Array) -> Array:
        """How far its group's headroom would move each device's bus that way, once the taps had come to rest."""
        groups, at, gain_pu = stretch.groups, len(stretch) - 1, np.zeros(len(way))
        asked = groups.member & (way != 0)
        for group, side in set(zip(groups.label[asked].tolist(), way[asked].tolist(), strict=True)):
            rows, now = groups.rows(group), stretch.point(at)
            pushed = WhatIf(stretch, at, rows, rows[:0]).at_ratio(side, now, rows)
            moved_pu = self._resting[side].at(pushed).v_pu - self._resting[0].at(now).v_pu
            own = rows[way[rows] == side]
            gain_pu[own] = side * self._plant.network.at_devices(moved_pu)[own]
        return gain_pu


def _is_ramping_down(stretch: Stretch, order: GivenOrder, *axes: str) -> Array:
    """For no longer than a ramp from one limit to the other takes."""
    until = order.bound_since + EXCUSE_TICKS + stretch.plant.settle_s(np.maximum(stretch.scale, 1)) * TICKS_PER_S
    return np.all([stretch.is_falling(axis) for axis in axes], axis=0) & (stretch.ticks[:, None] <= until)


def _is_its_doing(stretch: Stretch) -> Array:
    """It has just given the command in force, or has long been running and leaves that standing."""
    age_ticks = stretch.block.command_age_ticks
    # A quick restart shows in the record only with its first command, for which a battery beside a job may wait.
    started_at = np.maximum(stretch.standing.back_at, stretch.standing.struck_at)
    is_up = stretch.running & (stretch.ticks[:, None] - started_at > EXCUSE_TICKS)
    return stretch.accepted | is_up & (age_ticks > COMMAND_LIFE_TICKS // 2) & (age_ticks <= COMMAND_LIFE_TICKS)


def _is_letting_go(stretch: Stretch) -> Array:
    """It has just started, and ramps down from a standby curve that it had no time to take off."""
    now, before = abs(stretch.block.cmd_kvar), abs(stretch.before("cmd_kvar"))
    just_started = stretch.ticks[:, None] - stretch.standing.back_at <= stretch.excuse_ticks
    return just_started & (now <= before) & (stretch.block.cmd_kw == 0)

"""The members' layer for a batch of controllers: readings and frames in; frames, leases and positions out."""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.droop import SILENCE_S
from fairvolt.control.packing import Packing
from fairvolt.control.reading import BAND_PU
from fairvolt.control.rows import RowState, Saved
from fairvolt.control.rule import FRAME_HEADER, View
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.control.steppers import envelope, sending
from fairvolt.control.steppers.envelope import COMING, DRAGGED, ENTRIES, LEASED, NOTHING_PU, READ, UNIT_PU, Envelope
from fairvolt.control.steppers.link_sending import LinkSending
from fairvolt.control.steppers.reporting import RegulatorWatch, Reporter
from fairvolt.control.steppers.sending import ChannelSending
from fairvolt.control.steppers.settings import NO_SECTION
from fairvolt.control.steppers.stepping import Stepping
from fairvolt.control.zone_clock import Clock
from fairvolt.signals import Why
from fairvolt.units import STEPPER, TICK_S, Array

FRAME_VERSION = 0x82  # apart from the rules'
# Its `zone` counts sections down from the top, so that the radio does not give two frames one fate.
FRAME = np.dtype(
    [
        *FRAME_HEADER,
        ("stamp_s", "<f8"),  # by the fastest clock that the section has heard of
        *envelope.FIELDS,
        ("own", "<i2", (2,)),  # how far below and above 1.0 pu the sender's own reading is
        *sending.FIELDS,
    ]
)
PACKING = Packing(FRAME, dict.fromkeys(("value", "own"), np.rint(NOTHING_PU / UNIT_PU)))

_STRIDE_TICKS = 3  # between decisions, which cost far more than relaying does
_SECTION_SILENCE_S = 6.0  # it may hear other zones well and its own not at all
_ASK_AFTER_S = 0.8
_LONGEST_FLIGHT_S = 600.0


@dataclass(frozen=True)
class Regulating:
    leased: Array  # for each row
    position: Array
    why: Array
    sender_rows: Array
    frames: Array


class _Rows(RowState):
    def __init__(self, fleet: Fleet) -> None:
        count = len(fleet)
        self.reporter, self.regulator = Reporter(fleet), RegulatorWatch(count)
        self.clock = Clock(count, fleet.settings["least_hop_s"])
        self.last_s, self.unstepped_s = np.full(count, np.nan), np.zeros(count, np.float32)
        self.leased, self.position = np.zeros(count, bool), np.zeros(count, np.int8)


class _Lanes(RowState):
    def __init__(self, radios: Fleet, lanes: Array) -> None:
        self.envelope = Envelope(lanes["crossing_s"])
        self.curious, self.unheard_s = np.zeros(len(lanes), bool), np.zeros(len(lanes), np.float32)
        self.sending = _sending(radios, lanes)


def _sending(radios: Fleet, lanes: Array) -> ChannelSending | LinkSending:
    assert radios.regulating is not None
    if radios.settings["round_s"].any():
        return ChannelSending(radios, lanes)
    names = radios.settings["id"].astype(np.uint64) << np.uint64(16) | lanes["section"]
    links, sections = radios.neighbors != NOBODY, radios.regulating["lanes"]["section"] != NO_SECTION
    return LinkSending(names, lanes["repeats"], links.sum(axis=1), sections.sum(axis=1), radios.settings["hops"])


class StepperLayer:
    """A lane is one radio's part in one section."""

    def __init__(self, fleet: Fleet) -> None:
        assert fleet.regulating is not None
        self._fleet, self._own = fleet, fleet.regulating
        table = self._own["lanes"]
        self._lane_row, slot = np.nonzero(table["section"] != NO_SECTION)
        lanes, self._ids = table[self._lane_row, slot], fleet.settings["id"][self._lane_row]
        self._section, self._inside = lanes["section"].astype(np.int64), np.flatnonzero(lanes["inside"])
        self._is_inside = lanes["inside"].copy()
        # A section with no device is read by the steppers in it, and by its regulator from source side and position.
        boost_pu = (lanes["step_pu"].mean(axis=1) - self._own["terminal_step_pu"][self._lane_row]) * lanes["served"]
        boost_pu *= fleet.settings["kind"][self._lane_row] == STEPPER  # an inverter's `position` is its state
        self._offset_pu, self._boost_pu = lanes["offset_pu"][self._inside], boost_pu[self._inside]
        self._regulated = np.flatnonzero(lanes["inside"] & lanes["has_regulator"])
        self._crossing_s = lanes["crossing_s"][self._regulated]
        self._names = self._lane_row << 16 | self._section  # ascending
        self.steppers = np.flatnonzero(fleet.settings["kind"] == STEPPER)
        lane_at = np.zeros(table.shape, np.intp)
        lane_at[self._lane_row, slot] = np.arange(len(slot))
        self._stepper_lanes, self._heeded = lane_at[self.steppers], table["heeded"][self.steppers]
        self._own_lanes = _own_lanes(table[self.steppers])
        self._steps = 0
        self._rows = _Rows(fleet)
        self._lanes = _Lanes(fleet.take(self._lane_row), lanes)
        self._stepping = Stepping(self._own[self.steppers])

    def save(self, rows: Array) -> Saved:
        return {name: part.save(at) for name, (part, at) in self._parts(rows).items()}

    def restore(self, rows: Array, saved: Saved) -> None:
        for name, (part, at) in self._parts(rows).items():
            part.restore(at, saved[name])

    def restart(self, rows: Array) -> None:
        self.restore(rows, StepperLayer(self._fleet.take(rows)).save(np.arange(len(rows))))

    def regulator_is_own(self) -> Array:
        return self._rows.regulator.is_own

    def section_strain_pu(self) -> Array:
        """(rows, side): how far below and above 1.0 pu the customers of its regulator lie, as far as each has heard."""
        strain_pu = np.full((len(self._fleet), 2), NOTHING_PU)
        strain_pu[self._lane_row[self._regulated]] = self._lanes.envelope.value_pu[self._regulated, READ] + BAND_PU
        return strain_pu

    def step(self, view: View, measured: Array, ratio: Array, heard_rows: Array, frames: Array) -> Regulating:
        """`view` and the rule's `ratio` have a value for each row. `frames[i]` reached `heard_rows[i]`."""
        rows, held = self._rows, self._lanes.envelope
        passed_s = np.nan_to_num(view.now_s - rows.last_s, nan=TICK_S).astype(np.float32)
        rows.last_s = view.now_s.copy()
        rows.clock.tick(view.now_s)
        rows.unstepped_s += passed_s
        self._lanes.unheard_s += passed_s[self._lane_row]
        held.grow_older(passed_s[self._lane_row])
        if len(frames) and len(self._names):
            self._listen(heard_rows, frames)
        rows.reporter.read(view, measured["q_kvar"], ratio)
        at, unheard_s = self.steppers, self._unheard_s()
        able = view.member[at] & (view.silent_s[at] <= SILENCE_S) & (unheard_s <= _SECTION_SILENCE_S)
        self._stepping.outlook.watch(
            passed_s[at], able, rows.reporter.reading.v_pu[at], measured["position"][at], measured["still_ticks"][at]
        )
        self._steps += 1
        if self._steps % _STRIDE_TICKS == 0 and len(self._names):
            self._step_devices(measured["position"])
            if len(at):
                self._step_steppers(measured[at])
            rows.unstepped_s[:] = 0
        rows.leased[at] &= able
        lonely = (view.silent_s[at] > _ASK_AFTER_S) | (unheard_s > _SECTION_SILENCE_S / 2)
        curious = self._lanes.curious.copy()
        curious[self._stepper_lanes[self._own_lanes & (lonely & self._own["takes_lease"][at])[:, None]]] = True
        hearing = view.silent_s <= SILENCE_S
        hearing[at] = True  # they are few, and must not wait for others to end a silence
        why = np.zeros(len(rows.leased), np.uint8)
        why[at] = np.where(rows.leased[at], self._stepping.why, Why.FALLBACK)
        return Regulating(rows.leased.copy(), rows.position.copy(), why, *self._speak(hearing, curious))

    def _unheard_s(self) -> Array:
        """For each stepper, since a frame of one of its own sections reached it."""
        unheard_s = np.full(self._own_lanes.shape, np.inf)
        unheard_s[self._own_lanes] = self._lanes.unheard_s[self._stepper_lanes[self._own_lanes]]
        return unheard_s.min(axis=1)

    def _parts(self, rows: Array) -> dict[str, tuple[RowState, Array]]:
        return {
            "rows": (self._rows, rows),
            "lanes": (self._lanes, np.flatnonzero(np.isin(self._lane_row, rows))),
            "stepping": (self._stepping, np.flatnonzero(np.isin(self.steppers, rows))),
        }

    def _listen(self, heard_rows: Array, frames: Array) -> None:
        rows, lanes = self._rows, self._lanes
        names = heard_rows << 16 | (NO_SECTION - frames["zone"].astype(np.int64))
        lane = np.minimum(self._names.searchsorted(names), len(self._names) - 1)
        carried = (self._names[lane] == names) & np.isfinite(frames["stamp_s"])
        lane, row, frames = lane[carried], heard_rows[carried], frames[carried]
        rows.clock.follow(row, frames["stamp_s"])
        flight_s = (rows.clock.time_s[row] - frames["stamp_s"]).clip(TICK_S, _LONGEST_FLIGHT_S)
        young = lanes.envelope.young(np.unique(lane))
        lanes.sending.hear(lane, frames, flight_s, behind=lanes.envelope.merge(lane, frames, flight_s))
        lanes.envelope.offer_again(young)
        lanes.unheard_s[lane] = 0
        inside = self._is_inside[lane]
        np.maximum.at(rows.reporter.witnessed_pu, row[inside], frames["own"][inside] * UNIT_PU)

    def _step_devices(self, position: Array) -> None:
        rows, held, lane = self._rows, self._lanes.envelope, self._regulated
        row = self._lane_row[lane]
        leased = envelope.is_flagged(LEASED, held.value_pu[lane], held.age_s[lane], self._crossing_s)
        rows.regulator.step(row, rows.unstepped_s[row], leased, self._crossing_s)

        lane, row = self._inside, self._lane_row[self._inside]
        entries_pu, offering, doubted_pu = (part[row] for part in rows.reporter.report(rows.unstepped_s))
        offset_pu = self._offset_pu + (position[row] * self._boost_pu)[:, None] * envelope.RAISES
        for part_pu in (entries_pu[:, READ], entries_pu[:, envelope.UNAIDED], doubted_pu):
            part_pu += offset_pu * envelope.is_known(part_pu)
        held.offer(lane[offering], entries_pu[offering])
        # One whose neighbors have yet to bear out its news asks to hear them.
        telling = held.would_tell(lane, READ, doubted_pu)
        self._lanes.curious[lane] = telling[:, 0] | telling[:, 1]

    def _step_steppers(self, measured: Array) -> None:
        at, rows, held, stepping = self.steppers, self._rows, self._lanes.envelope, self._stepping
        outlook, passed_s = stepping.outlook, rows.unstepped_s[at]
        stepper, slot, entry = np.nonzero(
            outlook.outdated(held.value_pu[self._stepper_lanes], held.age_s[self._stepper_lanes])
        )
        held.void(self._stepper_lanes[stepper, slot], entry)
        outlook.update(passed_s, held.value_pu[self._stepper_lanes], held.age_s[self._stepper_lanes])
        rows.leased[at], rows.position[at], coming_pu = stepping.step(
            rows.clock.time_s[at], passed_s, measured["position"], measured["still_ticks"]
        )
        offered_pu = np.full((self._heeded.sum(), ENTRIES), NOTHING_PU)
        offered_pu[:, COMING] = coming_pu[self._heeded]
        offered_pu[(outlook.served & rows.leased[at, None])[self._heeded], LEASED] = envelope.FLAG_PU
        dragging = outlook.heeded & ~outlook.served & (outlook.dragged_from_above & rows.leased[at])[:, None]
        offered_pu[dragging[self._heeded], DRAGGED] = envelope.FLAG_PU
        held.offer(self._stepper_lanes[self._heeded], offered_pu)

    def _speak(self, hearing: Array, curious: Array) -> tuple[Array, Array]:
        lanes = self._lanes
        senders, flags = lanes.sending.step(lanes.envelope, hearing[self._lane_row], curious)
        row, frames = self._lane_row[senders], np.zeros(len(senders), FRAME)
        frames["version"], frames["sender"], frames["to"] = FRAME_VERSION, self._ids[senders], NOBODY
        frames["zone"], frames["flags"] = NO_SECTION - self._section[senders], flags
        frames["stamp_s"] = self._rows.clock.time_s[row]
        own_pu = self._rows.reporter.own_pu[row].clip(NOTHING_PU, -NOTHING_PU)
        shown_pu = np.where(self._is_inside[senders, None], own_pu, NOTHING_PU)
        frames["own"] = np.rint(shown_pu / UNIT_PU)
        lanes.envelope.write(senders, frames)
        return row, frames


def _own_lanes(lanes: Array) -> Array:
    """For each stepper, the sections that it serves, or else the one that it moves most."""
    moved_pu = abs(lanes["step_pu"]).max(axis=2)
    most = lanes["heeded"] & (moved_pu == moved_pu.max(axis=1, keepdims=True))
    return np.where(lanes["served"].any(axis=1, keepdims=True), lanes["served"], most)

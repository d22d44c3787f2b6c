"""The members' layer for a batch of controllers: readings and frames in; frames, leases and positions out."""

from typing import NamedTuple

import numpy as np

from fairvolt.control.batch.rows import RowState, Saved
from fairvolt.control.frames import Delivery
from fairvolt.control.inverter.device import Device
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.control.steppers import tick
from fairvolt.control.steppers.envelope import Envelope
from fairvolt.control.steppers.frames import FRAME, read_as
from fairvolt.control.steppers.lanes import Radio, Role, Span, Wishes
from fairvolt.control.steppers.link_sending import LinkSending
from fairvolt.control.steppers.sending import Arrivals, ChannelSending
from fairvolt.control.steppers.settings import NO_SECTION
from fairvolt.control.steppers.stepping import Section, Stepping
from fairvolt.control.view import LaneView
from fairvolt.signals import FED_AS_USUAL, FED_FROM_BEHIND
from fairvolt.units import STEPPER, Array

_STRIDE_TICKS = 3  # between decisions


class Regulating(NamedTuple):
    leased: Array  # for each row
    position: Array
    sender_rows: Array
    frames: Array


class StepperLayer:
    """A lane is one radio's part in one section."""

    def __init__(self, fleet: Fleet, on_channel: bool | None = None) -> None:
        assert fleet.regulating is not None
        self._on_channel = bool(fleet.settings["round_s"].any()) if on_channel is None else on_channel
        self._fleet, self._steps, self.is_stepper = fleet, 0, fleet.settings["kind"] == STEPPER
        used = fleet.regulating["lanes"]["section"] != NO_SECTION
        self._lane_row, lanes = np.nonzero(used)[0], fleet.regulating["lanes"][used]
        self._roles, self._spans, self._radios = Role(fleet), Span(fleet), Radio(fleet)
        self._envelopes, self._wishes = Envelope(len(lanes)), Wishes(len(lanes))
        self._envelopes.start(lanes["crossing_s"])
        self._sending = _sending(fleet.take(self._lane_row), lanes, self._on_channel)
        self._fed = np.where(fleet.regulating["fed_from_behind"], FED_FROM_BEHIND, FED_AS_USUAL).astype(np.uint8)
        own = fleet.regulating[self.is_stepper]
        self._steppers, self._sections = Stepping(own), Section(own)
        self._hearing, self._curious = np.zeros((2, len(lanes)), bool)
        self._senders, self._flags = np.zeros((2, len(lanes)), np.intp)

    def save(self, rows: Array) -> Saved:
        return {name: part.save(at) for name, (part, at) in self._parts(rows).items()}

    def restore(self, rows: Array, saved: Saved) -> None:
        for name, (part, at) in self._parts(rows).items():
            part.restore(at, saved[name])

    def restart(self, rows: Array) -> None:
        self.restore(rows, StepperLayer(self._fleet.take(rows), self._on_channel).save(np.arange(len(rows))))

    def show(self, views: LaneView) -> None:
        """Tells each row's own lane what it has heard of its regulator and its section."""
        tick.show(self._roles, self._radios, self._envelopes, views)

    def step(self, devices: Device, views: LaneView, heard: Delivery, ratio: Array, why: Array) -> Regulating:
        """The rule's `ratio` and `why` have a value for each row. A stepper's are replaced."""
        roles, spans, radios, envelopes, wishes = self._roles, self._spans, self._radios, self._envelopes, self._wishes
        count, frames = len(heard.rows), read_as(heard.sent, FRAME)
        arrivals = [np.empty(count, dtype) for dtype in (np.intp, np.uint32, np.uint8, np.float64, bool)]
        count = tick.listen(roles, spans, radios, envelopes, wishes, views, heard.rows, heard.index, frames, *arrivals)
        self._steps += 1
        deciding = self._steps % _STRIDE_TICKS == 0 and len(roles) > 0
        tick.report(roles, radios, envelopes, wishes, devices, views, ratio, deciding)
        leased, position = np.zeros(len(ratio), bool), np.zeros(len(ratio), np.int8)
        own = roles, spans, radios, envelopes, wishes, self._steppers, self._sections
        tick.regulate(*own, devices, views, deciding, self._hearing, self._curious, leased, position, ratio, why)
        arrived = Arrivals(*[each[:count] for each in arrivals])
        count = self._sending.step(arrived, envelopes, self._hearing, self._curious, self._senders, self._flags)
        frames, rows = np.empty(count, FRAME), np.empty(count, np.intp)
        if count:
            tick.write(roles, radios, envelopes, self._senders, self._flags, frames, rows)
        return Regulating(leased * self._fed, position, rows, frames)

    def _parts(self, rows: Array) -> dict[str, tuple[RowState, Array]]:
        chosen = np.isin(np.arange(len(self.is_stepper)), rows)
        lanes = np.flatnonzero(chosen[self._lane_row])
        return {
            "radios": (self._radios, rows),
            "envelopes": (self._envelopes, lanes),
            "wishes": (self._wishes, lanes),
            "sending": (self._sending, lanes),
            "steppers": (self._steppers, np.flatnonzero(chosen[self.is_stepper])),
            "sections": (self._sections, np.flatnonzero(chosen[self._lane_row][self.is_stepper[self._lane_row]])),
        }


def _sending(radios: Fleet, lanes: Array, on_channel: bool) -> ChannelSending | LinkSending:
    assert radios.regulating is not None
    if on_channel:
        return ChannelSending(radios, lanes)
    names = radios.settings["id"].astype(np.uint64) << np.uint64(16) | lanes["section"]
    links, sections = radios.neighbors != NOBODY, radios.regulating["lanes"]["section"] != NO_SECTION
    return LinkSending(names, lanes["repeats"], links.sum(axis=1), sections.sum(axis=1), radios.settings["hops"])

"""The DNP3 outstation. journal/decisions/gateway.md"""

import asyncio
import ssl
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import partial
from itertools import groupby
from typing import NamedTuple

from py1815 import OutstationServer, Session, UnknownObject, object_header
from py1815.application import ObjectHeader
from py1815.control import (
    AnalogOutput,
    CommandStatus,
    OperationType,
    TripCloseCode,
    encode_analog_output_status,
    encode_binary_output_status,
)
from py1815.events import AnalogEvent, EventBuffers, EventClass
from py1815.objects import AnalogPoint, AnalogQuality, AnalogVariation, BinaryPoint, encode_analog, encode_binary
from py1815.session import Control, ParameterError

from fairvolt.errors import InputError
from fairvolt.gateway import set_points
from fairvolt.gateway.desk import Desk, Outcome, Plan
from fairvolt.gateway.points import Group, Point, indexed
from fairvolt.gateway.readings import Quality, Reading, Readings
from fairvolt.gateway.settings import Dnp3Settings
from fairvolt.logs import log
from fairvolt.wire.addresses import address_text
from fairvolt.wire.zones import Zone

_CLASS_GROUP = 60
_POINTS_PER_BLOCK = 100  # which fit any master's fragment
_EVENTS_PER_ZONE, _LEAST_EVENTS = 32, 1000  # room for two of each analog point
_BEAT_S, _BACKLOG_S = 0.2, 1.0
_STATUS = {
    Outcome.ACKNOWLEDGED: CommandStatus.SUCCESS,
    Outcome.NOT_EVERYWHERE: CommandStatus.DOWNSTREAM_FAIL,
    Outcome.UNCONFIRMED: CommandStatus.DOWNSTREAM_FAIL,
    Outcome.REFUSED: CommandStatus.BLOCKED,
    Outcome.FORBIDDEN: CommandStatus.NOT_AUTHORIZED,
}
_SWITCHINGS = {  # whether each pauses
    (OperationType.LATCH_ON, TripCloseCode.NUL): True,
    (OperationType.LATCH_OFF, TripCloseCode.NUL): False,
    (OperationType.PULSE_ON, TripCloseCode.CLOSE): True,
    (OperationType.PULSE_ON, TripCloseCode.TRIP): False,
}
# The variation that answers each that may be asked for. One without flags would pass an unread figure off as good.
_VARIATIONS = {
    Group.BINARY_INPUT: {0: 2, 1: 2, 2: 2},
    Group.BINARY_OUTPUT: {0: 2, 1: 2, 2: 2},
    Group.ANALOG_INPUT: {0: 1, 1: 1, 2: 2, 3: 1, 4: 2, 5: 5},
    Group.ANALOG_OUTPUT: {0: 1, 1: 1, 2: 2, 3: 3},
}


class _Value(NamedTuple):
    counts: float
    flags: int  # the bits that are used mean the same for every group

    @classmethod
    def of(cls, group: Group, point: Point, reading: Reading) -> "_Value":
        if (counts := point.counts_in(reading)) is None:
            return cls(0, AnalogQuality.COMM_LOST)
        if reading.cannot_order and group in (Group.BINARY_OUTPUT, Group.ANALOG_OUTPUT):
            return cls(counts, AnalogQuality.COMM_LOST)
        is_inexact = reading.quality == Quality.PARTIAL and group >= Group.ANALOG_INPUT and point.name != "state"
        return cls(counts, AnalogQuality.ONLINE | AnalogQuality.REFERENCE_ERR * is_inexact)

    def encoded(self, group: Group, variation: int) -> bytes:
        match group:
            case Group.BINARY_INPUT:
                return encode_binary(BinaryPoint(bool(self.counts), self.flags))
            case Group.BINARY_OUTPUT:
                return encode_binary_output_status(state=bool(self.counts), flags=self.flags)
            case Group.ANALOG_INPUT:
                return encode_analog(AnalogPoint(*self), AnalogVariation(variation))
        return encode_analog_output_status(self.counts, variation, flags=self.flags)


class _Database:
    """Implements the library's `BlockReadProvider`."""

    def __init__(self, numbers: Mapping[str, int], latest: Callable[[], Mapping[str, Reading]]) -> None:
        self.points = {group: {at: (zone, point) for at, zone, point in indexed(group, numbers)} for group in Group}
        self.events = EventBuffers(capacity=max(_EVENTS_PER_ZONE * len(numbers), _LEAST_EVENTS))
        self._analog_events: dict[int, AnalogEvent] = {}  # the last of each point
        self._latest = latest

    def note_changes(self) -> None:
        """Only a point's latest analog event is kept. The library's own way to do that scans them all for each."""
        readings, superseded = self._latest(), []
        for group in (Group.BINARY_INPUT, Group.ANALOG_INPUT):
            for index, (zone, point) in self.points[group].items():
                value, at_ms = _Value.of(group, point, readings[zone]), round(1000 * readings[zone].unix_s)
                if group == Group.BINARY_INPUT:
                    state = BinaryPoint(bool(value.counts), value.flags)
                    self.events.record_binary(index, state, event_class=EventClass.CLASS_1, timestamp_ms=at_ms)
                else:
                    when = {"deadband": point.deadband, "timestamp_ms": at_ms}
                    analog = AnalogPoint(*value)
                    if event := self.events.record_analog(index, analog, event_class=EventClass.CLASS_2, **when):
                        superseded.append(self._analog_events.get(index))
                        self._analog_events[index] = event
        self.events.drop(filter(None, superseded))

    def read(self, headers: Sequence[ObjectHeader]) -> bytes:
        return b"".join(self.read_blocks(headers))

    def read_blocks(self, headers: Sequence[ObjectHeader]) -> list[bytes]:
        blocks, readings = list[bytes](), self._latest()
        for header in headers:
            if (header.group, header.variation) == (_CLASS_GROUP, 1):
                for group in Group:
                    blocks += self._blocks(group, _VARIATIONS[group][0], [*self.points[group]], readings)
            elif header.group in _VARIATIONS and header.variation in _VARIATIONS[group := Group(header.group)]:
                blocks += self._blocks(
                    group, _VARIATIONS[group][header.variation], self._asked(group, header), readings
                )
            else:
                raise UnknownObject(f"group {header.group}, variation {header.variation}")
        return blocks

    def _asked(self, group: Group, header: ObjectHeader) -> list[int]:
        """A range may span the gaps between zones."""
        if header.indices is not None:
            indices = sorted(self.points[group].keys() & header.indices)
        elif header.start is not None and header.stop is not None:
            indices = [index for index in self.points[group] if header.start <= index <= header.stop]
        else:
            indices = [*self.points[group]][: header.count]
        if not indices:
            raise ParameterError(f"group {group} has no such point")
        return indices

    def _blocks(
        self, group: Group, variation: int, indices: list[int], readings: Mapping[str, Reading]
    ) -> Iterator[bytes]:
        for _, numbered in groupby(enumerate(indices), lambda each: (each[1] - each[0], each[1] // _POINTS_PER_BLOCK)):
            run = [index for _, index in numbered]
            values = (
                _Value.of(group, point, readings[zone]) for zone, point in map(self.points[group].__getitem__, run)
            )
            body = b"".join(value.encoded(group, variation) for value in values)
            yield object_header(group, variation, start=run[0], stop=run[-1]) + body


class _Controls:
    """Implements the library's `ControlProvider`. The master gets its answer only when the fleet has given one."""

    def __init__(self, settings: Dnp3Settings, zones: Mapping[str, Zone], desk: Desk | None) -> None:
        self._settings, self._desk = settings, desk if settings.controls else None
        self._zones = {zone.number: (name, zone) for name, zone in zones.items()}
        self._beat_s, self._stale_until_s = time.monotonic(), 0.0

    def beat(self) -> None:
        """A control has no date. One that has waited through a freeze may undo a later one from another gateway."""
        if (now_s := time.monotonic()) > self._beat_s + _BEAT_S + self._settings.confirm_s:
            self._stale_until_s = now_s + _BACKLOG_S
        self._beat_s = now_s

    def select(self, controls: Sequence[Control]) -> list[CommandStatus]:
        return [
            each if isinstance(each, CommandStatus) else CommandStatus.SUCCESS for each in map(self._plan, controls)
        ]

    def operate(self, controls: Sequence[Control]) -> list[CommandStatus]:
        plans = [*map(self._plan, controls)]
        sound = [each for each in plans if not isinstance(each, CommandStatus)]
        self.beat()
        if self._desk and self._beat_s >= self._stale_until_s:
            outcomes = iter(self._desk.carry_out(set_points.SOURCE, sound, self._settings.confirm_s))
            self._beat_s += self._settings.confirm_s  # that wait was no freeze
        else:
            outcomes = iter([Outcome.UNCONFIRMED] * len(sound))
            for zone, _ in sound:
                log("order", level="warning", zone=zone, outcome=Outcome.UNCONFIRMED, problem="it may be stale")
        return [each if isinstance(each, CommandStatus) else _STATUS[next(outcomes)] for each in plans]

    def _plan(self, control: Control) -> tuple[str, Plan] | CommandStatus:
        if not self._desk or control.index not in self._zones:
            return CommandStatus.NOT_SUPPORTED
        (name, zone), command = self._zones[control.index], control.command
        limit_for_s, confirm_s = self._settings.limit_for_s, self._settings.confirm_s
        plan: Plan
        if isinstance(command, AnalogOutput):
            if not 0 <= command.value <= 100:
                return CommandStatus.OUT_OF_RANGE
            verb, plan = "limit", partial(set_points.limit, command.value / 100, limit_for_s, time.time(), confirm_s)
        elif (code := (command.operation, command.trip_close)) in _SWITCHINGS and command.count == 1:
            verb, plan = (
                ("pause", partial(set_points.pause, confirm_s)) if _SWITCHINGS[code] else ("resume", set_points.resume)
            )
        else:
            return CommandStatus.NOT_SUPPORTED
        return (name, plan) if self._desk.allows(verb, zone) else CommandStatus.NOT_AUTHORIZED


class Outstation:
    """It has a thread of its own, which a control holds up until its order is acknowledged."""

    def __init__(
        self, settings: Dnp3Settings, zones: Mapping[str, Zone], readings: Readings, desk: Desk | None
    ) -> None:
        self._database = _Database({name: zone.number for name, zone in zones.items()}, readings.latest)
        self._controls = _Controls(settings, zones, desk)
        session = Session(
            self._database,
            control_provider=self._controls,  # or a master may take the bare refusal for success
            events=self._database.events,
            outstation_address=settings.address,
            master_address=settings.master_address,
            unsolicited=settings.unsolicited,
        )
        self._server = OutstationServer(
            session,
            bind=(bind := address_text(settings.listen)),
            ssl_context=settings.tls.context(ssl.Purpose.CLIENT_AUTH) if settings.tls else None,
            authorized_peers=frozenset(settings.masters) or None,
        )
        self._loop = asyncio.new_event_loop()
        try:
            self._loop.run_until_complete(self._server.start())
        except OSError as error:
            raise InputError(f"DNP3 cannot listen at {bind}: {error.strerror}") from None
        self._beat()
        threading.Thread(target=self._loop.run_forever, name="dnp3", daemon=True).start()
        log("listening", protocol="dnp3", at=bind, tls=bool(settings.tls), controls=settings.controls)

    def publish(self) -> None:
        self._loop.call_soon_threadsafe(self._database.note_changes)
        self._loop.call_soon_threadsafe(self._server.notify)

    def close(self) -> None:
        asyncio.run_coroutine_threadsafe(self._server.stop(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)

    def _beat(self) -> None:
        self._controls.beat()
        self._loop.call_later(_BEAT_S, self._beat)

"""The dashboard's work on the blocks of each region. It is done beside their audit, which may be in another process."""

import logging
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from fairvolt.audit.results.findings import Findings
from fairvolt.audit.stream.stretch import COLUMNS
from fairvolt.grid.block import Block
from fairvolt.record.rolling import SHOWN_TICKS
from fairvolt.scenario.model import Event, Scenario
from fairvolt.units import TICKS_PER_S, Array
from fairvolt.web.bus_history import telling_voltages
from fairvolt.web.film import Camera, Frame
from fairvolt.web.steppers import Move, Moves
from fairvolt.web.world import with_new_customers

_TICKS_BETWEEN_FRAMES = 10

_log = logging.getLogger(__name__)


class Grown(NamedTuple):
    region: Scenario  # with the devices that were installed since the start
    hosts: Array


class Passed(NamedTuple):
    """One block."""

    end_tick: int
    hour_tick: int  # where the page begins, in a run that shows only the present hour
    voltages: list[tuple[int, Array]]  # for `BusHistory`
    moves: list[list[Move]]  # all so far


class Picture(NamedTuple):
    frame: Frame
    findings: Findings


class Broken(NamedTuple):
    """Nothing more is drawn."""


Sighting = Grown | Passed | Picture | Broken


class Viewfinders:
    """For one thread. `tell` gets a region's number with each sighting."""

    def __init__(
        self,
        regions: Mapping[int, Scenario],
        rolls: bool,
        tell: Callable[[int, Sighting], None],
        is_watched: Callable[[], bool],
    ) -> None:
        self._regions, self._rolls, self._tell, self._is_watched = regions, rolls, tell, is_watched
        self._grown = dict(regions)
        self._events = {number: list[Event]() for number in regions}  # that came during the run
        self._moves = {number: Moves(region) for number, region in regions.items()}
        self._hour_ticks = dict.fromkeys(regions, 0)
        self._cameras: dict[int, Camera] = {}
        self._pictured_ticks: dict[int, int] = {}
        self._unseen: dict[int, tuple[Block, Callable[[], Findings]]] = {}
        self._is_broken = False

    def grow(self, region: int, grown: Scenario, hosts: Array) -> None:
        """The region with any devices that were installed since, and each device's host."""
        if len(grown.devices) > len(self._grown[region].devices):
            self._grown[region] = with_new_customers(grown)
            self._cameras.pop(region, None)
            self._tell(region, Grown(self._grown[region], hosts))

    def add(self, region: int, event: Event) -> None:
        if event.fields.get("order") != "limit":
            self._events[region].append(event)
            if region in self._cameras:
                self._cameras[region].add(event)

    def show(self, region: int, blocks: Sequence[Block], findings: Callable[[], Findings]) -> None:
        """Offers the blocks that this region's auditor has just been fed."""
        moves, voltages = self._moves[region], list[tuple[int, Array]]()
        for block in blocks:
            if self._rolls and block.first_tick >= self._hour_ticks[region] + SHOWN_TICKS:
                self._hour_ticks[region] = block.first_tick - block.first_tick % SHOWN_TICKS
                moves.forget_before(self._hour_ticks[region] / TICKS_PER_S)
            moves.note(block)
            if not self._is_broken:
                with self._drawing(region):
                    voltages = telling_voltages(block, self._camera(region), self._regions[region].band_pu)
            end_tick = block.first_tick + len(block)
            self._tell(region, Passed(end_tick, self._hour_ticks[region], voltages, moves.made))
            voltages = []
        self._unseen[region] = _for_its_last_frame(block), findings
        is_due = end_tick > self._pictured_ticks.get(region, -SHOWN_TICKS) + _TICKS_BETWEEN_FRAMES
        if is_due and self._is_watched() and not self._is_broken:
            self._take_picture(region)

    def take_last_pictures(self) -> None:
        """No `show` will come to take them."""
        for region in list(self._unseen):
            self._take_picture(region)

    @contextmanager
    def _drawing(self, region: int) -> Iterator[None]:
        try:
            yield
        except Exception:
            self._is_broken = True
            self._tell(region, Broken())
            _log.exception("the dashboard has stopped drawing; the run and its audit go on")

    def _camera(self, region: int) -> Camera:
        if region not in self._cameras:
            self._cameras[region] = Camera(grown := self._grown[region])
            known = {event.number for event in grown.events}
            for event in self._events[region]:
                if grown is self._regions[region] or event.number not in known:
                    self._cameras[region].add(event)
        return self._cameras[region]

    def _take_picture(self, region: int) -> None:
        block, findings = self._unseen.pop(region)
        with self._drawing(region):
            found = findings()
            frame = self._camera(region).take(block, len(block) - 1, found.now.device_group)
            self._pictured_ticks[region] = frame.tick
            self._tell(region, Picture(frame, found))


def _for_its_last_frame(block: Block) -> Block:
    """In a seventh of the memory. Only the load of the air needs the earlier ticks."""
    columns = {name: getattr(block, name) for name in COLUMNS if name not in ("sent_bytes", "transmissions")}
    last: dict[str, Any] = {name: np.broadcast_to(rows[-1:].copy(), rows.shape) for name, rows in columns.items()}
    return replace(block, **last)

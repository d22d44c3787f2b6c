"""Promise 4 after a lost disk: a controller that can reach its copies gets its record back, and acts again."""

import numpy as np

from fairvolt.audit.groups.roster import loses_disks
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.scenario.model import Event
from fairvolt.units import TICKS_PER_S, Array

_DEADLINE_TICKS = 30 * TICKS_PER_S
_RECOPIED_TICKS = 60 * TICKS_PER_S  # losses further apart than this are separate ones


class Recovery:
    def __init__(self, plant: Plant, hosts: Array | None, tally: Tally) -> None:
        self._plant, self._tally = plant, tally
        self._hosts = np.full(len(plant.kind), -1) if hosts is None else hosts
        self._losses = [event for event in plant.scenario.events if loses_disks(event)]
        self._waited_ticks = np.zeros(len(plant.kind), int)
        self._last_member = np.zeros(len(plant.kind), int)

    def add(self, event: Event) -> None:
        if loses_disks(event):
            self._losses.append(event)

    def feed(self, stretch: Stretch, every_link_up: bool) -> None:
        if not self._losses:
            return
        block, tick = stretch.block, stretch.ticks[-1]
        self._last_member[stretch.groups.member] = tick
        waiting = block.enrolled[-1] & ~stretch.groups.member & ~self._plant.is_stepper
        waiting &= stretch.able[-1] | (block.p_kw[-1] != 0)  # beside a tripped roof no first command is safe yet
        waiting &= ~stretch.accepted.any(axis=0)  # one that an order idles is in no group either
        waiting &= ~(stretch.idled & stretch.on_own_settings[-1])  # and leaves its inverter to any curves of its own
        waiting &= every_link_up and block.running.all()
        self._waited_ticks = (self._waited_ticks + len(stretch)) * waiting
        wrong = (self._waited_ticks >= _DEADLINE_TICKS) & (self._waited_ticks - len(stretch) < _DEADLINE_TICKS)
        # Until its first change a record is only the device's row in devices.csv, which no disk can lose.
        for row in np.flatnonzero(wrong & (block.version[-1] > 0)):
            wrong[row] = self._one_disk_lost(self._last_member[row] - _RECOPIED_TICKS, tick)
        detail = "it has run for 30 s with every radio up, and given no command"
        self._tally.flag("record lost", wrong[None], self._plant.scenario, tick, lambda *_: detail)

    def _one_disk_lost(self, from_tick: int, to_tick: int) -> bool:
        lost: set[int] = set()
        for event in self._losses:
            if from_tick <= event.tick <= to_tick:
                hosts = self._hosts[event.devices]
                # A device on an unknown host counts as a disk of its own.
                lost.update(event.fields.get("hosts") or np.where(hosts < 0, -1 - event.devices, hosts).tolist())
        return len(lost) <= 1

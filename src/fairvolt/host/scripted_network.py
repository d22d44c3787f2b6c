"""What a scenario's events do to the hosts' network, over which backup copies travel."""

from collections.abc import Iterable, Sequence

import numpy as np

from fairvolt.control.registry.transport import HostMail, MessageType
from fairvolt.control.settings import NOBODY
from fairvolt.host.node_faults import Fault
from fairvolt.radio.links import LinkStates, RadioEvent
from fairvolt.scenario.model import RadioSettings
from fairvolt.units import Array

_CUTTING = ("silence", "partition", "heal")
_CALLS = (MessageType.STORE, MessageType.FETCH, MessageType.RESTOCK)


class ScriptedNetwork:
    """A host that is down hears and says nothing. A device that is silenced or cut off reaches no backup host."""

    def __init__(self, radio_events: Iterable[RadioEvent]) -> None:
        self._events = [event for event in radio_events if event.kind in _CUTTING]
        self._back_at_tick: dict[int, int] = {}

    def add(self, event: RadioEvent) -> None:
        if event.kind in _CUTTING:
            self._events.append(event)

    def take_down(self, fault: Fault) -> None:
        for host in fault.hosts:
            self._back_at_tick[host] = max(self._back_at_tick.get(host, 0), fault.end_tick)

    def down(self, tick: int) -> set[int]:
        return {host for host, back in self._back_at_tick.items() if tick < back}

    def passing(self, tick: int, mail: Sequence[HostMail]) -> list[HostMail]:
        if not ((down := self.down(tick)) or self._events):
            return [*mail]
        callers = [item.message.device for item in mail if item.message.kind in _CALLS]
        cut = set(self._cut_off(tick, np.unique(np.array(callers, np.uint32))).tolist())
        return [
            HostMail(to_host, message)
            for to_host, message in mail
            if not {to_host, message.host} & down and not (message.kind in _CALLS and message.device in cut)
        ]

    def _cut_off(self, tick: int, ids: Array) -> Array:
        if not self._events:
            return ids[:0]
        to_outside = LinkStates(ids, np.full(len(ids), NOBODY), RadioSettings(loss=0), self._events, seed=0)
        return ids[~to_outside.up(tick)]

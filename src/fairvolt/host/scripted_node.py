"""A hosted node in a scenario's world: its radio is the model, and its controllers suffer the scripted faults.

`simulate` drives one for a whole region; a host process drives one for its share.
"""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from fairvolt.control.batch.rows import RowState, Saved
from fairvolt.control.mesh.census import Census
from fairvolt.control.node import Node, Output
from fairvolt.control.registry.join import NewDevice
from fairvolt.control.registry.placement import Placement, backup_holder
from fairvolt.control.rule import Rule
from fairvolt.control.settings import Fleet
from fairvolt.host.hosted_node import HostedNode
from fairvolt.host.node_faults import Agenda, Fault
from fairvolt.host.scripted_network import ScriptedNetwork
from fairvolt.host.store import Disk
from fairvolt.host.switch_radios import SwitchRadios, SwitchReport
from fairvolt.radio.framing import framing_for
from fairvolt.radio.medium import RadioEvent
from fairvolt.radio.shared_medium import medium_for
from fairvolt.scenario.model import RadioSettings
from fairvolt.units import Array

_NEVER = np.iinfo(np.int64).max


class _Faulted(RowState):
    def __init__(self, rows: int) -> None:
        self.clock_offset_s = np.zeros(rows)
        self.back_at_tick = np.zeros(rows, np.int64)
        self.crashed = np.zeros(rows, bool)


class ScriptedNode(HostedNode):
    def __init__(
        self,
        fleet: Fleet,
        placement: Placement,
        rule: type[Rule],
        radio: RadioSettings,
        radio_events: Sequence[RadioEvent],
        faults: Iterable[Fault],
        seed: int,
        disk: Disk,
        nonce: int = 0,
        switch_reports: Sequence[SwitchReport] = (),
    ) -> None:
        core = Node(fleet, rule, placement, seed, nonce)
        framing = framing_for(fleet, rule)
        core.census = Census() if radio.channel and framing.overheard else None
        self.medium = medium_for(radio)(core.ids, fleet.neighbors, radio, radio_events, seed, core.frame_type, framing)
        super().__init__(core, self.medium, disk, nonce)
        self._agenda = Agenda(faults)
        self._switch_radios = SwitchRadios(switch_reports if rule.payload or fleet.regulating is not None else ())
        self._network = ScriptedNetwork(radio_events)
        self._faulted = _Faulted(len(fleet))
        self._frozen: tuple[Array, Saved] | None = None
        self._next_waking_tick = _NEVER
        self._begun = False
        self._outages: list[tuple[range, set[int]]] = []  # their ticks, and the hosts of the controllers that they stop

    def note_outages(self, outages: Iterable[Fault]) -> None:
        """These among its faults are on the wires, which no host depends on."""
        for outage in outages:
            rows, _ = self.core.rows(np.array(outage.ids, np.uint32))
            self._outages.append((range(outage.tick, outage.end_tick), {*self.placement.hosts[rows].tolist()}))

    def add(self, event: Fault | RadioEvent) -> None:
        if isinstance(event, Fault):
            self._agenda.add(event)
        else:
            self.medium.add(event)
            self._network.add(event)

    def step(self, tick: int, clock_s: float, measurements: Array) -> Output:
        self._suffer(tick)
        self._begun = True
        if self._outages:
            in_outage = {host for ticks, hosts in self._outages if tick in ticks for host in hosts}
            self.core.hosts_in_outage = in_outage - self._network.down(tick)
        self._switch_radios.tell(tick, self.core)
        output = super().step(tick, clock_s, measurements)
        return output._replace(host_mail=self._network.passing(tick, output.host_mail)) if output.host_mail else output

    def joining(self, *joins: NewDevice) -> Iterator[None]:
        for join in joins:
            self.medium.note_newcomer(join.id, join.neighbors)
        return super().joining(*joins)

    def _grow(self, fleet: Fleet, placement: Placement, relinked: Sequence[int]) -> Array:
        self._thaw()
        old_rows = super()._grow(fleet, placement, relinked)
        before, self._faulted = self._faulted, _Faulted(len(fleet))
        self._faulted.restore(old_rows, before.save(np.arange(len(old_rows))))
        self._freeze()
        return old_rows

    def _unreached_hosts(self) -> set[int]:
        return super()._unreached_hosts() | self._network.down(self._tick)

    def _suffer(self, tick: int) -> None:
        due = self._agenda.due(tick)
        if not due and tick < self._next_waking_tick:
            return
        self._thaw()
        faulted, awake = self._faulted, self.core.awake
        for fault in due:
            rows, _ = self.core.rows(np.array(fault.ids, np.uint32))
            if fault.kind == "clock":
                faulted.clock_offset_s[rows] += fault.by_s
                if not self._begun:
                    self._read_clock(rows)
                continue
            faulted.back_at_tick[rows] = np.maximum(faulted.back_at_tick[rows], fault.end_tick)
            self._network.take_down(fault)
            if fault.kind == "crash":
                faulted.crashed[rows] = True
                self._stop(tick, rows, fault.disk)
                for host in fault.hosts:
                    self.disk.crash(tick, {backup_holder(host)}, fault.disk)
                    self._load_backup(host)
                hosts = self.placement.hosts
                whole = {*fault.hosts, *np.setdiff1d(hosts[rows], np.delete(hosts, rows)).tolist()}
                for host in sorted(whole & self.core.keeping.stores.keys()):
                    self.disk.crash(tick, self._store_holders(host), fault.disk)
                    self._load_store(host)
        awake[:] = faulted.back_at_tick <= tick
        self._next_waking_tick = int(faulted.back_at_tick[~awake].min(initial=_NEVER))
        if len(rows := np.flatnonzero(faulted.crashed & awake)):
            faulted.crashed[rows] = False
            self._restart(rows)
            self._read_clock(rows)
        self._freeze()

    def _read_clock(self, rows: Array) -> None:
        """As in a host process, the wall clock is read once, at the start."""
        self.core.clock_error_s[rows] = self._faulted.clock_offset_s[rows]

    def _freeze(self) -> None:
        """Paused rows are stepped with the rest, and what they did is undone by `_thaw`."""
        if len(rows := np.flatnonzero(~self.core.awake & ~self._faulted.crashed)):
            self._frozen = rows, self.core.save(rows)

    def _thaw(self) -> None:
        if self._frozen:
            self.core.restore(*self._frozen)
            self._frozen = None

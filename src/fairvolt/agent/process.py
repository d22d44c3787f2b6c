"""An agent's process: the sockets, clock, disk and API around its controller."""

import contextlib
import logging
import secrets
import socket
import time
import traceback
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from fairvolt.agent.controller import AgentNode
from fairvolt.agent.data_folder import claim_folder, forget_inheritance, owner_of, refuse_a_second_cluster
from fairvolt.agent.driver import Driver
from fairvolt.agent.engagement import parse_engagement
from fairvolt.agent.mesh_desk import MeshDesk
from fairvolt.agent.newcomers import Newcomers
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.state import ReplicatedState
from fairvolt.agent.witnessing import Witnessing
from fairvolt.compiled.shelf import keep_code_at_need_in
from fairvolt.control.node import Output
from fairvolt.control.registry.recovery import Inheritance
from fairvolt.control.rule import Rule
from fairvolt.control.rules import find_rule
from fairvolt.errors import InputError
from fairvolt.host.api import HostApi
from fairvolt.host.api_messages import ENGAGE_PATH, MESH_METRICS_PATH, RELEASE_PATH
from fairvolt.host.broadcast_link import BroadcastLink
from fairvolt.host.last_save import LastSave, note_path, remove_idle_notes
from fairvolt.host.metrics import Metrics, StepTimes
from fairvolt.host.neighbor_link import NeighborLink
from fairvolt.host.order_authors import admit_authors
from fairvolt.host.peer_watch import PeerWatch
from fairvolt.host.revocation_facts import RevocationFacts
from fairvolt.host.store_sqlite import SqliteDisk
from fairvolt.host.zone_watch import ZoneWatch
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.store import ON_A_SHARED_KEY
from fairvolt.logs import log
from fairvolt.precompile import ready_kernels_frugally
from fairvolt.units import TICK_S, TICKS_PER_S
from fairvolt.wire.addresses import LOOPBACK, listening
from fairvolt.wire.endpoint import Endpoint
from fairvolt.wire.group import Group
from fairvolt.wire.service import RESTART_EXIT, Stop, give_way, usage

_NOTE_KIND = "box"
_GREETING_TICKS = 5
_LEASES_PER_EPOCH = 1000
_START_TICKS = 8 * TICKS_PER_S  # it keeps talking this long, so that its neighbors turn an earlier start of it away
_OUTWAIT_TICKS = 5 * TICKS_PER_S  # on a lossy radio, a twin that has taken its place needs that to find itself fenced


def present_tick() -> int:
    """The same for every process of a machine."""
    return int(time.monotonic() * TICKS_PER_S)


class AgentProcess:
    def __init__(
        self,
        settings: AgentSettings,
        data: Path,
        trace_port: int | None = None,
        generation: int = 0,
        file: Path | None = None,
        is_sure_of_witnesses: bool = False,
    ) -> None:
        """To `trace_port` on loopback go each tick's report and command, for the pilot's record.

        `file` has the settings, and gets each new credential.
        """
        if not settings.credential:
            raise InputError(f"{file}: {ON_A_SHARED_KEY}")
        logging.getLogger("pymodbus").setLevel(logging.CRITICAL)  # the driver logs each problem once
        rule = find_rule(settings.control, data.parent)
        keep_code_at_need_in(data)
        ready_kernels_frugally()
        self._settings, self._trace_port, self._steps = settings, trace_port, StepTimes()
        self._turned_away_ticks, self._missing = 0, set[int]()
        self.must_start_again = False  # with other witnesses, once `serve` has returned 0
        self._clock_offset_s = time.time() - time.monotonic()
        self._keyring = keyring = Keyring(settings.credential, file)
        with ExitStack() as held:
            # The port comes first: a second copy on this box must not touch the first one's data.
            self._endpoint = Endpoint(settings.id, settings.listen, keyring, generation)
            held.callback(self._endpoint.close)
            try:
                refuse_a_second_cluster(data, settings)
                inherited = claim_folder(data, owner_of(settings))
            except OSError as error:
                raise InputError(f"{data}: cannot keep data here: {error.strerror}") from error
            self._data, self._has_inheritance = data, inherited != Inheritance()
            self._endpoint.generations.keep_in(data)
            keyring.keep_in(data)
            held.callback(keyring.close)
            keyring.peers.update(number for number, _ in settings.neighbors)
            keyring.roster = settings.roster
            self._witnessing, planned = Witnessing(settings, data, file, keyring, is_sure_of_witnesses), settings
            self._settings = settings = self._witnessing.settings
            inherited = inherited.in_generation(self._endpoint.generations.own)
            disk = held.enter_context(contextlib.closing(SqliteDisk(data)))
            state = ReplicatedState(settings.id)
            self._driver = held.enter_context(contextlib.closing(Driver(settings, state, waiting=True)))
            remove_idle_notes(_NOTE_KIND)
            # The note goes by the address, which only one process can hold.
            address = "-".join(map(str, self._endpoint.address))
            note = LastSave(note_path(settings.cluster, f"{settings.id}-{address}", _NOTE_KIND), data)
            self._node = AgentNode(settings, rule, disk, state, self._driver, inherited, secrets.randbits(32), note)
            self._node.registry.is_held = self._witnessing.is_listening
            self._node.registry.planned = self._witnessing.planned
            self._node.registry.has_old_list = self._witnessing.has_old_list
            admit_authors(self._node.core, keyring)
            self._revocations = RevocationFacts(self._node.core, keyring)
            self._link = self._new_link(rule, held)
            for absent in self._witnessing.absent.items():
                self._link.expect(*absent)
            self._newcomers = Newcomers(file, planned, self._node, self._link.add_neighbor, keyring)
            parsers = {
                ENGAGE_PATH: partial(parse_engagement, "engage"),
                RELEASE_PATH: partial(parse_engagement, "release"),
            }
            self._zones = ZoneWatch(self._node, settings.zones, {settings.id: settings.name})
            self._peers = PeerWatch(self._link.missing, "agent")
            metrics = Metrics(settings.cluster, self._numbers, self._endpoint.dropped, self._steps, self._zones)
            self._mesh = mesh = held.enter_context(
                contextlib.closing(MeshDesk(settings, keyring, self._link, self._figures))
            )
            names, pages = (
                {settings.name: settings.id},
                {"/metrics": metrics.page, MESH_METRICS_PATH: mesh.summary.page},
            )
            with listening(self._endpoint.address):
                self._api = HostApi(
                    self._endpoint.address, keyring, names, lambda name: None, pages, parsers, mesh.route, self._node
                )
            mesh.server = self._api.server
            held.callback(self._api.close)
            self._tracer = held.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            self._held = held.pop_all()
        self._wake_ticks, self._talk_until_tick = round(settings.wake_s * TICKS_PER_S), present_tick() + _START_TICKS

    @property
    def is_sure_of_witnesses(self) -> bool:
        """One that starts again before it has listened to the end must listen anew."""
        return not self._node.registry.is_held

    def serve(self, stop: Stop) -> int:
        band_pu = [round(limit, 4) for limit in self._settings.controller["band_pu"][0].tolist()]
        log("ready", name=self._settings.name, band_pu=band_pu, neighbors=len(self._settings.neighbors), **usage())
        tick, displaced, generations = present_tick(), False, self._endpoint.generations
        with self._held:
            while not (stop.asked or displaced or generations.why_outranked or self.must_start_again):
                if not self._driver.alive:
                    log("must_restart", level="error", problem="the thread that talks to the inverter has failed")
                    return RESTART_EXIT
                time.sleep(max((tick + self._wake_ticks) * TICK_S - time.monotonic(), 0))
                tick = max(tick + self._wake_ticks, present_tick())
                try:
                    displaced = self._wake(tick)
                except InputError:
                    raise
                except Exception:
                    log("must_restart", level="error", problem=traceback.format_exc())
                    return RESTART_EXIT
        if displaced or generations.why_outranked:
            return give_way(generations, any(map(self._endpoint.displaced_for_s, self._link.peers)), **usage())
        if stop.asked or not self.must_start_again:
            log("stopped", **usage())
        return 0

    def _new_link(self, rule: type[Rule], held: ExitStack) -> NeighborLink | BroadcastLink:
        settings, endpoint, node = self._settings, self._endpoint, self._node
        if not settings.broadcast:
            return NeighborLink(settings.id, endpoint, node, dict(settings.neighbors), rule)
        group = held.enter_context(contextlib.closing(Group(settings.broadcast, endpoint.address[0])))
        return BroadcastLink(endpoint, group, self._keyring, node.fleet, rule, node.open_radio)

    def _wake(self, last: int) -> bool:
        """Steps the ticks up to that one. True if a later start has taken over."""
        displaced = False
        for tick in range(last + 1 - self._wake_ticks, last + 1):
            if tick == last:
                self._link.deliver(self._endpoint.receive(0))
            self._step(tick)
            if tick % _GREETING_TICKS == 0:
                is_talking = tick < self._talk_until_tick or self._turned_away_ticks
                self._endpoint.greet_all() if is_talking else self._endpoint.greet_silent()
                self._ask_again()
                self._watch_radio()
                self._revocations.tend()
                self._mesh.tend(self._node.disk.failed_writes)
                self._newcomers.tend()
                self._tend_witnesses()
                displaced = self._is_displaced()
        return displaced

    def _step(self, tick: int) -> None:
        began_s, node = time.monotonic(), self._node
        node.core.orders.set_clock(time.time() - began_s)
        output = node.tick(tick, tick * TICK_S + self._clock_offset_s)
        self._link.send(tick, output)
        if self._has_inheritance and node.registry.is_current:
            with contextlib.suppress(OSError):  # a disk that is full stores no release either
                forget_inheritance(self._data, owner_of(self._settings))
                self._has_inheritance = False
        self._api.exchange(node)
        self._mesh.step()
        self._trace(tick, output)
        self._zones.count_sent()
        self._zones.withheld_kw = node.withheld_kw
        self._zones.tend(began_s, node.commanding, node.registry.is_collecting or node.is_reading_overdue)
        self._peers.tend(began_s)
        if tick % max(round(self._settings.poll_s * TICKS_PER_S), TICKS_PER_S) == 0:
            log("status", **node.status(self._settings.id))
        self._steps.add(time.monotonic() - began_s)

    def _tend_witnesses(self) -> None:
        def take_up(number: int) -> None:
            self._newcomers.take_up(number, self._witnessing.absent[number])

        is_replacement = self._endpoint.generations.own > 0
        self.must_start_again |= self._witnessing.tend(self._link, self._node, is_replacement, take_up)

    def _watch_radio(self) -> None:
        if (why := self._link.why_deaf()) != self._node.why_deaf:
            log("deaf", level="warning", problem=why) if why else log("hears_again")
            self._node.why_deaf, self._zones.is_deaf = why, bool(why)

    def _ask_again(self) -> None:
        """A neighbor listens to whichever twin called first, so each must hear from it whether it is the later one."""
        endpoint = self._endpoint
        for peer in filter(endpoint.displaces_unheard, self._link.peers):
            if self._link.displaced_at([peer]):  # by now the other has had its say
                endpoint.take_over_at(peer)
        missed, self._missing = self._missing, set(endpoint.missing())
        if missed - self._missing or (isinstance(self._link, BroadcastLink) and self._link.has_heard_twin()):
            self._node.registry.check_copies()

    def _is_displaced(self) -> bool:
        """Most neighbors have granted an epoch to a later start of this agent, or talk to one."""
        is_turned_away = 2 * self._link.displaced_at(self._link.peers) > len(self._link.peers)
        self._turned_away_ticks = (self._turned_away_ticks + _GREETING_TICKS) * is_turned_away
        patience_ticks = _OUTWAIT_TICKS * self._node.registry.is_current
        return bool(self._node.fenced.all()) or self._turned_away_ticks > patience_ticks

    def _trace(self, tick: int, output: Output) -> None:
        if self._trace_port and len(output.reports) and self._node.is_measured:
            command = b""
            if self._node.commanding and (in_force := self._node.terminal.set_point):
                output.commands["kw"], output.commands["kvar"] = in_force.kw, in_force.kvar
                # A record tells a new start of the ramp by its epoch, and each lease or expiry is one.
                ramp = (self._node.lease or 0) + self._node.expiries
                output.commands["epoch"] = output.commands["epoch"] * _LEASES_PER_EPOCH + ramp
                command = output.commands.tobytes()
            with contextlib.suppress(OSError):
                self._tracer.sendto(tick.to_bytes(4) + output.reports.tobytes() + command, (LOOPBACK, self._trace_port))

    def _figures(self) -> dict[str, float]:
        """Of the zone that it is in now."""
        figures = max(self._zones.figures().values(), key=lambda own: own.get("devices", 0), default={})
        return figures | {"zone": int(self._node.fleet.settings["zone"][0])}

    def _numbers(self) -> dict[str, float]:
        return {
            "ticks_total": sum(self._steps.counts),
            **self._link.numbers(),
            **self._node.counts(),
            "engaged": self._node.status(self._settings.id)["mode"] == "engaged",
            "driving": self._driver.writing,
            "register_writes_total": self._driver.registers.writes,
            "failed_polls_total": self._driver.failures,
        }

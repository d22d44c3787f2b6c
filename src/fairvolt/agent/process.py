"""An agent's process: the sockets, clock, disk and API around its controller."""

import contextlib
import logging
import socket
import time
from contextlib import ExitStack
from pathlib import Path

from fairvolt.agent.controller import AgentNode
from fairvolt.agent.driver import Driver
from fairvolt.agent.held_versions import HELD, START_S
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.state import StateFile
from fairvolt.control.node import Output
from fairvolt.control.rules import find_rule
from fairvolt.errors import CutShort, InputError
from fairvolt.host.api import HostApi
from fairvolt.host.api_messages import ENGAGE_PATH, RELEASE_PATH
from fairvolt.host.metrics import StepTimes, exposition, heading
from fairvolt.host.routes import LETTER, Routes, mail_of
from fairvolt.host.store_sqlite import SqliteDisk
from fairvolt.logs import log
from fairvolt.units import TICK_S, TICKS_PER_S
from fairvolt.wire.addresses import LOOPBACK, listening
from fairvolt.wire.datagram import Kind
from fairvolt.wire.endpoint import Endpoint, rows_of
from fairvolt.wire.service import Stop, usage

FENCED_EXIT = 3
_DISPLACED_S = 2.0
_GREETING_TICKS = 5


def present_tick() -> int:
    """The same for every process of a machine."""
    return int(time.monotonic() * TICKS_PER_S)


class AgentProcess:
    def __init__(self, settings: AgentSettings, data: Path, trace_port: int | None = None) -> None:
        """To `trace_port` on loopback go each tick's report and command, for the pilot's record."""
        logging.getLogger("pymodbus").setLevel(logging.CRITICAL)  # the driver logs each problem once
        rule = find_rule(settings.control, data.parent)
        self._settings, self._trace_port, self._steps = settings, trace_port, StepTimes()
        self._clock_offset_s = time.time() - time.monotonic()
        with ExitStack() as held:
            # The port comes first: a second copy on this box must not touch the first one's data.
            self._endpoint = Endpoint(settings.id, settings.listen, settings.key)
            held.callback(self._endpoint.close)
            try:
                data.mkdir(parents=True, exist_ok=True)
                state = StateFile(data, f"{settings.id}-of-{settings.cluster}")
                state.save()
            except OSError as error:
                raise InputError(f"{data}: cannot keep data here: {error.strerror}") from error
            disk = held.enter_context(contextlib.closing(SqliteDisk(data)))
            self._driver = held.enter_context(contextlib.closing(Driver(settings, state, waiting=True)))
            self._node = node = AgentNode(settings, rule, disk, state, self._driver)
            self._routes = Routes(settings.id, node.fleet, node.placement.neighbor_hosts)
            accepts = {Kind.FRAMES: node.frame_type, Kind.MAIL: LETTER, Kind.HELD_VERSIONS: HELD}
            for neighbor in settings.neighbors:
                self._endpoint.add_peer(neighbor.id, neighbor.address, accepts)
            actions = {ENGAGE_PATH: node.engagement.engage, RELEASE_PATH: node.engagement.release}
            names, pages = {settings.name: settings.id}, {"/metrics": self._metrics}
            with listening(self._endpoint.address):
                self._api = HostApi(self._endpoint.address, settings.token, names, lambda name: None, pages, actions)
            held.callback(self._api.close)
            self._tracer = held.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            self._held = held.pop_all()

    def serve(self, stop: Stop) -> int:
        log("ready", mode=self._node.engagement.mode, neighbors=len(self._settings.neighbors), **usage())
        tick, displaced = present_tick(), False
        wake_ticks = round(self._settings.wake_s * TICKS_PER_S)
        with self._held:
            while not stop.asked and not displaced:
                if not self._driver.alive:
                    raise CutShort("the thread that talks to the inverter has failed")
                time.sleep(max((tick + wake_ticks) * TICK_S - time.monotonic(), 0))
                last = max(tick + wake_ticks, present_tick())
                for tick in range(last + 1 - wake_ticks, last + 1):
                    if tick == last:
                        self._receive(tick)
                    self._step(tick)
                    if tick % _GREETING_TICKS == 0 and not self._is_shut_out():
                        self._endpoint.greet_silent()
                        displaced = self._is_displaced()
        log("fenced" if displaced else "stopped", **usage())
        return FENCED_EXIT if displaced else 0

    def _step(self, tick: int) -> None:
        began_s, node = time.monotonic(), self._node
        output = node.tick(tick, tick * TICK_S + self._clock_offset_s)
        if not self._is_shut_out():
            self._send(tick, output)
        self._api.exchange(node)
        self._trace(tick, output)
        if tick % max(round(self._settings.poll_s * TICKS_PER_S), TICKS_PER_S) == 0:
            log("status", **node.status(self._settings.id))
        self._steps.add(time.monotonic() - began_s)

    def _send(self, tick: int, output: Output) -> None:
        node, endpoint = self._node, self._endpoint
        for peer, frames in self._routes.frames(output.sender_rows, output.frames):
            endpoint.send(peer, Kind.FRAMES, tick, frames)
        for peer, letters in self._routes.letters(output.mail):
            endpoint.send(peer, Kind.MAIL, tick, letters)
        for peer, held in node.held_versions.step():
            endpoint.send(peer, Kind.HELD_VERSIONS, tick, held)

    def _receive(self, tick: int) -> None:
        node, arrived = self._node, self._endpoint.receive(0)
        if frames := [datagram for datagram in arrived if datagram.kind == Kind.FRAMES]:
            node.arrive(tick, rows_of(frames, node.frame_type))
        for datagram in arrived:
            if datagram.kind == Kind.MAIL:
                node.arrive(tick, rows_of([], node.frame_type), mail_of(rows_of([datagram], LETTER)))
            elif datagram.kind == Kind.HELD_VERSIONS:
                node.held_versions.hear(datagram.sender, rows_of([datagram], HELD))

    def _is_shut_out(self) -> bool:
        """Whoever commands its inverter may be its twin, and must then have the neighbors to itself."""
        return self._driver.taken_for_s > START_S + self._settings.inverter.revert_s

    def _is_displaced(self) -> bool:
        """Most neighbors talk to a later start of this agent."""
        neighbors = self._settings.neighbors
        return 2 * sum(self._endpoint.displaced_for_s(id_) >= _DISPLACED_S for id_, _ in neighbors) > len(neighbors)

    def _trace(self, tick: int, output: Output) -> None:
        if self._trace_port and len(output.reports) and self._node.is_measured:
            command = b""
            if self._node.commanding and (in_force := self._node.terminal.set_point):
                output.commands["kw"], output.commands["kvar"] = in_force.kw, in_force.kvar
                command = output.commands.tobytes()
            with contextlib.suppress(OSError):
                self._tracer.sendto(tick.to_bytes(4) + output.reports.tobytes() + command, (LOOPBACK, self._trace_port))

    def _metrics(self) -> str:
        used, sent, driver = usage(), self._endpoint.counts, self._driver
        numbers = {
            "ticks_total": sum(self._steps.counts),
            "datagrams_sent_total": sent["sent"],
            "datagrams_received_total": sent["received"],
            "sent_bytes_total": sent["sent_bytes"],
            "cpu_seconds_total": used["cpu_s"],
            "peak_memory_bytes": round(used["peak_mb"] * 1e6),
            **self._node.counts(),
        }
        own = (
            ("engaged", "gauge", "1 once an operator has engaged it.", self._node.engagement.mode == "engaged"),
            ("driving", "gauge", "1 while it writes to its inverter.", driver.writing),
            ("register_writes_total", "counter", "Modbus writes.", driver.registers.writes),
            ("failed_polls_total", "counter", "Polls of the inverter that failed.", driver.failures),
        )
        lines = [line for *about, value in own for line in (*heading(*about), f"fairvolt_{about[0]} {int(value)}")]
        return exposition(numbers, self._endpoint.dropped(), self._steps) + "\n".join(lines) + "\n"

"""The pure step between an agent's inverter and its radio."""

import secrets
import time
from typing import Any

import numpy as np

from fairvolt.agent.driver import Driver, Order
from fairvolt.agent.engagement import Engagement
from fairvolt.agent.held_versions import HeldVersions
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.state import StateFile
from fairvolt.agent.terminal import Terminal
from fairvolt.control.node import Node, Output
from fairvolt.control.registry.records import Answer, Request
from fairvolt.control.rule import Rule
from fairvolt.host.hosted_node import HostedNode
from fairvolt.host.store import Disk
from fairvolt.radio.direct import DirectRadio
from fairvolt.signals import MEASUREMENT
from fairvolt.units import TICK_S

_NO_MEASUREMENT = np.empty(0, MEASUREMENT)
_ROW = np.array([0])


class AgentNode(HostedNode):
    def __init__(self, settings: AgentSettings, rule: type[Rule], disk: Disk, state: StateFile, driver: Driver) -> None:
        fleet, nonce = settings.fleet(), secrets.randbits(32)
        core = Node(fleet, rule, settings.placement(), settings.seed, nonce)
        super().__init__(core, DirectRadio(core.ids, fleet.neighbors, core.frame_type), disk, nonce)
        self.engagement = Engagement(settings.name, driver, state)
        self.held_versions, self.terminal = HeldVersions(settings, disk), Terminal(settings.controller, state)
        self.is_measured = False
        self.commanding = False  # its latest command is meant for the inverter
        self._settings, self._state, self._driver = settings, state, driver
        self._lease: int | None = None  # None while it only watches
        self._has_changes = False

    def tick(self, tick: int, clock_s: float) -> Output:
        driver, terminal, now_s = self._driver, self.terminal, time.monotonic()
        just_read = now_s - driver.read_s < self._settings.wake_s + TICK_S / 2
        engaged, reading = self.engagement.mode == "engaged", driver.reading
        lease = driver.lease if engaged else None
        adopted = not self._has_changes and terminal.adopt(self.held_versions.newest)
        if adopted or lease != self._lease:
            self._lease = lease
            self._stop(tick, _ROW, "kept")
            self._restart(_ROW)
            terminal.restart()
        if not self._state.now.caught_up and self.held_versions.vouched:
            terminal.note_caught_up()
        measured, driven = _NO_MEASUREMENT, engaged and driver.has_lease
        driver.controller_waits = self.held_versions.waiting
        may_measure = driven == engaged and not driver.controller_waits
        if may_measure and reading and now_s - reading.at_s < self._settings.inverter.revert_s:
            handed_back = terminal.set_point and not terminal.set_point.enrolled and not driver.writing
            measured = terminal.measure(tick, reading, driven and not handed_back)
        self.is_measured = bool(len(measured))
        may_begin = not driven or just_read
        output = self.step(tick, clock_s, measured)
        self.commanding = bool(len(output.commands)) and terminal.accept(output.commands[0], may_begin) and driven
        if driven and len(measured) and terminal.set_point:
            driver.order = Order(self._lease or 0, now_s, terminal.set_point)
        return output

    def submit(self, request: Request) -> None:
        if self._state.now.caught_up or request.reseed:
            self._has_changes = True
            super().submit(request)
        else:
            self._answers.append(Answer(request, "retry", "its disk is new, and too few neighbors have answered"))

    def status(self, device: int) -> dict[str, Any]:
        driver, set_point = self._driver, self.terminal.set_point
        command = {"cmd_kw": round(set_point.kw, 3), "cmd_kvar": round(set_point.kvar, 3)} if set_point else {}
        status = super().status(device)
        if "p_kw" in status and (reading := driver.reading):  # and not as if it obeyed
            status |= {"p_kw": round(reading.p_kw, 4), "q_kvar": round(reading.q_kvar, 4), **command}
        return status | {"mode": self.engagement.mode, "problem": driver.problem or driver.refusal or None}

"""The pure step between an agent's inverter and its radio. Its ticks count the clock that the driver reads."""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np

from fairvolt.agent.commander import Order
from fairvolt.agent.driver import Driver
from fairvolt.agent.engagement import EngagementRequest, Engager
from fairvolt.agent.export_level import BARRED_UNSEEN
from fairvolt.agent.lineage import Lineage
from fairvolt.agent.ratings import Rating
from fairvolt.agent.roof_limits import limited, limits_among, verdicts
from fairvolt.agent.set_points import Allowed
from fairvolt.agent.settings import AgentSettings, usual_revert_s
from fairvolt.agent.state import ReplicatedState
from fairvolt.agent.terminal import Terminal
from fairvolt.agent.var_sign import var_sign
from fairvolt.control.mesh.census import Census
from fairvolt.control.node import Node, Output
from fairvolt.control.registry.agent_registry import AgentRegistry
from fairvolt.control.registry.rating import METER_SHARE
from fairvolt.control.registry.records import MOST_SCALE, Answer, BarredScales, Entry, Request
from fairvolt.control.registry.recovery import Inheritance
from fairvolt.control.rule import Rule
from fairvolt.host.hosted_node import HostedNode
from fairvolt.host.last_save import LastSave
from fairvolt.host.open_radio import OpenRadio
from fairvolt.host.order_desk import OrderRequest
from fairvolt.host.store import Disk
from fairvolt.host.zone_figures import Outputs
from fairvolt.radio.framing import framing_for
from fairvolt.signals import MEASUREMENT
from fairvolt.units import COMMAND_LIFE_TICKS, SOLAR, TICK_S, Array

_NO_MEASUREMENT = np.empty(0, MEASUREMENT)
_ROW = np.array([0])
_STALL_S = 0.5
_FOLLOWING_LAGS = 3
_AT_REST_SHARE = 0.01  # of its kva: its standby draw, and its meter's offset
_OVERDUE_S = 1.0  # then no operator is shown the reading


class AgentNode(HostedNode):
    def __init__(
        self,
        settings: AgentSettings,
        rule: type[Rule],
        disk: Disk,
        state: ReplicatedState,
        driver: Driver,
        inherited: Inheritance,
        nonce: int,
        note: LastSave,
    ) -> None:
        fleet, placement = settings.fleet(), settings.placement()
        self.registry = AgentRegistry(fleet, placement, settings.seed, nonce, inherited)
        self._lineage = Lineage(note, nonce, disk.load([settings.id]))
        self.registry.follow_on_from(self._lineage.earlier_starts)
        core = Node(fleet, rule, placement, registry=self.registry, meter_share=METER_SHARE)
        core.census = Census() if rule.overhears else None
        self.open_radio = OpenRadio(core.ids, fleet.neighbors, core.frame_type, framing_for(fleet, rule))
        super().__init__(core, self.open_radio, disk, nonce)
        self.engager, self.terminal = Engager(driver, state), Terminal(settings.controller)
        driver.standby.rule_has_curves = bool(rule.payload)
        core.orders.public_key = settings.operator_public_key
        self._was_current = self._has_heard_limits = False
        self.is_measured = False
        self.why_deaf: str | None = None
        self.commanding = False  # its latest command is meant for the inverter
        self._settings, self._state, self._driver = settings, state, driver
        self.lease: int | None = None  # of its set-point, and None unless it drives; the driver may have a later one
        self._tick = self._unheld_tick = 0  # the last at which no command of this lease was sure to be in force
        self._measured_tick = self.expiries = 0
        self._turned_away: list[Answer] = []

    def tick(self, tick: int, clock_s: float) -> Output:
        driver, terminal, now_s, self._tick = self._driver, self.terminal, tick * TICK_S, tick
        engaged = self.engager.mode == "engaged"
        driven = engaged and driver.has_lease
        self._follow_lease(driver.lease if driven else None)
        if driven and terminal.set_point and tick - self._measured_tick > COMMAND_LIFE_TICKS:
            terminal.restart()  # its set-point has expired, but a curve or a longer timer may have held the output
            self.expiries += 1
        if driver.first_written[0] != self.lease and not self._has_let_go:
            self._unheld_tick = tick
        self.registry.follow_twin(driver.sees_twin)
        just_read = now_s - driver.read_s < self._settings.wake_s + TICK_S / 2
        last_known = self._measure(tick, driven) if driven == engaged else _NO_MEASUREMENT
        measured = _NO_MEASUREMENT if self._has_missed_polls else last_known
        unread = now_s - driver.read_s > self._settings.inverter.revert_s
        is_idle = driver.commands_lapsed and (unread or (engaged and not driven))
        self.registry.commands_lapsed = is_idle or (driver.only_settings_remain and self.engager.mode == "releasing")
        self.registry.holds_inverter = driven and driver.writing and bool(len(last_known))
        for request in self._state.requests():
            super().submit(request)
        output = self.step(tick, clock_s, measured)
        current = self.registry.is_current
        self.is_measured = current and bool(len(measured))
        if self.is_measured:
            self._measured_tick = tick
        if terminal.set_point and len(output.commands):
            terminal.accept(output.commands[0])
        elif self.is_measured and not terminal.set_point and (just_read or not driven):
            terminal.take_over(tick)
        self.commanding = driven and bool(terminal.set_point and len(output.commands))
        self.engager.follow(self.registry.engagement)
        driver.controller_waits = not current
        noted, orders, record = self._state.now, self.core.orders, self.registry.record(0)
        if current and not self._was_current and noted.order_mark:
            orders.recall(noted.order_mark)
        self._was_current = current
        ordered = self._is_idle, orders.reserve_soc(self._settings.id), orders.mark(self._settings.id)
        driver.standby.power_cap.limited = limited(orders.export_limits, self._settings.id, self._knows_limits())
        driver.allowed = Allowed(record.scale, record.enrolled, *ordered) if record else None
        driver.limit_wanted = orders.export_limits.share(self._settings.id)
        self._state.write_until_s = now_s + self._settings.wake_s + _STALL_S if current else -math.inf
        if driven and self.is_measured and terminal.set_point:
            driver.order = Order(self.lease or 0, now_s, terminal.set_point)
        elif current and self.registry.holds_inverter and driver.order:  # or a derate would lapse meanwhile
            driver.order = driver.order._replace(at_s=now_s)
        return output

    def _write(self, entries: list[Entry]) -> None:
        self._lineage.before_writing(entries)
        super()._write(entries)

    def _knows_limits(self) -> bool:
        """Any start may be on an old disk. It asks its neighbors only if its inverter may hold a limit."""
        poll, facts = self.core.poll, self.core.facts
        if not (poll and self.core.orders.public_key):
            return True
        if self._driver.standby.power_cap.holds_limit and not (self._has_heard_limits or facts.changed):
            self._has_heard_limits = poll.has_all_on_offer(int(self.fleet.settings["zone"][0]))
        return self._has_heard_limits

    def submit(self, request: Request) -> None:
        if nameplate := self._driver.nameplate:
            self.registry.most_scale = _most_scale(self._settings.controller[0], nameplate)
        self.registry.barred_scales = self._barred_scales
        if not isinstance(request, EngagementRequest):
            self._driver.answer_wanted_s = self._tick * TICK_S
            super().submit(request)
        elif request.kind == "engage" and self._may_be_idle and self.engager.mode == "watching":
            self._turned_away.append(Answer(request, "retry", "an order may keep it idle, and a probe would move it"))
        elif answer := self.engager.admit(self._tick, request, self.registry.is_new(request)):
            self._turned_away.append(answer)
        else:
            super().submit(request)

    def answers(self) -> list[Answer]:
        answers, self._turned_away = self._turned_away, []
        for answer in super().answers():
            if answer.request.kind == "note":
                self._state.hear(answer)
            elif isinstance(answer.request, EngagementRequest):
                self.engager.hear(answer)
            elif answer.record and self.engager.mode == "releasing" and not self.registry.commands_lapsed:
                answers.append(Answer(answer.request, "retry", "its inverter is still being handed back"))
            elif answer.record and self.engager.mode == "probing" and answer.request.kind != "enroll":
                answers.append(Answer(answer.request, "retry", "the probe of its inverter has not ended yet"))
            elif answer.record and answer.record.enrolled and self._drives and answer.tick <= self._unheld_tick:
                # It was held back meanwhile, and says nothing of the output.
                answers.append(Answer(answer.request, "retry", "its command has not been in force throughout"))
            elif answer.record and (delay := self._standby_delay(answer.request)):
                answers.append(Answer(answer.request, "retry", delay))
            else:
                answers.append(answer)
        return answers + self.engager.answers(self._tick, self.registry.why_silent)

    def outputs(self) -> Outputs:
        outputs, driver = super().outputs(), self._driver
        if reading := driver.reading:
            outputs.kw[0], outputs.kvar[0] = reading.p_kw, reading.q_kvar
        outputs.curtailed_kw[0] = driver.spilled_kw
        return outputs

    def _limit_depths(self) -> Array | None:
        follows = self._drives and self._driver.keeps_to(self._driver.limit_wanted)
        return super()._limit_depths() if follows else None

    def take_orders(self, request: OrderRequest, ids: Mapping[str, int]) -> dict[str, Any]:
        answer = super().take_orders(request, ids)
        allowed, is_in_hand = self._driver.allowed, self._drives or (self._has_let_go and self.lease is not None)
        is_in_hand = is_in_hand and allowed is not None and allowed.enrolled
        is_left_out = self.engager.mode == "watching" or (allowed is not None and not allowed.enrolled)
        for state in answer.get("devices", ()) if self._is_roof else ():
            state |= verdicts(limits_among(request.facts), self._driver, is_in_hand)
            state["only_watches"] = self.registry.is_current and is_left_out
        return answer

    def switch_version(self) -> int:
        """Boxes share only the wall clock."""
        return max(round(1000 * self.core.orders.clock_s(self._tick)), 0)

    def describe(self, answer: Answer) -> dict[str, Any]:
        message, request = super().describe(answer), answer.request
        if not answer.record:
            return message
        if isinstance(request, EngagementRequest):
            vars_reversed = var_sign(self._state.now, self._settings.inverter) < 0
            reason = answer.reason or self._driver.why_no_spill * (self.engager.mode == "engaged")
            return {
                "status": answer.status,
                "mode": self.engager.mode,
                "vars_reversed": vars_reversed,
                **({"reason": reason} if reason else {}),
                **self._standby,
            }
        in_force = self._drives if answer.record.enrolled else request.kind == "retire"
        # Near 0 no command can go further inside, and an inverter at rest seldom reads 0.
        kva = float(self._settings.controller["kva"][0])
        is_at_rest = answer.record.scale * kva + answer.excess <= _AT_REST_SHARE * kva
        if in_force and answer.excess > 0 and not is_at_rest:
            # Nothing tells a meter that is off from an inverter that gives too much.
            in_force, message["reason"] = False, f"Its inverter reads {answer.excess:.2g} kW or kvar past that rating"
        elif in_force and (caveat := self._driver.standby.caveat(answer.record.scale, answer.record.enrolled)):
            message["reason"] = caveat
        return message | {"mode": self.engager.mode, "in_force": in_force}

    def status(self, device: int) -> dict[str, Any]:
        driver, set_point = self._driver, self.terminal.set_point
        command = {"cmd_kw": round(set_point.kw, 3), "cmd_kvar": round(set_point.kvar, 3)} if set_point else {}
        status = super().status(device)
        if self.registry.is_collecting:  # it may drive, but a version would say that the next disk may be replaced
            status = {"host": status["host"], "tick": status["tick"], "state": "recovering"}
        elif "p_kw" in status and self.is_reading_overdue:
            status = {"host": status["host"], "tick": status["tick"], "state": "unmeasured"}
        if "p_kw" in status and (reading := driver.reading):  # and not as if it obeyed
            status |= {"p_kw": round(reading.p_kw, 4), "q_kvar": round(reading.q_kvar, 4), **command}
            status |= {"withheld_kw": round(self.withheld_kw, 3)} if self.withheld_kw else {}
            status |= {"soc": None} if reading.soc is None else {}  # the controller then has only the table's
        why_silent = self.registry.why_silent
        problem = why_silent or driver.problem or driver.refusal or status.get("problem")
        if self.why_deaf:
            problem = f"{problem}; {self.why_deaf}" if problem else self.why_deaf
        if why_silent and self.registry.is_blank and not (self.registry.has_copies or self.registry.is_held):
            problem = f"{problem}. If it is new, and some of them are yet to be installed, run `fairvolt install`"
        if why_silent:  # a replacement may have released it
            return status | {"mode": "recovering", "problem": problem}
        return status | {"mode": self.engager.mode, "problem": problem} | self._standby

    @property
    def withheld_kw(self) -> float:
        return 0.0 if self.is_reading_overdue else self._driver.withheld_kw

    @property
    def is_reading_overdue(self) -> bool:
        return self._tick * TICK_S - self._driver.read_s > self._settings.poll_s + _OVERDUE_S

    @property
    def _has_missed_polls(self) -> bool:
        """Its zone must not go on answering the last reading, however long `revert_s` lets its command stand."""
        poll_s = max(self._settings.poll_s, self._driver.poll_needs_s)
        return self._tick * TICK_S - self._driver.read_s > usual_revert_s(poll_s)

    @property
    def _is_roof(self) -> bool:
        return bool(self._settings.controller["kind"][0] == SOLAR)

    @property
    def _is_idle(self) -> bool:
        return bool(self.core.orders.why_idle(self._settings.id))

    @property
    def _may_be_idle(self) -> bool:
        """Under an order that it is sure of, the probe refuses, and its record remembers that."""
        return self.core.orders.is_in_doubt(self._settings.id)

    @property
    def _barred_scales(self) -> BarredScales:
        state = self._state.now
        needs_proof = (
            self._is_roof and state.engaged and not (state.has_caps or self._settings.inverter.no_export_limit)
        )
        return BARRED_UNSEEN if needs_proof and self.is_reading_overdue else self._driver.barred_scales

    @property
    def _has_let_go(self) -> bool:
        """Under an order, and at the present rating: a new derate has yet to be commanded."""
        record, set_point = self.registry.record(0), self.terminal.set_point
        return bool(record and set_point and self._driver.let_go_scale == min(record.scale, set_point.scale))

    @property
    def _may_hold_curve(self) -> Array:
        allowed = self._driver.allowed
        is_off = allowed and allowed.idle and not self._driver.standby.delay(allowed, drives=False)
        return np.array([not self.registry.is_current or (self._state.now.has_curve and not is_off)])

    def _standby_delay(self, request: Request) -> str:
        if request.kind == "enroll" and not self._drives:  # it is answered as not in force
            return ""
        return self._driver.standby.delay(self._driver.allowed, self._drives)

    @property
    def _standby(self) -> dict[str, str]:
        """What its inverter keeps to with no command."""
        return {"standby": self._driver.standby.describe()} if self.engager.mode == "engaged" else {}

    @property
    def _drives(self) -> bool:
        return self.lease is not None and self.engager.mode == "engaged" and not self.registry.commands_lapsed

    def _follow_lease(self, lease: int | None) -> None:
        if lease == self.lease:
            return
        self.lease = lease
        self.core.restart_control(_ROW)
        self.terminal.restart()
        if lease is not None:  # its controls had lapsed: a replacement may have derated or released it
            self.registry.doubt()

    def _measure(self, tick: int, driven: bool) -> Array:
        reading, record, set_point = self._driver.reading, self.registry.record(0), self.terminal.set_point
        if not (reading and record and tick * TICK_S - reading.at_s < self._settings.inverter.revert_s):
            return _NO_MEASUREMENT
        is_retired = not record.enrolled or (set_point and not set_point.enrolled)
        handed_back = (is_retired and not self._driver.writing) or self._has_let_go
        # Until a command has been written and its dead time has passed, an earlier one may yet move the output.
        lease, version, written_s = self._driver.first_written
        own = self._settings.controller[0]
        # A battery at rest may only be waiting for its job, so only a target that was asked for counts.
        has_job = reading.has_job or math.isnan(own["soc_target"])
        self.core.follow_owners(has_job, *reading.charge_range, np.array([reading.job_kw], np.float32), reading.has_job)
        followed_s = reading.at_s - written_s - float(own["dead_s"])
        obeyed = lease == self.lease and followed_s >= 0
        if obeyed and followed_s >= _FOLLOWING_LAGS * own["lag_s"]:  # a meter that is off never shows the set-point
            self.core.note_taken(_ROW)
        return self.terminal.measure(tick, reading, driven and not handed_back, record, version * obeyed)


def _most_scale(own: np.void, nameplate: Rating) -> float:
    return min(nameplate.kva / float(own["kva"]), MOST_SCALE) if own["kva"] > 0 else 1.0

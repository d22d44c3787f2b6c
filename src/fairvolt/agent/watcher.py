"""The lowest layer of the driver: which inverter shows, and what it reads. Nothing here commands it."""

import math
import time
from collections import deque

from fairvolt.agent.control_state import Memory
from fairvolt.agent.controls import READS_RENEW
from fairvolt.agent.custody import Custody
from fairvolt.agent.export_level import barred_scales
from fairvolt.agent.grid_tie import OffGrid
from fairvolt.agent.identity import Identity, Match
from fairvolt.agent.inverter import Inverter, Reading
from fairvolt.agent.pace import Pace
from fairvolt.agent.points import LIMIT_CONTROL
from fairvolt.agent.probing import nominal_habit
from fairvolt.agent.ratings import Rating, Ratings
from fairvolt.agent.registers import Registers
from fairvolt.agent.set_points import NO_SPILL, Allowed, ControlValues
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.standby import Standby
from fairvolt.agent.state import ReplicatedState
from fairvolt.agent.unit import Unit, discover
from fairvolt.control.registry.records import BarredScales
from fairvolt.logs import log

_TIMED_READS = 10  # the quickest of so many shows how long this inverter needs


class Watcher:
    def __init__(self, settings: AgentSettings, state: ReplicatedState) -> None:
        self.reading: Reading | None = None
        self.read_s = 0.0  # when `reading` came, or would have if nothing had held it up
        self.nameplate: Rating | None = None
        self.barred_scales = BarredScales()  # for which it could write no safe limit just now
        self.withheld_kw = 0.0  # of a roof's sun, by its rating, at most
        self.spilled_kw = 0.0  # of that sun, for the voltage. Its controller may wish for more than is written
        self.allowed: Allowed | None = Allowed(1, True)  # None while its record is unknown
        self.answer_wanted_s = -math.inf  # when an operator last asked for a change
        self.release_wanted = False
        self.refusal = self.why_no_spill = ""
        self.custody = Custody(state, settings.inverter.revert_s)
        self.standby = Standby(state, settings)
        access = settings.inverter
        first_timeout_s = (access.revert_s - settings.poll_s) / 3
        self.registers = Registers(access.address, access.unit, first_timeout_s, lambda: state.may_write)
        self._settings, self._state, self._values = settings, state, ControlValues(settings)
        self._unit: Unit | None = None
        self._memory = Memory(
            lambda: state.now.as_found, {}, lambda: state.now.revert_s, lambda: state.now.lasting_with_rises, {}
        )
        self._described: object = None
        self._identity: Identity | None = None
        self._shown_timer_s = 0  # where the record does not tell the probe's
        self._read_takes_s: deque[float] = deque(maxlen=_TIMED_READS)
        self._is_off_grid = False
        self._believed = False  # its voltage has borne out `nominal_v`
        self._pace = Pace(settings, self._probed_timer_s)

    def _present_unit(self) -> Unit:
        return self._unit if self._unit and not self.registers.has_moved else self._discover()

    def _discover(self) -> Unit:
        self._unit = None  # a scan that fails leaves it none of its models
        inverter, controls, *_ = self._unit = discover(self._settings, self.registers, self._memory)
        self.nameplate = self._unit.ratings.nameplate
        may_spill = inverter.identity.is_vouched_by(self._settings.inverter.no_export_limit)
        self.why_no_spill = NO_SPILL * (LIMIT_CONTROL in controls.points and not may_spill)
        self._forget_earlier_unit(inverter.identity)
        if self._state.now.to_restore and not self._state.now.revert_s:
            self._shown_timer_s = controls.longest_timer_s(controls.read())
        if (described := (str(inverter.identity), controls.lacking)) != self._described:
            log("inverter", identity=str(inverter.identity), lacks=controls.lacking)
        self._described = described
        return self._unit

    def _forget_earlier_unit(self, identity: Identity) -> None:
        """Its job, its sun, its trims and what its export limit allowed say nothing of a replacement."""
        match = identity.match(str(self._identity or identity))
        if match == Match.OTHER:
            self._values = ControlValues(self._settings)
        if match != Match.PARTIAL:
            self._identity = identity

    def _probed_timer_s(self) -> int:
        state = self._state.now
        return 0 if state.to_restore is None else state.revert_s or self._shown_timer_s

    def _read_nameplate(self, unit: Unit) -> None:
        state = self._state.now
        unit.inverter.read_nameplate(state.habits if self._is_engaged else ())
        self.nameplate = unit.ratings.nameplate

    def _identify(self, unit: Unit) -> str:
        """Returns why it may only watch this unit, if so."""
        stranger = self.custody.stranger
        if reason := self.custody.follow(unit, self._hands_back):
            self._note_disengaged(reason)
            if self._state.now.to_restore is None:
                self._memory.forget()
        self._believed &= not reason and self.custody.stranger in ("", stranger)
        return self.custody.doubt

    def _disengage(self, reason: str) -> str:
        self._note_disengaged(reason)
        self._state.save(engaged=False)
        return self.refusal

    def _note_disengaged(self, reason: str) -> None:
        self.refusal = f"{reason}: engage it again"
        log("disengaged", level="warning", reason=self.refusal)

    def _read(self, inverter: Inverter) -> Reading:
        try:
            reading = inverter.read()
        except OffGrid:
            self.reading, self._is_off_grid = None, True
            raise
        state, self._is_off_grid = self._state.now, False
        if not (self._believed or (self._is_engaged and nominal_habit(self._settings.inverter) in state.habits)):
            inverter.check_nominal(reading)
        took_s, needs_s = time.monotonic() - reading.at_s, min(self._read_takes_s, default=0)
        self._read_takes_s.append(took_s)
        in_force = self._unit.controls.in_force if self._unit else ()
        self._values.level.note_request(self.answer_wanted_s)
        self._believed, self.reading = True, self._values.interpret(reading, in_force)
        inverter.note_job(self._values.job_kw)
        if self._unit:
            self._note_cost_of_derates(self._unit.ratings, self.reading)
        self.read_s = reading.at_s + min(took_s, needs_s)
        return self.reading

    def _note_cost_of_derates(self, ratings: Ratings, reading: Reading) -> None:
        allowed, is_engaged = self.allowed, self._is_engaged
        is_bound = allowed and allowed.enrolled and is_engaged
        self.withheld_kw = self._values.withheld_kw(reading, ratings, allowed.scale) if allowed and is_bound else 0.0
        self.spilled_kw = self._values.spilled_kw if is_bound else 0.0
        needs_proof = is_engaged and self.why_no_spill and not self.standby.can_cap
        self.barred_scales = barred_scales(ratings, self._values.level.proven_kw) if needs_proof else BarredScales()

    @property
    def _is_engaged(self) -> bool:
        """With the unit that shows."""
        return self._state.now.engaged and not self.custody.doubt

    @property
    def _reads_renew(self) -> bool:
        """Until a probe has passed, any inverter may be one whose timers its reads would restart."""
        state = self._state.now
        is_unprobed = state.to_restore is None or bool(self.custody.doubt) or not (state.engaged or state.habits)
        return is_unprobed or READS_RENEW in state.habits

    @property
    def _hands_back(self) -> bool:
        state = self._state.now
        return state.to_restore is not None and (self.release_wanted or not state.engaged)

"""The layer of the driver that knows whether the inverter is its to command.

The revert timers serve as a lease. The driver begins to write only after it has seen every control lapse, and goes on
only while it reads back its own last write. So a twin, a thawed process or an installer's limit is never overwritten.
Where any message restarts the timers, it falls silent whenever a command must lapse, and looks only while it may write:
a new start's look would prolong an earlier one's command, so it ends that command.
"""

import math
import random
import time

from fairvolt.agent.controls import READS_RENEW, Controls
from fairvolt.agent.grid_tie import OffGrid
from fairvolt.agent.inverter import Inverter, Reading
from fairvolt.agent.lost_settings import LostSettings, are_lost
from fairvolt.agent.obedience import Obedience
from fairvolt.agent.points import VAR_CONTROL
from fairvolt.agent.registers import Values
from fairvolt.agent.settings import AgentSettings
from fairvolt.agent.silence import Silence
from fairvolt.agent.state import ReplicatedState
from fairvolt.agent.stray_command import StrayCommand
from fairvolt.agent.var_sign import MeterSign
from fairvolt.agent.watcher import Watcher
from fairvolt.logs import log


class Leaseholder(Watcher):
    def __init__(self, settings: AgentSettings, state: ReplicatedState, waiting: bool) -> None:
        super().__init__(settings, state)
        self.lease = 0  # counts up each time that it finds the inverter free
        self.has_lease = self.writing = False
        self.controller_waits = waiting  # then there is no use in taking over yet
        self.let_go_scale: float | None = None  # at which an order has had it leave the inverter to its own settings
        self.commands_lapsed = False  # no agent's command can be in force, whether or not the inverter answers
        self.sees_twin = False  # another start commands the inverter, which this one has had or only watches
        self._obedience, self._meter_sign = Obedience(settings), MeterSign(settings)
        self._lost_settings = LostSettings()
        self._written: Values = {}
        self._unconfirmed = False  # a write was cut short, so the registers may hold the old values or the new
        self._must_lapse = False  # an agent's command may be in force, and is not renewed
        self._has_evicted = False  # so no lapse has shown that it is the only client
        self._is_rechecking = False  # an idle command is left to lapse, to show that
        self._barred = ""  # why it refused the last command, if it did so for good
        self._written_s = self._rest_until_s = self._barred_until_s = self._leased_s = -math.inf
        self._commanded_s = time.monotonic()
        self._silence = Silence(settings, self.registers, lambda: self._reads_renew and not self._hands_back)
        self.registers.check = self._silence.check
        self._stray = StrayCommand(settings, self.registers, self._pace, self._present_unit)

    def _read(self, inverter: Inverter) -> Reading:
        try:
            return super()._read(inverter)
        except OffGrid:
            if self._unit and self.writing:
                self._end_own_command(self._unit.controls)
            raise

    def _look(self, controls: Controls) -> Values:
        seen = controls.read()
        may_be_earlier = self._state.now.engaged and not self.lease  # the command of a start that this one replaces
        self.sees_twin = not may_be_earlier and controls.has_twin(seen)
        self._must_lapse = controls.has_agents_command(seen)
        if self._must_lapse:
            self._note_command()
            return seen
        self._silence.forget()
        self._stray.forget()
        if self.lease:
            self.commands_lapsed = not controls.perhaps_agents(seen)
        return seen

    def _note_command(self) -> None:
        self._commanded_s, self.commands_lapsed = time.monotonic(), False

    def _claim(self, controls: Controls, seen: Values, now_s: float) -> str | None:
        """Takes the lease or keeps it. Returns None, or else what is wrong: it may then write nothing."""
        if not (enabled := controls.enabled(seen)):
            has_lapsed = self._written or (self.writing and self._is_overdue(now_s))  # though it was never read back
            if has_lapsed or self._leased_s < self._rest_until_s <= now_s:  # after a rest the ramp begins anew
                self._lose_lease()
            if now_s < self._barred_until_s:
                return self._barred
            is_off_grid = self.lease and not self.reading  # each new lease would cost its neighbors a write
            if not (self.has_lease or self.controller_waits or is_off_grid):
                self.lease += 1
                self.has_lease, self._leased_s = True, now_s
                self._lost_settings.predate_lease = bool(controls.setup_changes(seen))
        elif not self._holds(controls, seen, now_s):
            if controls.has_lost_its_timer(seen):
                return self._mend_settings(controls, seen)
            if self._written:
                self._rest()
            self._lose_lease()
            # An earlier start that has lost its command asks its witnesses before it writes again, and is fenced.
            self.commands_lapsed |= not (self.controller_waits or controls.perhaps_agents(seen))
            kept_alive = ", or its polls keep an old command alive" * (READS_RENEW in self._state.now.habits)
            return f"another client, or an earlier start, commands its {enabled[0]}{kept_alive}"
        return None

    def _holds(self, controls: Controls, seen: Values, now_s: float) -> bool:
        is_as_written = bool(self._written) and not controls.differing(self._written, seen)
        return not self._is_overdue(now_s) and (self._unconfirmed or is_as_written)

    def _prolonged(self, controls: Controls, seen: Values, now_s: float) -> list[str]:
        """The controls with a command that should end, and that this look has kept alive."""
        if self._written_s == -float("inf"):  # an earlier start's has vars, unlike an installer's limit
            return controls.perhaps_agents(seen) if controls.has_agents_command(seen, VAR_CONTROL) else []
        return controls.own(seen) if self._is_overdue(now_s) and not self._is_rechecking else []

    def _is_overdue(self, now_s: float) -> bool:
        return now_s - self._written_s >= self._settings.inverter.revert_s

    def _evict(self, controls: Controls, seen: Values, names: list[str]) -> Values:
        """The new lease that follows makes each start ask its witnesses, so only the latest goes on."""
        self._lose_lease()
        seen = controls.disable(seen, names)
        self._must_lapse, self._has_evicted = False, True
        seen_by_twin_s = self._settings.poll_s + self._pace.lapse_s
        self._rest_until_s = time.monotonic() + seen_by_twin_s
        log("ended_earlier_command")
        return seen

    def _mend_settings(self, controls: Controls, seen: Values) -> str:
        """Its timers or modes are not as the probe set them."""
        lost, found = self._lost_settings, self._state.now.as_found
        _, name = next(iter(controls.setup_changes(seen)))
        if controls.has_earlier_timers(seen) or not are_lost(controls, seen, found):
            return self._disengage(f"its setting {name} was changed")
        if time.monotonic() < lost.due_s:
            self._barred, self._barred_until_s = f"it keeps losing its setting {name}", lost.due_s
        elif lost.predate_lease and not controls.enabled(seen):
            lost.set_again(controls, seen, found)
            return ""
        self._lose_lease()
        controls.disable(seen, controls.own(seen))
        return f"it has lost its setting {name}"

    def _take_new_timer(self, controls: Controls, seen: Values) -> bool:
        """If `revert_s` has changed since the probe. The record has it before any command, for the next start."""
        revert_s = self._settings.inverter.revert_s
        if controls.has_earlier_timers(seen):
            if not controls.retime(seen):
                return False
        elif controls.setup_changes(seen) or self._state.now.revert_s in (0, revert_s):
            return False
        self._state.save(revert_s=revert_s)
        log("new_timer", revert_s=revert_s)
        return True

    def _end_if_late(self) -> None:
        if self._unit and self.writing and self._silence.was_broken:
            self._end_own_command(self._unit.controls)

    def _end_own_command(self, controls: Controls) -> None:
        """A silence would now end it too late."""
        self._silence.forget()
        self._lose_lease()
        self._must_lapse = not controls.end_unseen()

    def _end_commands(self, controls: Controls, seen: Values) -> None:
        controls.disable(seen, controls.perhaps_agents(seen))
        self._stop_writing()
        self._silence.forget()
        self._must_lapse = False

    def _note_disengaged(self, reason: str) -> None:
        """It is no longer trusted with a command, not even with those that end a limit along the ramp."""
        self._lose_lease()
        super()._note_disengaged(reason)

    def _rest(self) -> None:
        """For a random time, so that twins that began together do not do so again."""
        self._rest_until_s = time.monotonic() + self._settings.inverter.revert_s * random.uniform(1, 3)

    def _lose_lease(self) -> None:
        self.has_lease, self.let_go_scale = False, None
        self._stop_writing()

    def _stop_writing(self) -> None:
        self._written, self.writing, self._unconfirmed = {}, False, False
        self._values.forget()
        self._obedience.forget()
        self._meter_sign.forget()

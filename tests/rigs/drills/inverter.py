"""In virtual time, an inverter with no epochs and no versions, and a driver that keeps to the real one's contract."""

from fairvolt.agent.custody import Custody
from fairvolt.agent.inverter import Reading
from fairvolt.agent.set_points import SetPoint
from fairvolt.agent.standby import Standby
from fairvolt.control.registry.records import BarredScales
from fairvolt.units import KVAR_SHARE, TICK_S

POLL_TICKS, REVERT_S = 3, 2
PROBE_POLLS = 5


class Inverter:
    """A battery. Left to its own settings it uses all of its rating, which is the worst case for a cut."""

    def __init__(self, kva, kw):
        self.own = SetPoint(0.8 * kw, KVAR_SHARE * kva, 1, True)
        self.kw, self.kvar = self.own[:2]
        self.timer_s = self.found_timer_s = 77
        self.command, self.written_s = None, 0.0

    def step(self, now_s):
        if now_s - self.written_s >= self.timer_s:
            self.command = None
        aim = self.command or self.own
        self.kw, self.kvar = self.kw + 0.6 * (aim.kw - self.kw), self.kvar + 0.6 * (aim.kvar - self.kvar)


class Driver:
    """Each `poll` is one cycle. `see_write(what)` is told of every write."""

    def __init__(self, inverter, settings, state, clock, see_write):
        self.reading = self.order = self.nameplate = self.allowed = self.let_go_scale = None
        self.lease, self.read_s, self._first_written, self._held_until_s = 0, 0.0, (0, 0, 0.0), 0.0
        self.has_lease = self.writing = self.probe_wanted = self.release_wanted = self.commands_lapsed = False
        self.problem = self.refusal = self.why_no_spill = ""
        self.custody, self.standby = Custody(state, REVERT_S), Standby(state, settings)
        self.controller_waits, self.sees_twin, self.only_settings_remain = True, False, False
        self._inverter, self._state, self._clock, self._see_write = inverter, state, clock, see_write
        self._written, self.poll_needs_s = None, 0.0
        self.barred_scales, self.withheld_kw, self.spilled_kw = BarredScales(), 0.0, 0.0
        self._cycles = self._run()

    @property
    def first_written(self):
        return self._first_written if self._clock() < self._held_until_s else (0, 0, 0.0)

    def keeps_to(self, share):
        return True

    def ask_for_probe(self, alone):
        self.refusal, self.release_wanted, self.probe_wanted = "", False, True

    def poll(self):
        next(self._cycles)

    def _run(self):
        while True:
            self.probe_wanted &= not self.release_wanted
            if self._state.now.engaged and not self.release_wanted:
                self._drive()
            elif self._state.now.to_restore is not None:
                yield from self._hand_back()
            elif self.probe_wanted:
                yield from self._probe()
            else:
                self.sees_twin = bool(self._inverter.command)
            self.read_s = self._clock()
            self.reading = Reading(self.read_s, 1.0, self._inverter.kw, self._inverter.kvar, 0.0, 0.5)
            yield

    def _drive(self):
        seen, order = self._inverter.command, self.order
        self.sees_twin = bool(self.lease and seen and seen is not self._written)
        if seen is not self._written:
            self.has_lease, self.writing, self._written = False, False, None
        if seen is None and not (self.has_lease or self.controller_waits):
            self.lease, self.has_lease = self.lease + 1, True
        if self.has_lease and order and order.lease == self.lease and self._clock() - order.at_s < 0.5 + TICK_S:
            command = SetPoint(*order.set_point) if order.set_point.enrolled else None
            if (command or seen) and self._write(command=command):
                self._written, self.writing = command, bool(command)
                if command and self.first_written[:2] != (self.lease, command.version):
                    self._first_written = self.lease, command.version, self._clock()
                self._held_until_s = self._clock() + REVERT_S

    def _probe(self):
        found = [[704, "VarSetRvrtTms", self._inverter.timer_s]]
        yield from self._save(identity="Model 1 serial 0123456789", to_restore=found)
        for _ in range(PROBE_POLLS):
            while not (self.release_wanted or self._write(timer_s=REVERT_S)):
                yield
            yield
        if not self.release_wanted:
            yield from self._save(engaged=True, var_sign=-1)
        self.probe_wanted = False

    def _hand_back(self):
        self.has_lease, self.writing, self._written = False, False, None
        found_s = self._state.now.to_restore[0][2]
        is_as_found = (self._inverter.command, self._inverter.timer_s) == (None, found_s)
        if is_as_found or self._write(command=None, timer_s=found_s):
            yield from self._save(engaged=False, to_restore=None)

    def _save(self, **changes):
        saved = self._state.begin_saving(**changes)
        while not saved.done():
            yield

    def _write(self, **registers):
        if self._state.may_write:
            self._see_write(registers)
            vars(self._inverter).update(registers, written_s=self._clock())
        return self._state.may_write

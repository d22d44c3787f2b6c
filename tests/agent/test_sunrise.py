"""Two OpenDER roofs under the default rule on a high source, in virtual time. Neither tells its sun."""

import random
from types import SimpleNamespace

import numpy as np
import pytest
from rigs.boxes.driver_box import SOLAR_ROW, settings_of
from rigs.runs.one_part import delivered

from fairvolt.agent.inverter import Nameplate, Reading
from fairvolt.agent.points import UNUSED
from fairvolt.agent.ratings import Ratings
from fairvolt.agent.set_points import ControlValues, SetPoint
from fairvolt.commissioning.commission import commission
from fairvolt.control.controllers import Controllers, Standing
from fairvolt.control.rules.corridor import RULE
from fairvolt.launch.pilot.der import Der
from fairvolt.scenario.load import load_scenario
from fairvolt.signals import MEASUREMENT
from fairvolt.units import TICK_S, TICKS_PER_S

FILES = {
    "buses.csv": "bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar\n"
    "pole,,,0.24,,,0,0,0,0\nnear,pole,F,0.24,0.12,0.12,40,0,1,0\nfar,near,F,0.24,0.12,0.12,80,0,1,0\n",
    "devices.csv": "device,bus,kind,kva,kw,ramp_kw_s\nnear,near,solar,6.8,6,2\nfar,far,solar,6.8,6,2\n",
    "scenario.toml": "solar = 0.9\n[inverters]\npoll_s = 1\nlag_s = 2.2\ndead_s = 0.1\nstep_pu = 0.0004\n",
}
PU_PER_KW = 120 / 240**2 * np.array([[1, 1], [1, 2]])
BOTH = np.ones(2, bool)


class Roof:
    def __init__(self, scenario, controller, row):
        settings = settings_of(SOLAR_ROW, ("127.0.0.1", 1))
        settings.controller[:] = controller
        self.der, self._values, self._commands = Der(scenario, row), ControlValues(settings), (None, None)
        self._ratings = Ratings(settings, SimpleNamespace(nameplate=Nameplate(*[None] * 6), make=""))

    def poll(self, now_s, measured):
        der = self.der
        reading = self._values.interpret(Reading(now_s, der.v_pu, der.w / 1000, der.var / 1000, None, None))
        for name in ("v_pu", "p_kw", "q_kvar", "sun_kw"):
            measured[name] = getattr(reading, name)
        wanted = SetPoint(float(measured["cmd_kw"]), float(measured["cmd_kvar"]), 1, True)
        kvar, limit_kw = self._values.of(wanted, reading, self._ratings, False).values()
        self._commands = 1000 * kvar, None if limit_kw == UNUSED else 1000 * limit_kw

    def step(self, v_pu, sun_kw):
        self.der.step(round(v_pu * 2400) / 2400, 1000 * sun_kw, *self._commands, None)
        return self.der.w / 1000, self.der.var / 1000


def live_through(folder, suns_kw, source_pu):
    """Each second's kW of both roofs, and the far one's voltage."""
    for name, text in FILES.items():
        (folder / name).write_text(text)
    fleet = commission(scenario := load_scenario(folder))
    roofs = [Roof(scenario, controller, row) for row, controller in enumerate(fleet.settings)]
    controllers, measured = Controllers(fleet, RULE, 0.05), np.zeros(2, MEASUREMENT)
    standing = Standing(BOTH, np.ones(2, np.float32), np.zeros(2), np.ones(2, np.float32), BOTH)
    heard, noise = (np.empty(0, int), np.empty(0, controllers.frame_type)), random.Random(1)
    v_pu, shown = np.ones(2), []
    for second, each_kw in enumerate(suns_kw):
        load_kw = noise.uniform(0.9, 1.1)
        for tick in range(second * TICKS_PER_S, (second + 1) * TICKS_PER_S):
            kw, kvar = np.transpose([roof.step(v_pu[row], each_kw[row]) for row, roof in enumerate(roofs)])
            v_pu = source_pu + PU_PER_KW @ (kw + kvar - load_kw)
            for row, roof in enumerate(roofs * (tick % TICKS_PER_S == 0)):
                roof.poll(second, measured[row])
            measured["tick"], now_s = tick, np.full(2, 1000 + tick * TICK_S)
            controllers.note_taken(BOTH)
            outcome = controllers.step(now_s, measured, BOTH, standing, delivered(*heard, np.isin([0, 1], heard[0])))
            measured["cmd_kw"], measured["cmd_kvar"] = outcome.kw, outcome.kvar
            heard = 1 - outcome.sender_rows, outcome.frames
        shown.append([*kw, v_pu[1]])
    return np.array(shown)


def sunrise(start_s, over_s, seconds):
    return 5.4 * np.clip((np.arange(seconds) - start_s) / over_s, 0, 1)


@pytest.mark.parametrize(("near_s", "far_s", "source_pu"), [(30, 30, 1.053), (-60, 40, 1.048)])
def test_a_roof_whose_sun_rises_during_a_spill_gets_its_share(tmp_path, near_s, far_s, source_pu):
    shown = live_through(tmp_path, np.c_[sunrise(near_s, 60, 240), sunrise(far_s, 60, 240)], source_pu)
    near_kw, far_kw, v_pu = shown[-30:].mean(axis=0)
    assert min(near_kw, far_kw) > max(2, 0.8 * near_kw, 0.8 * far_kw)
    assert v_pu < 1.05

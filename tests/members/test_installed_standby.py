import numpy as np
from rigs.grids.member_feeders import feeder, single_phase

from fairvolt.grid.unbalanced.network import standby_settings
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.tables import DEVICE_NUMBERS
from fairvolt.units import SOLAR


def test_an_installation_leaves_the_regulators_standby_settings_as_they_were_recorded():
    table = feeder(((single_phase, "reg", 1),), "edit regcontrol.reg1 vreg=126.5")
    devices = table.devices
    row = np.flatnonzero(devices.kind == SOLAR)[-1]
    ratings = dict.fromkeys(DEVICE_NUMBERS, 0.0) | {"kva": 300, "kw": 250, "ramp_kw_s": 100}
    bus = table.buses.name[devices.bus[row]]
    grown = with_device(table, Join(int(devices.id[-1]) + 1, "new", bus, SOLAR, ratings, [int(devices.id[row])], [0]))
    assert standby_settings(grown) == standby_settings(table) != {}

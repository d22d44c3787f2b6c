import pandas as pd
from rigs.runs.ordered_zones import NOON, sunny

from fairvolt.simulation.simulate import simulate
from fairvolt.units import SOLAR


def test_a_roof_loses_sun_to_a_retirement_but_not_to_a_change_before_its_enrollment(tmp_path):
    coming, retired = NOON.devices.name[NOON.devices.kind == SOLAR][:2].tolist()
    events = (
        {"at_s": 2, "kind": "capacity", "scale": 1.1, "devices": [coming]},
        {"at_s": 2, "kind": "retire", "devices": [retired]},
        {"at_s": 15, "kind": "enroll", "devices": [coming]},
    )
    assert simulate(sunny(20, *events), tmp_path, jobs=1)["requests"]["acknowledged"] == 3
    derated_kwh = pd.read_csv(tmp_path / "accounts.csv", index_col="device").derated_kwh
    assert derated_kwh[coming] == 0 < derated_kwh[retired]

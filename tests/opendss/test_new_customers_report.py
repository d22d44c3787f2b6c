"""The report takes the bus of an inverter that was installed during the run for a customer, as the audit does."""

from dataclasses import replace

import fairvolt
from fairvolt.record import layout
from fairvolt.scenario.join import Join
from fairvolt.scenario.tables import DEVICE_NUMBERS
from fairvolt.units import SOLAR
from fairvolt.web import report


def test_the_map_has_the_new_customer(imported, tmp_path, monkeypatch):
    feeder = replace(imported("new load.a bus1=mid kv=12.47 kw=100", solar=1).scenario, events=(), duration_s=5)
    fairvolt.simulate(feeder, control="none", out=tmp_path / "run")
    ratings = {name: float(getattr(feeder.devices, name)[0]) for name in DEVICE_NUMBERS}
    (tmp_path / "run" / layout.JOINS).write_bytes(Join(1, "farm", "end.1", SOLAR, ratings, [0], [0]).for_record())
    worlds, for_page = [], report.World.for_page
    monkeypatch.setattr(report.World, "for_page", lambda world, info: worlds.append(world) or for_page(world, info))
    report.write_report(tmp_path / "run", tmp_path / "report.html", jobs=1)
    customers = worlds[0].of_buses("name")[worlds[0].of_buses("watched")]
    assert set(customers) == {"mid.1", "mid.2", "mid.3", "end.1"}

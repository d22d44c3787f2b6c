import json
import pickle

import numpy as np
import pytest
from rigs.audits.runs import audit, doctored, feeder, findings_of, judge, load, play, state, steps
from rigs.grids.tiny_grids import event, fitted, tiny

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.groups.history import groups_at, upgraded
from fairvolt.audit.physics.least import LeastRatio
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.results.series import read_series, write_series
from fairvolt.audit.results.summary import exit_code, summarize
from fairvolt.audit.results.table import lines
from fairvolt.audit.stream.stretch import cut
from fairvolt.grid.weather import Weather
from fairvolt.scenario.load import load_scenario

LINE = feeder(load(2, 2.4), event(6, "partition", devices=[0]), duration_s=20)


@pytest.fixture(scope="module")
def block():
    return play(LINE, ratio=steps((4, 0.5)))


@pytest.mark.parametrize("ticks", [1, 7, 33])
def test_the_length_of_blocks_changes_nothing(block, ticks):
    assert judge(LINE, *(cut(block, start, start + ticks) for start in range(0, 200, ticks))) == judge(LINE, block)


def test_an_event_added_live_counts_like_one_in_the_scenario(block):
    auditor = Auditor(feeder(duration_s=20))
    auditor.feed(cut(block, 0, 15))
    assert exit_code(summarize([auditor.findings()], [], {"live": True})) == 0
    for each in LINE.events:
        auditor.add(each)
    auditor.feed(cut(block, 15, 200))
    summary = summarize([pickle.loads(pickle.dumps(auditor.findings()))], [], {})
    assert all(summary[name] == judge(LINE, block)[name] for name in ("promises", "recovery_s", "zones"))


@pytest.mark.parametrize("pieces", [[], [(0, 150)], [(0, 50), (60, 200)], [(10, 200)]])
def test_a_record_with_ticks_missing_proves_nothing(block, pieces):
    summary = judge(LINE, *(cut(block, *piece) for piece in pieces))
    assert {(promise["kept"], promise["state"]) for promise in summary["promises"].values()} == {(False, "unproven")}
    assert exit_code(summary) == 2
    json.dumps(summary, allow_nan=False)


def test_a_breach_stands_in_a_record_that_ends_early(block):
    assert exit_code(judge(LINE, cut(doctored(block, "cmd_kvar", 5, 6, 0, 9.0), 0, 100))) == 1


@pytest.mark.parametrize(("column", "value"), [("v_pu", 1.0), ("v_pu", np.nan), ("p_kw", np.nan), ("soc", np.inf)])
def test_a_record_that_contradicts_itself_does_not_prove_the_voltage(block, column, value):
    summary = judge(LINE, doctored(block, column, 3, 3.1, 2, value))
    assert (state(summary, "voltage"), summary["record"]["sound"]) == ("unproven", False)
    json.dumps(summary, allow_nan=False)


def test_wires_without_devices_are_short_of_capacity():
    summary = audit(tiny([-1, 0], load_kw=60, duration_s=12))
    assert (state(summary, "voltage"), summary["verdicts"][0]["verdict"]) == ("excused", "short of capacity")


def test_messages_and_effort(block):
    summary = judge(LINE, doctored(block, "messages", 10.5, 11.5, 0, 12))
    assert (summary["messages_peak_per_s"], summary["messages_naive_per_s"]) == (180, 320)
    assert summary["messages_mean_per_s"] == pytest.approx((199 * 8 + 100) / 20)
    assert summary["busiest_device"]["bytes_peak_per_s"] == 300
    assert summary["kvarh"] == pytest.approx(abs(block.q_kvar).sum() / 36000, abs=1e-6)
    assert summary["battery_kwh"] == pytest.approx(block.p_kw[:, ::2].sum() / 36000, abs=1e-6)
    assert summary["battery_cycles"]["most"] == pytest.approx(summary["battery_kwh"] / 40, abs=1e-6)
    assert summary["least"]["kvarh"] == pytest.approx(0.0076 / 0.0244 * 4 * 4.4 * 18 / 3600, rel=0.01)


def test_late_commands_are_counted():
    summary = audit(feeder(duration_s=5), down=steps((2, [1, 1, 0, 0]), (2.3, 0)))
    assert (summary["late_ticks"], summary["late_share"]) == (3, 6 / (48 * 4))


def test_the_series_and_its_file(block, tmp_path):
    write_series(tmp_path, [findings_of(LINE, block).series])
    (series,) = read_series(tmp_path)
    assert series.islands[[5, 6], 0].tolist() == [1, 2]
    assert series.ratio[[3, 19], 0] == pytest.approx([0, 0.5], abs=1e-3)
    assert series.v_min_pu[2, 0] == pytest.approx(0.9424, abs=1e-4)
    assert groups_at(series.group_history, 10**6, 4).tolist() == [0, 1, 1, 1]


def test_the_least_ratio_puts_each_zones_worst_bus_on_the_edge():
    scenario = load_scenario("small")
    plant, devices = Plant(scenario), scenario.devices
    sun, load_multiple, source_pu = Weather(scenario).at(scenario.ticks - 1)
    sun_kw = sun * plant.kw * plant.is_solar
    table = plant.table(np.ones(len(devices)), devices.soc, sun_kw)
    ratio = LeastRatio(scenario).solve(table, sun_kw, load_multiple, source_pu)
    kw, kvar = table.power(ratio[devices.zone])
    v_pu = plant.network.voltages(plant.output_kw(kw, kvar, sun_kw, 1), kvar, load_multiple, source_pu)
    assert (ratio < 0).all()
    assert [v_pu[plant.zone_of_bus == zone].max() for zone in range(3)] == pytest.approx([1.05] * 3, abs=1e-5)


def test_the_customer_who_lost_most_sun_is_named():
    line = feeder(load(0, -2.5), duration_s=20)
    assert audit(line)["most_sun_lost"] is None
    summary = audit(line, ratio=steps((0, [0, -1.2, 0, -1.5])))
    assert summary["most_sun_lost"].items() >= {"device": "d3", "tripped_kwh": 0}.items()
    assert summary["most_sun_lost"]["share"] == pytest.approx(0.5, abs=0.03)
    assert "most by d3: 4" in "".join(lines(summary))


def test_sun_lost_to_a_trip_counts():
    most = audit(fitted(feeder(load(0, -8), duration_s=20), trip_pu=1.1, trip_s=1.0))["most_sun_lost"]
    assert most["share"] > 0.9 and most["lost_kwh"] == most["tripped_kwh"]


def test_the_groups_that_a_release_stored_whole_are_the_same_as_changes():
    ticks, labels = np.array([3, 40, 90]), np.array([[0, 0, 1, -1], [-1, 0, 1, 1], [0, 1, 2, 0]], np.int32)
    history = upgraded((ticks, labels))
    assert [groups_at(history, tick, 4).tolist() for tick in (0, 89, 90)] == labels.tolist()

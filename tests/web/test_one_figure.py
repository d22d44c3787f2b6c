"""A comparison, a chart or a verdict claims no more than the run shows, and leaves nothing out unsaid."""

import csv
from dataclasses import replace

import numpy as np
import pytest
from rigs.processes.pages import saved

import fairvolt as api
from fairvolt.audit.groups.history import groups_at
from fairvolt.audit.results.series import read_series
from fairvolt.cli import main
from fairvolt.grid.trips import Service
from fairvolt.record.read import Record
from fairvolt.scenario.events import with_events
from fairvolt.scenario.write import write_scenario
from fairvolt.web.film import Camera
from fairvolt.web.standing import standing_for_page
from fairvolt.web.trends import overall_for_page, trends_for_page
from fairvolt.web.world import World


def test_a_step_just_before_the_end_decides_nothing(stormy, tmp_path, capsys):
    late = with_events(replace(stormy, events=(), duration_s=8), [{"at_s": 6.5, "kind": "solar", "to": 1.0}])
    write_scenario(late, tmp_path / "late")
    assert main(["compare", str(tmp_path / "late"), "--rules", "none,corridor", "--out", str(tmp_path / "out")]) == 0
    told = capsys.readouterr().out
    assert "settling" in told and "never" not in told
    assert "cheap fix wins" not in told and "too soon to tell for none" in told
    with open(tmp_path / "out/compare.csv", newline="") as file:
        rows = {row["rule"]: row for row in csv.DictReader(file)}
    assert (rows["none"]["ends_out_of_band"], rows["corridor"]["time_to_fair_s"]) == ("True", "")


def test_the_chart_of_messages_peaks_at_the_worst_second(stormy, tmp_path, unpacked):
    run = api.simulate(stormy, tmp_path, jobs=1)
    series, peak = read_series(tmp_path), run.summary["messages_peak_per_s"]
    assert sum(region.messages for region in series).max() < peak  # it straddles two whole seconds
    assert unpacked(trends_for_page(World(Record(tmp_path).regions()), series)["messages"]).max() == peak
    in_percent = unpacked(overall_for_page(series)["messages"]).max()
    assert in_percent == pytest.approx(100 * run.summary["messages_peak_share"], abs=1e-4)


@pytest.fixture(scope="module")
def spreading(stormy, tmp_path_factory):
    """The sun peaks while few buses are overdue, and later holds many more out of band."""
    sun = [{"at_s": 2, "kind": "solar", "profile": [[0, 0.7], [10, 0.75], [11, 1], [14, 0.7], [28, 0.9]]}]
    scenario = with_events(replace(stormy, events=(), duration_s=30), sun)
    return api.simulate(scenario, tmp_path_factory.mktemp("spreading"), control="none", jobs=1)


def test_a_verdict_names_all_of_its_buses_and_their_worst_voltage(spreading):
    v_pu = {tick: spreading.buses(tick / 10).set_index("bus").v_pu for tick in range(120, 300, 5)}
    verdicts = spreading.summary["verdicts"]
    assert max(verdict["bus_count"] for verdict in verdicts) > 50
    for verdict in verdicts:
        assert len(set(verdict["buses"])) == verdict["bus_count"]
        ticks = [tick for tick in v_pu if verdict["from_s"] <= tick / 10 < verdict["to_s"]]
        highest_pu = np.max([v_pu[tick][verdict["buses"]] for tick in ticks])
        assert verdict["worst_pu"] == pytest.approx(highest_pu, abs=2e-5)


def test_the_table_of_verdicts_says_how_many_names_it_leaves_out(visit, spreading):
    summary, rows = spreading.summary, saved(visit(spreading.report()), "verdicts")
    breaches = summary["promises"]["voltage"]["breaches"]
    left_out = [each[f"{kind}_count"] - 8 for each in breaches for kind in ("bus", "device")]
    assert max(left_out) > 0
    assert sorted(int(row["names_left_out"]) for row in rows if row["names_left_out"]) == sorted(
        count for count in left_out if count > 0
    )


def test_a_list_of_verdicts_that_is_cut_short_says_so(spreading, tmp_path, monkeypatch):
    assert not standing_for_page(spreading.summary)["remarks"]
    monkeypatch.setattr("fairvolt.audit.voltage.rulings._MAX_OF_A_KIND", 1)
    summary = api.simulate(spreading.scenario, tmp_path, control="none", jobs=1).summary
    assert len(summary["verdicts"]) < len(spreading.summary["verdicts"])
    assert "more verdicts than are listed" in standing_for_page(summary)["remarks"][0]


def test_a_frame_has_the_audits_ratio_while_inverters_return_from_an_outage(tmp_path):
    zones = api.simulate(replace(api.load("storm:300"), duration_s=220), tmp_path, jobs=1).zones()
    record, [series] = Record(tmp_path), read_series(tmp_path)
    [region] = record.regions()
    camera, returning = Camera(region), 0
    for block in record.blocks(region, only_ticks=np.arange(1309, 2200, 10)):
        frame = camera.take(block, 0, groups_at(series.group_history, block.first_tick, len(region.devices)))
        audits = zones[zones.t_s == block.first_tick // 10].set_index("zone").ratio.dropna()
        shown = frame.counts["zone_ratio"][[*map(region.zones.index, audits.index)]] / 5000
        assert shown == pytest.approx(audits.to_numpy(), abs=0.3)
        returning += (block.service == Service.REENTERING).any()
    assert returning > 50


def test_an_early_cut_keeps_its_islands_through_hundreds_of_later_changes(tmp_path):
    town = replace(api.load("small:24"), events=(), duration_s=480)
    names = town.devices.name.tolist()
    crashes = [{"at_s": 30 + 2 * n, "kind": "crash", "devices": [names[n % 24]], "down_s": 1} for n in range(220)]
    cut = [{"at_s": 10, "kind": "partition", "devices": names[:3]}, {"at_s": 20, "kind": "heal"}]
    zones = api.simulate(with_events(town, cut + crashes), tmp_path, jobs=1).zones()
    [series], islands = read_series(tmp_path), zones.groupby("t_s").islands.sum()
    assert len(set(series.group_history[0])) > 400 and islands[15] > islands[5]
    assert [groups_at(series.group_history, 10 * t_s + 9, 24).max() + 1 for t_s in range(480)] == islands.tolist()

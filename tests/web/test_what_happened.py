"""The pages tell outages, transfers, jobs, orders and requests as they were."""

import json
from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.audits.runs import feeder, play, steps
from rigs.grids.switched_grids import opens, transfer, two_feeders
from rigs.processes.pages import find, reading, saved, seek, text

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.check import check
from fairvolt.audit.durability.requests import parse
from fairvolt.audit.stream import stretch
from fairvolt.cluster.launcher.live_audit import LiveAudit
from fairvolt.operator.log import log_line
from fairvolt.record.read import Record
from fairvolt.record.write import Recorder, start_record
from fairvolt.scenario.order_events import order_id
from fairvolt.simulation.simulate import simulate
from fairvolt.web.bus_history import BusHistory, telling_voltages
from fairvolt.web.events import events_for_page
from fairvolt.web.film import Camera
from fairvolt.web.report import write_report
from fairvolt.web.requests import requests_for_page
from fairvolt.web.standing import standing_for_page


@pytest.fixture
def reported(visit, tmp_path):
    def page_of(scenario, rule="none"):
        simulate(scenario, tmp_path / "run", rule, jobs=1)
        return visit(write_report(tmp_path / "run", jobs=1))

    return page_of


def told(*events):
    scenario = two_feeders(*events)
    return [event["text"] for event in events_for_page([scenario], [scenario.events])]


def seconds_of(record):
    blocks = record.blocks(record.regions()[0])
    return [stretch.cut(block, at, at + 10) for block in blocks for at in range(0, len(block), 10)]


def test_a_dead_bus_has_a_gap_in_its_live_history(unpacked, tmp_path):
    simulate(scenario := two_feeders(opens(2, "S1"), duration_s=4), tmp_path / "run", "none", jobs=1)
    history, camera = BusHistory(scenario, len(scenario.buses)), Camera(scenario)
    for block in seconds_of(Record(tmp_path / "run")):
        history.note(telling_voltages(block, camera, scenario.band_pu))
    for line in ("low", "high"):
        np.testing.assert_allclose(unpacked(history.for_page(4)[line]), [1, 1, np.nan, np.nan], atol=0.05)


def test_an_outage_is_counted_and_is_no_trip(reported):
    page = reported(replace(two_feeders(opens(1, "S1"), duration_s=9), solar=1))
    seek(page, 3)
    find(page, "d3")
    assert "2 buses dead" in text(page, "#health") and reading(page, "History of a bus") == "dead"
    assert "to outages" in text(page, "#device-facts") and "to outages" in text(page, "#figure-rows")


def test_charts_follow_a_transfer_and_accounts_do_not(reported):
    page = reported(two_feeders(*transfer(2), duration_s=20, load=4), "corridor")
    find(page, "d3")
    seek(page, 19)
    ratio = {row["zone"]: float(row["ratio"]) for row in saved(page, "zones") if row["t_s"] == "19"}
    assert ratio["z1"] > ratio["z0"] + 0.1
    assert float(reading(page, "Ratio of each group").split()[-1]) == pytest.approx(ratio["z1"], abs=0.01)
    assert [row["zone"] for row in saved(page, "accounts")] == ["z0"] * 4 + ["z1"] * 2


def test_the_newest_of_many_events_are_listed(reported):
    events = [{"at_s": at / 10, "kind": "load", "to": at / 100} for at in range(1, 231)]
    rows = text(reported(two_feeders(*events, duration_s=24)), "#event-rows").splitlines()
    assert "31 earlier" in rows[0] and "32%" in rows[1] and "230%" in rows[-1]


def test_a_battery_shows_its_floor_and_its_job(reported):
    job = {"at_s": 0, "kind": "program", "to": -0.5, "devices": ["d0"]}
    reserve = {"at_s": 3, "kind": "order", "order": "reserve", "zone": "z0", "soc": 0.6}
    scenario = two_feeders(job, reserve, duration_s=6)
    page = reported(replace(scenario, devices=replace(scenario.devices, soc_reserve=np.array([0.4, 0, 0, 0, 0, 0]))))
    find(page, "d0")
    for t_s, floor in ((2, 40), (5, 60)):
        seek(page, t_s)
        assert f"range {floor} to" in text(page, "#device-facts") and "has it draw 4.00 kW" in text(
            page, "#device-facts"
        )
    colors = page.evaluate("[ROLES.PAUSED.color, ROLES.RETIRED.color]")
    assert np.linalg.norm(np.diff([[*bytes.fromhex(color[1:])] for color in colors], axis=0)) > 100


def test_a_battery_counts_in_its_zones_charge_once_it_is_installed(tmp_path):
    scenario = two_feeders(duration_s=2)
    scenario = replace(scenario, devices=replace(scenario.devices, soc=np.array([0.3, 0, 0.7, 0, 0.5, 0])))
    simulate(scenario, tmp_path, "none", jobs=1)
    before, after = seconds_of(Record(tmp_path))
    before.enrolled[:, 2], before.version[:, 2] = False, 0
    auditor = Auditor(grown := replace(scenario, installed_ids=(2,)))
    for block in before, after:
        auditor.feed(block)
    np.testing.assert_allclose(auditor.findings().series.soc_mean, [[0.3, 0.5], [0.5, 0.5]], atol=1e-3)
    assert [Camera(grown).take(block, 0, np.full(6, -1)).counts["soc"][2] for block in (before, after)] == [
        -(2**15),
        700,
    ]


def test_events_say_what_happened():
    assert told(opens(1, "S1", stuck=True)) == ["Switch S1 is stuck and does not open, but reports that it did"]
    assert told({"at_s": 1, "kind": "program", "to": 1, "feeders": ["A"]})[0].endswith(": d0, d2 on A")
    (pause,) = two_feeders({"at_s": 1, "kind": "order", "order": "pause", "zone": "z0", "id": "crew"}).events
    resume = replace(pause, at_s=2, fields={"order": "resume", "zone": "z0", "ends": [f"{order_id('crew'):08x}"]})
    assert "end crew in" in events_for_page([two_feeders()], [[pause, resume]])[1]["text"]


@pytest.mark.parametrize(("name", "mark"), [("cut", {}), ("event-42", {}), ("event-4-2", {"by_hand": True})])
def test_each_try_of_a_request_is_listed_at_its_time_whatever_its_id(name, mark):
    request = {"id": name, "device": "d1", "kind": "retire"}
    done = {"status": "acknowledged", "tick": 505, "version": 1, "new_scale": 1, "enrolled": False}
    lines = [log_line(request, *line) | mark for line in ((10,), (15, {"status": "retry"}), (50,), (50.5, done))]
    assert [(row["at_s"], row["text"].partition(": ")[2]) for row in requests_for_page(parse(lines), [])] == [
        (10, "d1 (not acknowledged)"),
        (50, "d1"),
    ]


def test_lateness_is_listed_once(uncontrolled):
    summary = json.loads((uncontrolled / "summary.json").read_text())
    late = summary["promises"]["voltage"]["breaches"][0] | {"rule": "not real time", "detail": "commands were late"}
    summary["promises"]["harm"]["undecided"] = [late, late | {"t_s": 99}, late | {"detail": "the grid was behind"}]
    summary["real_time"]["reason"] = "commands were late, and commands were late"
    standing = standing_for_page(summary)
    (row,) = (verdict["text"] for verdict in standing["verdicts"] if verdict["term"] == "not real time")
    assert row.count("commands were late") == standing["remarks"][-1].count("commands were late") == 1 and "grid" in row


@pytest.mark.parametrize("is_dead", [False, True])
def test_the_live_audit_learns_of_a_real_cut_and_does_not_begin_again_for_a_dead_host(tmp_path, is_dead):
    crash = {"at_s": 3, "kind": "crash", "devices": ["d2", "d3", "d4", "d5"], "down_s": 99}
    simulate(two_feeders(*[crash] * is_dead, duration_s=40), tmp_path, jobs=1)
    record = Record(tmp_path)
    audit = LiveAudit(tmp_path, 0, record.scenario, hosts := np.array([0, 0, 1, 1, 1, 1]))
    (tmp_path / "hosts.json").write_text(
        json.dumps(dict(zip(record.scenario.devices.name, hosts.tolist(), strict=True)))
    )
    for block in seconds_of(record):
        if block.first_tick == 60:
            report = {"format": 1, "host": 0, "t_s": 6, "unheard_since_s": {"1": 3}}
            (tmp_path / "hearing.jsonl").write_text(json.dumps(report) + "\n")
        audit.feed([block])
    assert (audit.findings().series.islands[5:, 0] == 2 - is_dead).all() and audit.starts == 2 - is_dead


def false_breaches(tmp_path, slower_by=1):
    """Around a cut that nobody logged: the live audit's before its commit, and after."""
    run, plain = tmp_path / "cut", tmp_path / "plain"
    cut = {"at_s": 33, "kind": "capacity", "devices": ["d2"], "scale": 0.1}
    scenario = two_feeders(cut, duration_s=55, load=6)
    scenario.devices.ramp_kw_s[2] /= slower_by
    simulate(scenario, run, jobs=1)
    simulate(replace(scenario, events=()), plain, "none", jobs=1)
    (plain / "scenario/scenario.toml").replace(run / "scenario/scenario.toml")
    record, shown = Record(run), (set(), set())
    audit = LiveAudit(record.folder, 0, record.scenario, record.hosts())
    for block in seconds_of(record):
        audit.feed([block])
        shown[int(block.scale[-1, 2] < 1)].update(*(tally.counts for tally in audit.findings().promises.values()))
    assert audit.starts == 2 and shown[0] <= {"unfair"}
    return shown


def test_the_live_audit_shows_no_breach_for_an_unlogged_change_once_it_is_committed(tmp_path):
    assert not false_breaches(tmp_path, slower_by=4)[1]


def test_the_live_audit_shows_no_breach_while_an_unlogged_cut_is_under_way(tmp_path):
    assert false_breaches(tmp_path) == (set(), set())


@still_broken("while it ramps to a cut, only its controller knows why")
def test_the_live_audit_shows_no_breach_while_a_slow_unlogged_cut_is_under_way(tmp_path):
    shown = false_breaches(tmp_path, slower_by=4)[0]
    assert_mended(not shown, shown)


def test_the_live_audit_shows_no_breach_before_hosts_report_a_cut(tmp_path):
    world, hosts = feeder(duration_s=45), np.array([0, 0, 1, 1])
    start_record(tmp_path, world, placement=hosts, mode="run").close()
    with closing(Recorder(tmp_path, world)) as recorder:
        recorder(play(world, ratio=steps((0, 0.5), (36, [0.5, 0.5, 0.3, 0.3]))))
    audit, shown = LiveAudit(tmp_path, 0, world, hosts), set()
    for t_s, block in enumerate(seconds_of(Record(tmp_path))):
        if t_s == 38:
            report = {"format": 1, "host": 0, "t_s": 38, "unheard_since_s": {"1": 35}}
            (tmp_path / "hearing.jsonl").write_text(json.dumps(report) + "\n")
        audit.feed([block])
        shown |= {(t_s, rule) for tally in audit.findings().promises.values() for rule in tally.counts}
    assert not any(promise["counts"] for promise in check(tmp_path, 1)["promises"].values())
    assert not shown


def test_the_live_audit_shows_an_unfair_group_once_no_cut_can_explain_it(tmp_path):
    world, hosts = feeder(duration_s=45), np.array([0, 0, 1, 1])
    start_record(tmp_path, world, placement=hosts, mode="run").close()
    with closing(Recorder(tmp_path, world)) as recorder:
        recorder(play(world, ratio=steps((0, 0.5), (36, [0.5, 0.5, 0.3, 0.3]))))
    audit, shown_s = LiveAudit(tmp_path, 0, world, hosts), []
    for t_s, block in enumerate(seconds_of(Record(tmp_path))):
        audit.feed([block])
        shown_s += [t_s] * ("unfair" in audit.findings().promises["fairness"].counts)
    assert shown_s == [*range(40, 45)]

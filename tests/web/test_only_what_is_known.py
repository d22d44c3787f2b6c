"""A page shows no outage as a recovery, no plan as an event, and no old or partial figure as the present."""

import json
from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.switched_grids import opens, outage, transfer, two_feeders
from rigs.processes.pages import find, pixels, reading, saved, seek, text

from fairvolt.audit.results.table import headline
from fairvolt.audit.stream.stretch import cut
from fairvolt.cluster.launcher.progress import Progress
from fairvolt.operator.zones import Standing, _row
from fairvolt.record.read import Record
from fairvolt.record.write import Recorder, start_record
from fairvolt.simulation.simulate import simulate
from fairvolt.web.events import events_for_page
from fairvolt.web.fleet import FleetDashboard
from fairvolt.web.report import write_report

PLAN = {"scenario": "town", "control": "corridor", "hosts": 2, "grids": 1}
FULL = {"devices": 2, "measured": 2, "stored_kwh": 8, "capacity_kwh": 10, "paused": 2}
EMPTY = FULL | {"stored_kwh": 4, "paused": 1}


def standing(*parts):
    return Standing([_row("A", [*parts])], _row("", [*parts]), [])


def cell(page, label):
    return text(page, f"#rows tr:first-child [data-label='{label}']")


def test_the_figures_of_some_devices_do_not_pass_for_those_of_all(visit):
    with closing(FleetDashboard(PLAN, 0)) as dashboard:
        dashboard.show(standing(FULL, EMPTY))
        page = visit(dashboard.url)
        assert [cell(page, "charge"), cell(page, "paused"), text(page, "#link")] == ["60%", "3", "live"]
        dashboard.show(standing({"devices": 2}, EMPTY))
        page.wait_for_selector(".legend:has-text('seen devices only')")
        assert [cell(page, label) for label in ("charge", "paused")] == ["40% (seen)", "at least 1"]
        assert not cell(page, "without power").isdigit()
        history = "async (line) => [...(await unpack(await ask('history?bus=')))[line]]"
        np.testing.assert_allclose(page.evaluate(history, "soc"), [0.6, np.nan])
        dashboard.show(standing({"devices": 4}))
        page.wait_for_selector("#link.lost:text-is('no device is seen')")


@pytest.mark.parametrize(("opted_out", "state", "paused"), [(0, "lost", "2"), (2, "live", "0")])
def test_a_paused_zone_is_not_green_and_an_opt_out_is_no_pause(visit, opted_out, state, paused):
    with closing(FleetDashboard(PLAN, 0)) as dashboard:
        dashboard.show(standing(FULL | {"opted_out": opted_out}))
        page = visit(dashboard.url)
        assert page.locator(f"#rows .pill.{state}").count() == 2
        assert [cell(page, "paused"), cell(page, "opted out")] == [paused, str(opted_out or "\N{EN DASH}")]


def test_the_live_page_lists_no_event_before_its_time(live):
    live.dashboard._answer_state("")
    live.advance(9)
    assert [event["at_s"] for event in json.loads(live.dashboard._answer_state(""))["events"]] == [3, 8]


def test_the_report_of_a_stopped_run_lists_no_later_switching(visit, tmp_path):
    scenario = two_feeders(*outage(3, 25), duration_s=30)
    simulate(scenario, tmp_path / "whole", "none", jobs=1)
    start_record(tmp_path / "run", scenario, placement=np.zeros(6, int), mode="run").close()
    with closing(Recorder(tmp_path / "run", scenario)) as recorder:
        recorder(cut(next(Record(tmp_path / "whole").blocks(scenario)), 0, 100))
    events = text(visit(write_report(tmp_path / "run", jobs=1)), "#event-rows")
    assert "S1 opens" in events and "closes" not in events


def test_an_outage_is_in_the_headline_the_charts_the_table_and_the_file(visit, tmp_path):
    simulate(two_feeders(*outage(3, 6), opens(8, "breaker"), duration_s=9), tmp_path, "none", jobs=1)
    page = visit(write_report(tmp_path, jobs=1))
    assert "Outage: up to 4 buses dead on A, at 8 s" in text(page, "#headline")
    seek(page, 4)
    assert reading(page, "Voltage envelope").endswith("2 dead") and "outage" in text(page, "#trends .legend")
    assert [row.split("\t")[-1] for row in text(page, "#feeder-rows").splitlines()][:2] == ["2", "0"]
    dead = [int(row["buses_dead"]) for row in saved(page, "feeders") if row["feeder"] == "A" and "." not in row["t_s"]]
    assert dead == [0, 0, 0, 2, 2, 2, 0, 0, 4]
    find(page, "S1")
    assert "Switch S1\nopen" in text(page, "#device-facts")


def test_a_section_that_is_fed_through_a_tie_is_marked(visit, tmp_path):
    simulate(two_feeders(*transfer(3), duration_s=6), tmp_path, "none", jobs=1)
    page = visit(write_report(tmp_path, jobs=1))
    for t_s, is_moved in ((2, False), (4, True)):
        seek(page, t_s)
        assert ("2 buses fed through a tie" in text(page, "#health")) == is_moved
        assert bool(pixels(page, "map", (255, 224, 138))) == is_moved and "Outage" not in text(page, "#headline")


def test_a_device_that_is_down_reads_nothing(visit, tmp_path):
    crash = {"at_s": 2, "kind": "crash", "devices": ["d0"], "down_s": 2}
    simulate(two_feeders(crash, duration_s=8), tmp_path, jobs=1)
    page = visit(write_report(tmp_path, jobs=1))
    find(page, "d0")
    for t_s in range(8):
        seek(page, t_s)
        assert "it reads" not in text(page, "#device-facts")


def test_a_live_page_with_no_new_data_does_not_speak_of_the_present(visit, live):
    live.dashboard._answer_state("")
    live.advance(2)
    page = visit(live.dashboard.url)
    page.wait_for_selector("#link:text-is('no new data')")
    assert text(page, "#feeders-reading") == "unknown now" and "No new data. At " in text(page, "#health")
    assert "Last heard" not in text(page, "#device-facts")
    live.advance(2)
    page.wait_for_selector("#link:text-is('live')")
    assert "Last heard" in text(page, "#device-facts") and "No new data" not in text(page, "#health")


def told(*orders):
    scenario = two_feeders(*({"kind": "order", "zone": "z0", **order} for order in orders))
    return [(row["at_s"], row["text"]) for row in events_for_page([scenario], [scenario.events], until_s=60)]


PAUSE = {"at_s": 2, "order": "pause", "id": "crew", "for_s": 10}


def test_a_timed_order_has_an_end_unless_it_is_resumed_or_outlasts_the_run():
    assert told(PAUSE)[1] == (12, "The time is up for the order to pause zone z0 for 10 s (order crew)")
    assert [at_s for at_s, _ in told(PAUSE, {"at_s": 5, "order": "resume", "ends": ["crew"]})] == [2, 5]
    assert len(told(PAUSE | {"for_s": 100})) == 1


def test_an_order_by_hand_that_was_not_acknowledged_is_labelled():
    sent, held = PAUSE | {"held_by": []}, PAUSE | {"at_s": 3, "for_s": 9, "held_by": ["d0"]}
    assert told(sent)[0][1].endswith("(not acknowledged)")
    assert [(at_s, "not ack" in words) for at_s, words in told(sent, held)] == [(2, False), (3, False), (12, False)]


def test_the_terminal_counts_a_frozen_host_as_down(capsys):
    progress = Progress(replace(two_feeders(), duration_s=60), quiet=False)
    counts = dict.fromkeys(("ticks", "late_ticks", "commands", "late_commands"), 0)
    progress.hear({"event": "progress", "grid": 0, "tick": 100, "silent": [0, 1], **counts})
    progress.hear({"event": "progress", "grid": 1, "tick": 100, "silent": [1, 3], **counts})
    progress.show(5, 5)
    assert "hosts up 2/5" in capsys.readouterr().err


def test_fairness_that_is_excused_says_why(uncontrolled):
    summary = json.loads((uncontrolled / "summary.json").read_text())
    summary["promises"]["fairness"]["state"], summary["zones"]["F02"]["fair_share"] = "excused", 0.4
    assert headline("fairness", summary).startswith("zone F02 was unfair for 60% of the run, but only while")

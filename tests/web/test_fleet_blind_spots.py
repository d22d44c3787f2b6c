"""The standing page never shows old or missing readings as "ok"."""

import json
import re
import signal
from contextlib import closing
from dataclasses import replace
from itertools import combinations

import numpy as np
from rigs.boxes.inverter_bench import Quirks, bench, street
from rigs.grids.switched_grids import opens, two_feeders
from rigs.processes.changing_street import Boxes
from rigs.processes.pages import text
from rigs.processes.real_cluster import FAIRVOLT, until
from rigs.processes.separate_machines import Machines

from fairvolt.operator.zones import Standing
from fairvolt.web import fleet

PLAN = {"scenario": "first", "cluster": "1", "control": "corridor", "hosts": 3, "grids": 1}


def standing(state, measured, out_of_band):
    row = dict.fromkeys(
        ("dark", "alone", "paused", "opted_out", "spell_s", "ratio", "soc", "curtailed_kw", "air_load"), 0
    )
    row |= {"state": state, "devices": 9, "measured": measured, "out_of_band": out_of_band}
    row |= {"v_min_pu": 1, "v_max_pu": 1}
    return Standing([row | {"zone": "A"}], row | {"zone": ""}, [])


def states(page):
    return dict(row.replace(",", "\t").split("\t")[:2] for row in text(page, "#rows").splitlines())


def all_are(page, state):
    return {*states(page).values()} == {state}


def history(page, line):
    return page.evaluate("async (line) => [...(await unpack(await ask('history?bus=')))[line]]", line)


def watched(visit, machines):
    machines.start("dashboard", [*FAIRVOLT, "dashboard", "--cluster", machines.cluster])
    return visit(until(lambda: re.search(r"http://\S+", machines.log("dashboard").read_text()))[0])


def test_devices_that_nobody_reads_leave_a_gap_and_no_recovery(visit):
    with closing(fleet.FleetDashboard(PLAN, 0)) as dashboard:
        for look in ("OUT OF BAND", 9, 5), ("OUT OF BAND", 6, 2), ("unseen", 3, 0), ("unseen", 0, 0), ("ok", 9, 0):
            dashboard.show(standing(*look))
        page = visit(dashboard.url)
        np.testing.assert_equal(history(page, "out_of_band"), [5, np.nan, np.nan, np.nan, 0])
        np.testing.assert_equal(history(page, "out_at_least"), [np.nan, 2, np.nan, np.nan, np.nan])


def test_a_server_that_answers_with_old_readings_is_not_live(visit, monkeypatch):
    with closing(fleet.FleetDashboard(PLAN, 0)) as dashboard:
        dashboard.show(standing("ok", 9, 0))
        page = visit(dashboard.url)
        monkeypatch.setattr(fleet, "_STALE_S", 0)
        until(lambda: all_are(page, "stale"))
        assert text(page, "#link") != "live" and " s old" in text(page, "#rows")
        dashboard.show(standing("ok", 9, 0))
        np.testing.assert_equal(history(page, "out_of_band"), [0, np.nan, 0])


def test_the_next_run_in_the_folder_has_its_own_name_and_history(visit):
    with closing(fleet.FleetDashboard(PLAN, 0)) as dashboard:
        dashboard.show(standing("OUT OF BAND", 9, 5))
        page = visit(dashboard.url)
        dashboard.show(standing("ok", 9, 0), PLAN | {"scenario": "second", "cluster": "2"})
        until(lambda: text(page, "#name") == "second")
        assert "second" in page.title() and history(page, "out_of_band") == [0]


def test_hosts_with_a_folder_each_show_an_outage_a_stop_and_a_frozen_server(visit, tmp_path):
    with Machines(tmp_path, two_feeders(opens(1, "S1"), duration_s=900)) as machines:
        page = watched(visit, machines)
        until(lambda: states(page) == {"The whole fleet": "OUTAGE", "z0": "OUTAGE", "z1": "ok"})
        machines.signal("host-0", signal.SIGSTOP)
        until(lambda: "it may be frozen" in text(page, "#silent"))
        machines.signal("host-0", signal.SIGCONT)
        machines.stop("grid-0", kills=True)
        until(lambda: states(page)["z1"] == "unseen")
        machines.signal("dashboard", signal.SIGSTOP)
        until(lambda: all_are(page, "stale"))
        machines.assert_sound()


def test_agents_show_a_dead_box_and_a_server_that_has_ended(visit, tmp_path):
    boxes = Boxes(tmp_path, world := replace(street(4), links=np.array([*combinations(range(4), 2)])))
    with bench(world, range(4), [Quirks()] * 4, boxes.inverters), boxes:
        for row in range(3):
            boxes.run(row)
        page = watched(visit, boxes)
        until(lambda: all_are(page, "ok"))
        assert "3 agents" in text(page, "#about")
        boxes.stop("agent-1", kills=True)
        until(lambda: all_are(page, "unseen") and "2 of 3" in text(page, "#rows"))
        boxes.stop("dashboard")
        until(lambda: all_are(page, "stale"))
        boxes.assert_sound()


def test_readings_are_as_old_as_the_round_that_gathered_them():
    with closing(fleet.FleetDashboard(PLAN, 0)) as dashboard:
        for age_s, is_stale in ((11, True), (2, False)):
            dashboard.show(standing("ok", 9, 0), PLAN, age_s)
            assert json.loads(dashboard._state(""))["is_stale"] == is_stale

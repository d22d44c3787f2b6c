"""What a planner asks of a report: one customer's account, a regulator's reasons, the time of day."""

import re
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from rigs.processes.pages import cut_off, find, frame_times, saved, seek, states, text

import fairvolt
from fairvolt.control.rule import Decision, Rule
from fairvolt.scenario.events import with_events
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.write import write_scenario
from fairvolt.signals import Why
from fairvolt.web.report import write_report

FEEDER = """\
New Circuit.small basekv=12.47 pu=1.0 phases=3 bus1=source
New Transformer.reg phases=1 buses=[source.1 head.1] kvs=[7.2 7.2] kvas=[5000 5000] xhl=0.01
New RegControl.reg transformer=reg winding=2 vreg=122 band=2 ptratio=60 delay=2 tapdelay=1
New Line.one bus1=head.1 bus2=end.1 phases=1 length=1 units=km r1=0.6 x1=0.5 r0=0.6 x0=0.5
New Load.home bus1=end.1 phases=1 kv=7.2 kw=40
New PVSystem.roof bus1=end.1 phases=1 kv=7.2 kva=11 pmpp=10
New PVSystem.barn bus1=end.1 phases=1 kv=7.2 kva=11 pmpp=10
Set VoltageBases=[12.47]
CalcVoltageBases
"""


@pytest.fixture(scope="module")
def tripping(stormy, tmp_path_factory):
    inverters = replace(stormy.inverters, trip_pu=1.07, trip_s=0.3)
    events = [{"at_s": 1, "kind": "solar", "to": 1.0}, {"at_s": 1, "kind": "source", "to": 1.06}]
    scenario = replace(with_events(stormy, events), inverters=inverters, duration_s=14)
    run = fairvolt.simulate(scenario, tmp_path_factory.mktemp("tripping"), control="ieee1547", jobs=1)
    return run, run.report()


def account_row(page):
    titles = page.locator("#account-head th").all_inner_texts()
    return dict(zip(titles, page.locator("#account-rows tr >> nth=0 >> td").all_inner_texts(), strict=True))


def test_any_account_is_found_and_stands_beside_its_zones_median(visit, tripping):
    run, page = tripping[0], visit(tripping[1])
    devices, accounts = run.scenario.devices, run.accounts()
    zone = pd.Series(devices.zone, devices.name)
    lost = 100 * (accounts.curtailed_kwh + accounts.tripped_kwh) / accounts.sun_kwh
    cycles = accounts.battery_cycles[devices.name[devices.kwh > 0]]
    assert account_row(page)["device"] == lost.idxmax() and accounts.trips[lost.idxmax()]
    assert "40 more; type a name" in text(page, "#account-rows")
    battery = cycles.index[-1]
    assert battery not in page.locator("#account-rows button").all_inner_texts()
    for name in (lost.idxmax(), lost.idxmin()):
        page.fill("#find-account", f" {name.swapcase()}")
        row, median = account_row(page), lost[zone == zone[name]].median()
        assert (row["device"], row["PV lost, %"]) == (name, f"{lost[name]:.1f}")
        assert row["zone's median, %"] == f"{median:.1f}"
        find(page, name)
        assert re.search(
            rf"{lost[name]:.1f}% of its PV energy lost.*median is {median:.1f}%", text(page, "#device-facts")
        )
    page.fill("#find-account", battery)
    row = account_row(page)
    assert (row["PV lost, %"], row["battery, kWh"]) == ("\N{EN DASH}", f"{accounts.battery_kwh[battery]:.2f}")
    assert row["zone's median cycles"] == f"{cycles[zone[cycles.index] == zone[battery]].median():.3f}"
    page.fill("#find-account", "nobody")
    assert "No device or bus" in text(page, "#account-rows")


def test_the_cards_and_the_top_line_show_the_audits_states(visit, stormy, tmp_path):
    run = fairvolt.simulate(replace(stormy, events=(), duration_s=3), tmp_path, control="local", jobs=1)
    page = visit(run.report())
    assert states(page) == [promise["state"] for promise in run.summary["promises"].values()]
    assert text(page, "#overall") == "No promise is broken." and "not promised" in states(page)
    assert "undefined" not in text(page, "main")


def test_fairness_that_is_not_yet_due_is_neither_kept_nor_never(visit, stormy, tmp_path):
    run = fairvolt.simulate(replace(stormy, duration_s=3.8), tmp_path, jobs=1)
    card = text(visit(run.report()), ".promise:has(h2:text-is('fairness'))")
    assert "settling" in card and "never" not in card and "kept" not in card


def test_a_list_of_buses_adds_up_to_its_count(visit, uncontrolled, tmp_path):
    page, counted = visit(write_report(uncontrolled, tmp_path / "report.html")), 0
    for row in page.locator("#verdict-rows tr").all():
        if said := re.search(r"(\d+) buses", row.locator("td").nth(1).inner_text()):
            names = row.locator(".names").first
            more = re.search(r"and (\d+) more bus", names.inner_text())
            assert names.locator("> *").count() + int(more[1] if more else 0) == int(said[1])
            counted += int(said[1]) > 8
    assert counted


class Spill(Rule):
    """Curtails sun that no bus needs curtailed, a breach that names only a zone."""

    def step(self, view, heard):
        nobody, count = np.empty(0, int), len(self.lanes.settings)
        return Decision(
            np.full(count, -1.3, np.float32), np.full(count, Why.FOLLOWING), nobody, self.blank_frames(nobody)
        )


def test_go_there_reaches_the_zone_of_the_breach(visit, stormy, tmp_path):
    scenario = replace(stormy, events=(), duration_s=34)
    page = visit(fairvolt.simulate(scenario, tmp_path, control=Spill, jobs=1).report())
    rows = page.locator("#verdict-rows tr:has-text('go there')").all()
    assert len(rows) >= 3
    for row in rows:
        row.locator("button").click()
        zone = row.locator("td").nth(2).inner_text()
        assert f"of zone {zone}" in text(page, "#device-facts") and text(page, "#scope") == f"{zone} ✕"


@pytest.fixture(scope="module")
def regulated(imported):
    return replace(with_regulators(imported(FEEDER), "member"), duration_s=40)


@pytest.mark.parametrize("record", ["full", "light"])
def test_a_regulator_says_why_it_stepped_and_when_it_is_down(visit, regulated, tmp_path, record):
    events = [
        {"at_s": 2, "kind": "source", "to": 1.07},
        {"at_s": 20, "kind": "crash", "devices": ["transformer.reg"], "down_s": 60},
        {"at_s": 24, "kind": "source", "to": 1.0},
    ]
    run = fairvolt.simulate(with_events(regulated, events), tmp_path, record=record, jobs=1)
    page = visit(run.report())
    seek(page, 19)
    assert re.search(r"the consensus\s+lowered at [\d.]+ s\s+(a customer|to take over)", text(page, "#stepper-rows"))
    assert "regulator or capacitor down" not in text(page, "#health")
    seek(page, 39)
    assert re.search(r"the controller is down\s+raised at .*while its controller was down", text(page, "#stepper-rows"))
    assert "0 devices down" in text(page, "#health") and "1 regulator or capacitor down" in text(page, "#health")
    page.click("#stepper-rows button")
    assert "while its controller was down" in text(page, "#device-facts")
    steps = pd.DataFrame(saved(page, "steps")).astype({"t_s": float, "from": int, "to": int})
    assert (steps.to - steps["from"]).abs().sum() == run.summary["tap_operations"]
    assert "at a limit" in steps.why[0] and np.array_equal(steps.why.str.contains("was down"), steps.t_s > 20)
    page.set_viewport_size({"width": 768, "height": 720})
    assert cut_off(page) == []


def test_a_day_shows_the_time_of_day(visit, stormy, tmp_path):
    write_scenario(stormy, tmp_path)
    day = '[day]\nfrom_h = 23.999\nto_h = 24.002\n[[event]]\nat_s = 2\nkind = "source"\nto = 1.02'
    (tmp_path / "scenario.toml").write_text(day)
    page = visit(fairvolt.simulate(tmp_path, tmp_path / "run", control="none", jobs=1).report())
    seek(page, 0)
    assert text(page, "#clock").startswith("23:59:56") and re.search(
        r"23:59:58\s+The source", text(page, "#event-rows")
    )
    seek(page, frame_times(page)[-1])
    assert text(page, "#clock").startswith("day 2, 00:00:06")

"""Rows, panels and layouts that once said the wrong thing, or too little."""

import json
from dataclasses import replace

from rigs.processes.pages import find, text

from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate
from fairvolt.web.report import write_report
from fairvolt.web.standing import standing_for_page


def street(folder, roofs):
    folder.mkdir()
    (folder / "scenario.toml").write_text('name = "street"\nduration_s = 5\nsource_pu = 1.0\nsolar = 0.5\n')
    buses = "bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar\ns,,,1,0,0,0,0,0,0\nhome,s,F,1,10,10,50,0,0,0\n"
    (folder / "buses.csv").write_text(buses)
    rows = "".join(f"roof{number},home,solar,10,10,5\n" for number in range(roofs))
    (folder / "devices.csv").write_text("device,bus,kind,kva,kw,ramp_kw_s\n" + rows)
    return load_scenario(folder)


def test_short_spells_that_add_up_are_one_true_row(tmp_path):
    suns = [{"at_s": 35 + 7 * step, "kind": "solar", "to": 0.48 if step % 2 else 0.52} for step in range(6)]
    scenario = replace(with_events(street(tmp_path / "street", 1), suns), solar=0.48, duration_s=80)
    summary = simulate(scenario, tmp_path / "out", "none", jobs=1)
    assert summary["recovery_s"] == 7
    (row,) = standing_for_page(summary)["verdicts"]
    assert row["term"] == "out too often" and "1 bus out of band" in row["text"]


def test_a_panel_names_every_other_device_of_its_bus(tmp_path, visit):
    simulate(replace(street(tmp_path / "street", 5), solar=0.05), tmp_path / "out", "none", jobs=1)
    page = visit(write_report(tmp_path / "out", jobs=1))
    find(page, "roof0")
    assert page.locator("#device-others button").all_inner_texts() == ["roof1", "roof2", "roof3", "roof4"]


def test_the_report_fits_a_phone(uncontrolled, tmp_path, visit):
    page = visit(write_report(uncontrolled, tmp_path / "report.html", jobs=1))
    page.set_viewport_size({"width": 390, "height": 844})
    assert "most absorbing" not in text(page, "#trends")
    assert page.evaluate("document.documentElement.scrollWidth") == 390


def test_an_overload_stands_among_the_remarks(uncontrolled):
    summary = json.loads((uncontrolled / "summary.json").read_text())
    lines = {"count": 9, "overloaded": 1, "worst": [{"element": "line.main", "peak": 1.3}]}
    (remark,) = standing_for_page(summary | {"losses_kwh": 1.0, "loading": {"lines": lines}})["remarks"]
    assert remark.startswith("Overloaded: 1 of 9 lines") and "line.main, at 130%" in remark

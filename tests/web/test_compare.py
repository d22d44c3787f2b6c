import json
import math
from dataclasses import replace

import pandas as pd
import pytest
from rigs.processes.pages import cut_off, text

import fairvolt
from fairvolt.cli import main
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.scenario.events import with_events
from fairvolt.scenario.write import write_scenario


@pytest.fixture(scope="module")
def compared(stormy, tmp_path_factory):
    folder = tmp_path_factory.mktemp("compared")
    return fairvolt.compare(stormy, folder, jobs=2), folder


def test_each_row_is_that_rules_own_simulation(compared, stormy):
    table, folder = compared
    assert list(table.index) == list(
        dict.fromkeys(["none", "power_factor", "ieee1547", "local", "ratio", DEFAULT_RULE, "central"])
    )
    alone = fairvolt.simulate(stormy, control="ratio", jobs=1).summary
    figures = {key: figure for key, figure in table.loc["ratio"].items() if key in alone and key != "time_to_fair_s"}
    assert len(figures) >= 11 and figures == {key: alone[key] for key in figures}
    words = dict.fromkeys(("regulators", "promises_excused", "promises_broken", "promises_unproven"), "")
    stored = pd.read_csv(folder / "compare.csv", index_col="rule", dtype=dict.fromkeys(words, str)).fillna(words)
    pd.testing.assert_frame_equal(stored, table, check_dtype=False)


def test_the_central_controller_keeps_the_promises_at_about_the_least_effort(compared):
    table, folder = compared
    central = json.loads((folder / "central" / "summary.json").read_text())
    assert table.loc["central", "promises_broken"] == "" and "voltage" in table.loc["none", "promises_broken"]
    assert not table.promises_unproven.any()
    assert 0 < central["recovery_s"] < 3, "it knows nothing of the future, and its inverters must ramp"
    assert central["kvarh"] == pytest.approx(central["least"]["kvarh"], rel=0.1)


def test_the_central_controller_makes_up_for_devices_that_are_down_or_gone(stormy, tmp_path):
    names = list(stormy.devices.name)
    events = [
        {"at_s": 0, "kind": "solar", "to": 1.0},
        {"at_s": 3, "kind": "crash", "devices": names[::5], "down_s": 60},
        {"at_s": 3, "kind": "retire", "devices": names[1::20]},
    ]
    fairvolt.compare(replace(with_events(stormy, events), duration_s=16), tmp_path, rules=["central"], jobs=1)
    run = fairvolt.Run(tmp_path / "central")
    assert run.kept and run.summary["requests"]["acknowledged"] == len(names[1::20])
    assert 1.049 < run.buses(15)["v_pu"].max() <= 1.05


def test_the_page_has_the_table_and_the_plots(visit, compared):
    table, folder = compared
    page = visit(folder / "compare.html")
    rows = [row.split() for row in page.locator("#rows tr").all_inner_texts()]
    assert [(row[0], row[1].rstrip("*+")) for row in rows] == [
        (rule, f"{s:.1f}") for rule, s in table["recovery_s"].items()
    ]
    assert page.locator("canvas").count() == 4
    page.hover(".chart:has(h2:text-is('Highest bus')) canvas")
    assert "none: 1.06" in text(page, "#tip") and "central: 1.049" in text(page, "#tip")


def test_the_page_explains_itself_and_flatters_nobody(visit, compared):
    table, folder = compared
    page = visit(folder / "compare.html")
    titles = [" ".join(title.split()) for title in page.locator("#heading th").all_inner_texts()]
    rows = [[cell.strip() for cell in row.locator("td").all_inner_texts()] for row in page.locator("#rows tr").all()]
    shown = pd.DataFrame(rows, columns=titles).set_index("rule")
    assert shown.loc["none", ["longest out s", "fair of time", "to fair s"]].tolist() == ["17.0+", "-", "-"]
    assert shown.loc["ieee1547", "to fair s"] == "settling" and math.isnan(table.loc["ieee1547", "time_to_fair_s"])
    assert not any("*" in cell for cell in shown.loc[["none", "central"]].to_numpy().ravel())
    assert shown.loc[table.recovery_s.drop("central").idxmin(), "longest out s"].endswith("*")
    assert page.locator("#rule-meanings dt").all_inner_texts() == list(table.index)
    assert page.locator("#column-meanings dd").count() == len(titles) - 2
    assert "It holds the band here" in text(page, "#notes")
    page.set_viewport_size({"width": 768, "height": 720})
    assert cut_off(page) == []


def test_a_rule_that_is_unfair_once_fairness_is_due_is_never_fair(stormy, tmp_path):
    table = fairvolt.compare(replace(stormy, duration_s=45), tmp_path, rules=["ieee1547"], jobs=1)
    assert table.loc["ieee1547", "time_to_fair_s"] == math.inf
    assert '"never"' in (tmp_path / "compare.html").read_text().partition('"texts"')[2].partition("]")[0]


def test_the_note_admits_when_the_central_controller_cannot_hold_the_band(stormy, tmp_path, capsys):
    write_scenario(replace(stormy, source_pu=1.2, duration_s=13), tmp_path / "scenario")
    main(["compare", str(tmp_path / "scenario"), "--out", str(tmp_path / "out"), "--rules", "central"])
    printed = capsys.readouterr().out
    assert "Even it does not hold the band here" in printed and "voltage excused" in printed


def test_the_command_prints_the_table_and_refuses_an_unknown_rule(stormy, tmp_path, capsys):
    write_scenario(replace(stormy, duration_s=2), tmp_path / "scenario")
    words = ["compare", str(tmp_path / "scenario"), "--out", str(tmp_path / "out"), "--jobs", "1", "--rules"]
    assert main([*words, "none,magic"]) == 2
    assert "'magic'; choose from" in capsys.readouterr().err and not (tmp_path / "out").exists()
    assert main([*words, "none, central"]) == 0
    assert [line.split()[0] for line in capsys.readouterr().out.splitlines()[1:4]] == ["rule", "none", "central"]


def test_the_central_controller_stays_fair_through_a_step_too_small_to_be_a_shock(stormy):
    events = [{"at_s": 0, "kind": "solar", "to": 1.0}, {"at_s": 35, "kind": "source", "to": stormy.source_pu + 0.008}]
    row = fairvolt.compare(replace(with_events(stormy, events), duration_s=38), rules=["central"], jobs=1).iloc[0]
    assert row["promises_broken"] == row["promises_unproven"] == ""


def printed_comparison(scenario, rules, tmp_path, capsys):
    write_scenario(scenario, tmp_path / "scenario")
    main(["compare", str(tmp_path / "scenario"), "--out", str(tmp_path / "out"), "--rules", rules, "--jobs", "2"])
    return capsys.readouterr().out


def test_the_central_controller_holds_a_band_that_nothing_left(stormy, tmp_path, capsys):
    printed = printed_comparison(replace(stormy, events=(), duration_s=3), "none,central", tmp_path, capsys)
    assert "It holds the band here" in printed and "does not hold" not in printed


def test_rules_that_are_out_all_the_time_get_no_star(stormy, tmp_path, capsys):
    hopeless = replace(stormy, source_pu=1.2, duration_s=13)
    printed = printed_comparison(hopeless, f"none,local,{DEFAULT_RULE},central", tmp_path, capsys)
    table = printed.partition("\n\n")[0]
    assert table.count("13.0+") == 4 and "*" not in table and "No row holds the band" in printed


@pytest.mark.parametrize(
    ("cheap", "said"),
    [
        ("none", f"No cheap fix holds the band here. It holds under {DEFAULT_RULE}."),
        ("power_factor:pf=0.9", "cheap fix wins"),
    ],
)
def test_it_says_whether_a_cheap_fix_wins(stormy, tmp_path, capsys, cheap, said):
    assert said in printed_comparison(stormy, f"{cheap},{DEFAULT_RULE}", tmp_path, capsys)


def test_long_names_and_many_promises_fit_768_px(visit, stormy, tmp_path):
    rules = ["none", "ieee1547:v3=1.01:v4=1.05:var_response_s=2:watt_response_s=5", DEFAULT_RULE, "central"]
    fairvolt.compare(replace(stormy, source_pu=1.07, duration_s=13), tmp_path, rules=rules, jobs=2)
    page = visit(tmp_path / "compare.html")
    page.set_viewport_size({"width": 768, "height": 720})
    assert cut_off(page) == []
    assert page.evaluate("[...document.querySelectorAll('th, td')].every((e) => e.scrollWidth <= e.clientWidth + 1)")

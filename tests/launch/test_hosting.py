"""Hosting capacity on a feeder that can be worked out by hand."""

import csv
from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_mended, still_broken
from rigs.grids.tiny_grids import event, tiny

import fairvolt
from fairvolt.cli import main
from fairvolt.control.rule import Decision, Rule
from fairvolt.control.rules import rule_name
from fairvolt.grid.weather import Weather
from fairvolt.launch.hosting import run, settling
from fairvolt.launch.hosting.fleet import as_case
from fairvolt.launch.hosting.limits import Limit, Limits
from fairvolt.launch.hosting.run import hosting
from fairvolt.launch.hosting.search import RESOLUTION, Search, Trial
from fairvolt.launch.hosting.table import conclusions, table_rows, table_text
from fairvolt.launch.hosting.trial import Figures, try_fleet
from fairvolt.scenario.events import with_events
from fairvolt.scenario.write import write_scenario


@pytest.fixture(autouse=True)
def soon_settled(monkeypatch):
    monkeypatch.setattr(settling, "QUIET_S", 10)
    monkeypatch.setattr(settling, "MOST_WAIT_S", 90)


def feeder(*names, load_kw=20.0, **changes):
    """Its one bus rises 0.001 pu for a kW and 0.002 for a kvar, so with 20 kW of load it takes 70 kW of solar."""
    roofs = [{"name": name, "bus": 1, "kind": "solar", "kw": 10, "kva": 10} for name in names or ["roof"]]
    return replace(tiny([-1, 0], roofs, load_kw=[0, load_kw], duration_s=12), **changes)


def answer(scenario, rule="none", **options):
    (row,) = table_rows(hosting(scenario, [rule], **{"jobs": 1, "cases": 1} | options))
    return row


def just_under(kw):
    return pytest.approx(kw * (1 - RESOLUTION / 2), abs=kw * RESOLUTION / 2 + 0.1)


@pytest.mark.parametrize(("band_pu", "kw"), [((0.95, 1.05), 70), ((0.9, 1.1), 120)])
def test_without_control_it_is_what_takes_the_bus_to_the_limit(band_pu, kw):
    row = answer(feeder(band_pu=band_pu))
    assert row["hosting_kw"] == just_under(kw)
    assert row["binds"] == "voltage" and "'b1' is at 1." in row["where"]


def test_curtailment_binds_where_the_vars_take_the_inverters_rating():
    """2% of the output goes for vars of 0.199 kva; the curve gives those at 1.039 pu, and 98 kW leave the bus there."""
    row = answer(feeder(duration_s=40), "local:filter_s=0.5")
    assert row["binds"] == "curtailment" and "'roof' loses" in row["where"]
    assert row["hosting_kw"] == pytest.approx(100, rel=0.04)
    assert answer(feeder(), "local:filter_s=0.5", limits=Limits(curtailed=0.05, peak_pu=1.2))["hosting_kw"] > 140


def test_the_feeders_own_solar_stays_unless_it_is_named():
    scenario = feeder("pvsystem.field", "roof")
    assert answer(scenario)["hosting_kw"] == just_under(60)
    assert answer(scenario, grow="*")["hosting_kw"] == just_under(70)


@pytest.mark.parametrize("change", [{"kind": "retire"}, {"kind": "capacity", "scale": 0.25}])
@pytest.mark.parametrize("at_s", [0, 11.9])
def test_a_roof_counts_only_for_what_the_scenario_leaves_of_it(change, at_s):
    scenario = with_events(feeder("a", "b"), [{"at_s": at_s, "devices": ["b"], **change}])
    assert answer(scenario)["hosting_kw"] == just_under(70)


def test_a_retirement_after_the_scenarios_end_changes_nothing():
    scenario = with_events(feeder("a", "b"), [{"at_s": 12, "devices": ["b"], "kind": "retire"}])
    assert answer(scenario)["hosting_kw"] == just_under(70)


def test_a_feeder_that_is_out_of_band_already_takes_none():
    study = hosting(feeder(source_pu=1.08), ["none"], jobs=1, cases=1)
    assert table_rows(study)[0]["hosting_kw"] == 0
    assert "with no solar added, voltage: " in table_text(study)


def test_a_feeder_with_no_customer_is_refused():
    scenario = feeder()
    scenario = replace(scenario, buses=replace(scenario.buses, watched=np.zeros(len(scenario.buses), bool)))
    with pytest.raises(fairvolt.InputError, match="has no customer"):
        answer(scenario)


def test_a_feeder_that_needs_the_solar_says_so():
    row = answer(feeder(load_kw=80))
    assert (row["from_kw"], row["hosting_kw"]) == (40, just_under(130))


def test_the_command_writes_names_as_text_and_the_same_on_any_number_of_cores(tmp_path, capsys):
    scenario = feeder(name="<b>feeder")
    scenario.buses.name[1] = "<script>"
    write_scenario(scenario, tmp_path / "in")
    for jobs in "12":
        arguments = ["--out", str(tmp_path / jobs), "--rules", "none,ieee1547", "--jobs", jobs, "--cases", "1"]
        assert main(["hosting", str(tmp_path / "in"), *arguments]) == 0
    assert "Loading is not judged" in capsys.readouterr().out
    page, table = (tmp_path / "1/hosting.html").read_text(), (tmp_path / "1/hosting.csv").read_text("utf-8-sig")
    assert "&lt;script&gt;" in page and "<script" not in page and "<b>" not in page and page.count("<rect") == 4
    assert [row["rule"] for row in csv.DictReader(table.splitlines())] == ["none", "ieee1547"]
    assert table == (tmp_path / "2/hosting.csv").read_text("utf-8-sig")


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--curtailed", "5"], "for 2%, write 0.02"),
        (["--curtailed", "nan"], "not a share"),
        (["--loading", "120"], "write 1.2"),
        (["--customer-loss", "10"], "for 2%, write 0.02"),
        (["--peak-pu", "132"], "write 1.1"),
        (["--peak-pu", "1.02"], "under the band's upper limit"),
        (["--time-out-s", "-1"], "not from 0 to 600"),
        (["--cases", "0"], "from 1 to 50"),
        (["--regulators", "advised"], "advises no other settings"),
        (["--grow", "barn*"], "fits no solar device"),
        (["--rules", "none,nothing"], "no control rule 'nothing'"),
        (["--master", "nowhere.dss"], "no such file"),
    ],
)
def test_bad_options_are_refused_before_any_work(tmp_path, capsys, arguments, cause):
    write_scenario(feeder(), tmp_path / "in")
    assert main(["hosting", str(tmp_path / "in"), "--out", str(tmp_path / "out"), *arguments]) == 2
    assert cause in capsys.readouterr().err
    assert not (tmp_path / "out").exists()


def tried(scenario, kw, rule, **limits):
    return try_fleet(as_case(scenario, None, kw, 0), rule_name(rule), Limits(**limits), None)


def scripted(ratio_at):
    class Scripted(Rule):
        def step(self, view, heard):
            return Decision(ratio_at(view.now_s).astype(np.float32), np.zeros(len(view.now_s), np.uint8))

    return Scripted


def test_a_size_that_breaks_after_the_scenarios_end_fails():
    """The vars run out slowly: the bus is in band at 12 s, and out for good from 26 s."""
    fading = scripted(lambda t_s: np.minimum(t_s / 100 - 0.4, 0))
    limit = tried(feeder(), 80, fading, curtailed=0.5)
    assert limit.kind == "voltage" and 25 < float(limit.where.split()[-2]) < 40


def test_a_change_in_the_scenarios_last_moments_is_waited_out():
    late = feeder(duration_s=24, solar=0.5, events=(event(23, "solar", devices=[0], to=1),))
    assert "'b1' is at 1.0550 pu" in tried(late, 75, "none").where


def test_a_run_too_short_for_a_spell_goes_on_until_one_would_show(monkeypatch):
    monkeypatch.setattr(settling, "QUIET_S", 20)
    assert tried(feeder(duration_s=1), 75, "none").kind == "voltage"
    assert tried(feeder(duration_s=1), 65, "none").settled_s == 20


def test_short_spells_that_keep_coming_back_fail():
    blinking = scripted(lambda t_s: np.where(t_s % 10 < 6, 0, -0.5))
    assert "short excursions add up to 31 s" in tried(feeder(), 75, blinking).where


def test_a_lasting_oscillation_fails_even_inside_the_band():
    swinging = scripted(lambda t_s: np.where(t_s % 5 < 2.5, 0, -0.5))
    limit = tried(feeder(), 50, swinging)
    assert limit.kind == "settling" and "'roof' still swings by 0.02" in limit.where


def test_a_peak_fails_however_short():
    scenario = feeder(solar=0.3, events=(event(5, "solar", devices=[0], to=1),))
    options = {"rule": "local:filter_s=0.5", "curtailed": 0.5}
    assert "'b1' peaks at 1.1100 pu at 5 s" in tried(scenario, 130, **options).where
    assert tried(scenario, 130, peak_pu=1.12, **options).highest_pu == pytest.approx(1.11, abs=1e-3)


def test_one_customers_loss_is_limited_though_the_fleets_is_small():
    """The far roof has a hundredth of the solar, and only its volt-watt acts."""
    roofs = [{"name": "near", "bus": 1, "kind": "solar", "kw": 99, "kva": 120}]
    roofs += [{"name": "far", "bus": 2, "kind": "solar", "kw": 1, "kva": 1.2}]
    scenario = tiny([-1, 0, 0], roofs, r_ohm=[0, 0.01, 45], x_ohm=0.01, duration_s=12)
    rule = "ieee1547:watt_v1=1.01:watt_v2=1.05:watt_response_s=2"
    limit, figures = tried(scenario, 100, rule), tried(scenario, 100, rule, customer_loss=0.6)
    assert limit.kind == "curtailment" and "'far' loses 41% of its energy" in limit.where
    assert figures.curtailed_share < 0.005 and figures.most_lost_share == pytest.approx(0.41, abs=0.01)


def test_the_weather_stays_as_the_scenario_leaves_it():
    later = (
        event(5, "solar", devices=[0], profile=np.array([[0, 0.5], [7, 0.5], [9, 1]])),
        event(15, "load", buses=[1], to=0),
    )
    figures = tried(feeder(solar=0.5, events=later), 130, "none")
    assert isinstance(figures, Figures) and figures.highest_pu == pytest.approx(1.045, abs=1e-3)


@pytest.mark.parametrize("kind", ["solar", "load", "source"])
def test_so_does_a_ramp_that_the_end_cuts_short(tmp_path, kind):
    moves = [(1, 0.9, {"devices": ["roof3"]}), (4, 1.0, {}), (7, 0.95, {"devices": ["roof5"]})]
    ramps = [{"at_s": at_s, "kind": kind, "to": to, "over_s": 60, **where} for at_s, to, where in moves]
    scenario = with_events(replace(street(), solar=0.5, load=0.5), ramps)
    write_scenario(settling.with_weather_held(scenario, 100), tmp_path / "held")
    given, held = Weather(scenario), Weather(fairvolt.load(tmp_path / "held"))
    for tick in range(1000):
        for found, wanted in zip(held.at(tick), given.at(min(tick, scenario.ticks)), strict=True):
            np.testing.assert_allclose(found, wanted, atol=1e-9)


def street():
    """Three roofs among eight equal homes along one line."""
    roofs = [{"name": f"roof{bus}", "bus": bus, "kind": "solar", "kw": kw} for bus, kw in ((1, 4), (3, 6), (5, 8))]
    return tiny(range(-1, 8), roofs, load_kw=[0] + 8 * [1], r_ohm=0.4, x_m=np.arange(9) * 50, duration_s=12)


def test_the_answer_is_a_range_over_placements_and_its_scenario_is_saved(tmp_path):
    (row,) = fairvolt.hosting(street(), tmp_path, rules=["none"], jobs=2).itertuples()
    cases = [lambda kw, case=case: tried(as_case(street(), None, kw, case), kw, "none") for case in range(3)]
    assert row.today_kw == 18 and row.up_to_kw > 1.1 * row.hosting_kw
    assert all(isinstance(case(row.hosting_kw - 0.1), Figures) for case in cases)
    assert sum(isinstance(case(row.up_to_kw - 0.1), Figures) for case in cases) in (1, 2)
    saved = fairvolt.simulate(tmp_path / "at-capacity/none", control="none", jobs=1)
    assert saved.scenario.devices.kw.sum() == pytest.approx(row.hosting_kw, abs=0.1)
    assert list(saved.scenario.devices.bus) == [1, 3, 5] and saved.summary["recovery_s"] == 0
    assert "today: 18 kW" in (tmp_path / "hosting.html").read_text()


def test_the_answer_by_voltage_does_not_step_over_a_size_that_is_known_to_fail():
    """Loading ends at 90 kW, and an unlucky tap spoils 70 to 80."""
    known = {}
    for kw in np.arange(0, 800.1, 100 / 64):
        known[Trial(0, 0, kw, False)] = limit = Limit("voltage", "") if 70 < kw < 80 or kw > 150 else None
        known[Trial(0, 0, kw, True)] = limit or (Limit("loading", "") if kw > 90 else None)
    assert Search(0, 1, 100, heeds_loading=False, in_every_case=True).capacity(known).kw == just_under(70)


def test_it_says_whether_a_cheap_fix_wins():
    class WithRadio(scripted(lambda t_s: 0 * t_s - 0.1)):
        payload = [("nothing", "u1")]  # noqa: RUF012

    study = hosting(feeder(), ["none", WithRadio], jobs=2, cases=1)
    assert conclusions(study)[-1].startswith("The best cheap fix") and "the row none" in conclusions(study)[-1]
    study = hosting(feeder(), ["power_factor:pf=0.99", WithRadio], jobs=2, cases=1)
    assert "A cheap fix wins" in conclusions(study)[-1] and "power_factor:pf=0.99" in conclusions(study)[-1]


def test_an_interrupted_study_says_what_it_keeps_and_goes_on_from_there(tmp_path, capsys, monkeypatch):
    sizes, stop_at = [], 4

    def counted(scenario, *others):
        if len(sizes) == stop_at:
            raise KeyboardInterrupt
        sizes.append(scenario.devices.kw.sum())
        return try_fleet(scenario, *others)

    monkeypatch.setattr(run, "try_fleet", counted)
    write_scenario(feeder(), tmp_path / "in")
    words = ["hosting", str(tmp_path / "in"), "--out", str(tmp_path / "out"), "--rules", "none", "--cases", "1"]
    assert main([*words, "--jobs", "1"]) == 130
    assert "keeps the 4 finished trials; the same command goes on" in capsys.readouterr().err
    assert main([*words, "--jobs", "1", "--peak-pu", "1.2"]) == 130, "other limits make other trials"
    assert "keeps" not in capsys.readouterr().err
    stop_at = None
    assert main([*words, "--jobs", "1"]) == 0
    assert len(sizes) == len(set(sizes)) > 4
    assert not list((tmp_path / "out").glob(".fairvolt-unfinished"))
    assert f",{table_rows(hosting(feeder(), ['none'], jobs=2, cases=1))[0]['hosting_kw']}," in (
        tmp_path / "out/hosting.csv"
    ).read_text("utf-8-sig")


@still_broken("it tries only some sizes, and a tap or a capacitor can spoil those between")
def test_nor_does_it_step_over_one_that_it_has_not_tried():
    sizes_kw = np.arange(0, 800.1, 100 / 64)
    limits = {kw: Limit("voltage", "") if 70 < kw < 80 or kw > 150 else None for kw in sizes_kw}
    known = {Trial(0, 0, kw, True): limit for kw, limit in limits.items()}
    found_kw = Search(0, 1, 100, heeds_loading=True, in_every_case=True).capacity(known).kw
    assert 65 < found_kw <= 150
    assert_mended(found_kw <= 70, found_kw)

"""A run in parts, held against the serial run. Its parts are a minute long here, in place of half an hour."""

import json
from dataclasses import replace

import numpy as np
import pytest
from rigs.grids.tiny_grids import event, tiny
from rigs.runs.interrupted_runs import stopped_at_every_piece

import fairvolt
from fairvolt.cli import main
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation import dispatch, parts, scouting


@pytest.fixture(autouse=True)
def short_parts(monkeypatch):
    for module, name, seconds in (
        (parts, "WARM_UP_S", 25),
        (parts, "OVERLAP_S", 12),
        (scouting, "EVERY_S", 20),
        (scouting, "EXTRACT_S", 4),
        (scouting, "BLEND_S", 1),
        (scouting, "COUNTED_S", 2),
    ):
        monkeypatch.setattr(module, name, seconds)


def feeder(*sun, duration_s=240):
    """Its bus is at 1.06 pu in full sun."""
    devices = [{"bus": 1, "kind": "solar", "kw": 60, "kva": 70, "ramp_kw_s": 50}, {"bus": 1, "kwh": 0.5, "kva": 1}]
    profile = event(0, "solar", devices=[0, 1], buses=[0, 1], profile=np.array(sun or [[0, 0.5], [240, 1]], float))
    return tiny([-1, 0], devices, links=[(0, 1)], events=[profile], duration_s=duration_s, x_ohm=0.1)


def both(scenario, control):
    return [fairvolt.simulate(scenario, control=control, record="light", jobs=1, parts=count) for count in (None, 4)]


def test_with_nothing_to_carry_over_the_figures_are_those_of_the_serial_run():
    """The spell goes on over two seams."""
    serial, cut = both(feeder([0, 0.5], [50, 0.5], [50.1, 1], [170, 1], [170.1, 0.5]), "none")
    assert cut.summary["parts"]["count"] == 4 and "parts" not in serial.summary
    assert serial.summary["recovery_s"] == 120
    for key in ("recovery_s", "out_of_band_bus_s", "v_max_pu", "v_max_s", "duration_s", "record"):
        assert cut.summary[key] == serial.summary[key]
    assert cut.summary["sun_kwh"] == pytest.approx(serial.summary["sun_kwh"])
    for name, promise in serial.summary["promises"].items():
        stands = promise["state"] in ("broken", "not promised")
        assert cut.summary["promises"][name]["state"] == (promise["state"] if stands else "unproven")
    assert cut.verdicts()[["from_s", "to_s"]].equals(serial.verdicts()[["from_s", "to_s"]])
    assert cut.feeders().equals(serial.feeders())
    assert cut.devices().p_kw.equals(serial.devices().p_kw)


def test_a_late_return_is_found_when_its_spell_straddles_a_seam():
    _, cut = both(feeder([0, 0.5], [54, 0.5], [54.1, 1], [66, 1], [66.1, 0.5]), "none")
    assert cut.summary["recovery_s"] == 12 and cut.summary["promises"]["voltage"]["state"] == "broken"


def test_charge_carries_over_and_the_run_says_how_well():
    serial, cut = both(feeder([0, 0.9], [240, 1]), "local")
    charges = [run.devices("d1").soc.to_numpy() for run in (serial, cut)]
    moved = float(charges[0][-1] - charges[0][0])
    assert moved > 0.01 and abs(charges[1] - charges[0]).max() < moved / 10
    gap = abs(np.diff(charges[1])[59::60]).max()
    assert cut.summary["parts"]["charge_gap_most"] == pytest.approx(gap, abs=moved / 100)
    assert cut.summary["kvarh"] == pytest.approx(serial.summary["kvarh"], rel=0.01)
    assert "Approximate: simulated in 4 parts" in cut.summary["notes"][0]


def test_a_long_run_is_serial_unless_parts_are_asked_for():
    assert len(parts.cut_into_parts(feeder(duration_s=86_400), "light", None)) == 1


def test_a_run_in_parts_proves_no_promise_whichever_version_stored_it(tmp_path):
    summary = fairvolt.simulate(feeder([0, 0.5], [100, 0.5], duration_s=100), tmp_path, jobs=1, parts=2).summary
    assert {(each["state"], each["kept"]) for each in summary["promises"].values()} == {("unproven", False)}
    for promise in summary["promises"].values():
        promise |= {"state": "kept", "kept": True}
    (tmp_path / "live-summary.json").write_text(json.dumps(summary))
    assert main(["check", str(tmp_path)]) == 2


def verdict(folder):
    return json.loads((folder / "summary.json").read_text()) | {"wall_s": 0}


def test_an_interrupted_run_goes_on_to_the_same_result_on_any_number_of_cores(tmp_path, capsys, monkeypatch):
    write_scenario(feeder(), tmp_path / "in")
    begun, stop_at, run_part = [], 2, dispatch.run_part

    def counted(team, part, *others):
        if len(begun) == stop_at:
            raise KeyboardInterrupt
        begun.append(part.first)
        return run_part(team, part, *others)

    def simulate(out, *options):
        return main(
            [
                "simulate",
                str(tmp_path / "in"),
                "--out",
                str(tmp_path / out),
                "--parts",
                "4",
                "--control",
                "local",
                *options,
            ]
        )

    code = simulate("whole", "--jobs", "2")
    assert "Approximate" in capsys.readouterr().out
    monkeypatch.setattr(dispatch, "run_part", counted)
    assert simulate("out", "--jobs", "1") == 130
    assert "The same command goes on from what was kept" in capsys.readouterr().err
    stop_at = None
    assert simulate("out", "--jobs", "1") == code
    assert begun == [0, 600, 1200, 1800]
    assert verdict(tmp_path / "out") == verdict(tmp_path / "whole")
    assert fairvolt.Run(tmp_path / "out").devices().equals(fairvolt.Run(tmp_path / "whole").devices())
    assert not (tmp_path / "out/.fairvolt-unfinished").exists()

    begun.clear()
    stop_at = 1
    assert simulate("out", "--jobs", "1") == 130
    stop_at = None
    simulate("out", "--jobs", "1", "--seed", "2")
    assert begun == [0, 0, 600, 1200, 1800], "another seed takes over no part"


def test_only_weather_is_cut_and_only_with_a_light_record():
    crashing = replace(feeder(), events=(event(5, "crash", devices=[1], down_s=1),))
    for scenario, options, cause in (
        (crashing, {"parts": 2}, "must be weather, not crash"),
        (feeder(), {"parts": 2, "record": "full"}, "must be light"),
        (feeder(), {"parts": 5}, "from 1 to 4"),
        (feeder(), {"parts": 0}, "from 1 to 4"),
    ):
        with pytest.raises(fairvolt.InputError, match=cause):
            fairvolt.simulate(scenario, **options)


def test_a_part_goes_on_from_its_middle(tmp_path, monkeypatch):
    whole, stopped, stops = stopped_at_every_piece(monkeypatch, tmp_path, feeder(duration_s=210), parts=2)
    assert stops == 2 and stopped == whole


def test_a_comparison_in_parts_is_labelled(tmp_path):
    table = fairvolt.compare(feeder(duration_s=100), tmp_path, rules=["none", "central"], jobs=2, parts=2)
    assert "voltage" in table.promises_unproven["central"] and table.promises_broken["central"] == ""
    assert "Approximate: simulated in 2 parts" in (tmp_path / "compare.html").read_text()


def test_a_comparison_in_parts_does_not_say_that_a_calm_feeder_leaves_the_band(tmp_path):
    calm = tiny([-1, 0], [{"bus": 1}], duration_s=100)
    table = fairvolt.compare(calm, tmp_path, rules=["none", "central", "corridor"], jobs=1, parts=2)
    page = (tmp_path / "compare.html").read_text()
    assert not table.out_of_band_bus_s.any()
    assert "No row holds the band" not in page and "does not hold the band" not in page

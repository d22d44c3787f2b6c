import json
import os
import shutil
import subprocess
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from rigs.grids.scenario_folders import FILES, load
from rigs.grids.tiny_grids import tiny
from rigs.processes.pages import ABOVE_BAND, BELOW_BAND, find, frame_times, pixels, reading, saved, seek, text
from rigs.processes.real_cluster import FAIRVOLT

import fairvolt
from fairvolt.cli import main
from fairvolt.scenario.events import with_events
from fairvolt.simulation.simulate import simulate
from fairvolt.web.report import write_report


@pytest.fixture(scope="module")
def report(uncontrolled, tmp_path_factory):
    return write_report(uncontrolled, tmp_path_factory.mktemp("report") / "alone.html", jobs=1)


def test_it_shows_the_audits_word_on_each_promise(visit, report, uncontrolled):
    page = visit(report)
    promises = json.loads((uncontrolled / "summary.json").read_text())["promises"]
    assert promises["voltage"]["state"] == "broken"
    for card, (name, promise) in zip(page.locator(".promise").all_inner_texts(), promises.items(), strict=True):
        assert name in card.lower() and promise["state"] in card and promise["detail"] in card


def test_the_slider_moves_every_picture(visit, report):
    page = visit(report)
    assert pixels(page, "map", ABOVE_BAND), "it opens at the worst moment"
    seek(page, 2)
    assert not pixels(page, "map", ABOVE_BAND) and not pixels(page, "profile", ABOVE_BAND)
    assert (text(page, "#clock"), text(page, "#feeders-reading")) == ("2 s of 20 s", "all in band")
    seek(page, 10)
    assert pixels(page, "map", ABOVE_BAND) and pixels(page, "profile", ABOVE_BAND)
    assert not pixels(page, "map", BELOW_BAND)
    assert int(reading(page, "Partitions").split()[0]) > 0
    seek(page, 15)
    assert reading(page, "Partitions") == "0 groups cut off"


def test_play_runs_to_the_end_and_stops(visit, report):
    page = visit(report)
    seek(page, 16)
    page.click("#play")
    page.wait_for_selector(f"body[data-drawn-at='{frame_times(page)[-1]:g}']")
    page.wait_for_selector("#play:text-is('Play')")


def test_a_click_on_the_map_picks_the_bus_drawn_there(visit, report):
    page = visit(report)
    seek(page, 10)
    page.click("#map", position=pixels(page, "map", ABOVE_BAND)[0])
    feeder = text(page, "#scope").split()[0]
    assert text(page, "#profile-title") == f"Voltage along {feeder}"
    assert text(page, "#device-title").startswith(feeder)
    assert float(text(page, "#device-facts dd").split()[0]) > 1.045
    narrowed = reading(page, "Battery charge")
    page.click("#scope")
    assert reading(page, "Battery charge") != narrowed


def test_every_layer_draws_its_own_picture(visit, report):
    page, pictures = visit(report), set()
    seek(page, 10)
    for button in page.locator("#layers button").all():
        button.click()
        assert text(page, "#map-legend")
        pictures.add(page.locator("#map").screenshot())
    assert len(pictures) == 5


@pytest.mark.parametrize("record", ["full", "light"])
def test_exports_agree_with_the_record(visit, stormy, tmp_path, record):
    run = fairvolt.simulate(stormy, tmp_path, jobs=1, record=record)
    page = visit(run.report())
    seek(page, 15)

    devices = pd.DataFrame(saved(page, "devices")).set_index("device")
    truth = run.devices(from_s=15, to_s=15.05).set_index("device").loc[devices.index]
    assert len(devices) == len(stormy.devices) and abs(truth["q_kvar"]).max() > 0.5
    for column, step in {"v_pu": 1.01e-4, "p_kw": 0.01, "q_kvar": 0.01}.items():
        np.testing.assert_allclose(devices[column].astype(float), truth[column], atol=step, rtol=0)

    buses = pd.DataFrame(saved(page, "buses")).set_index("bus")["v_pu"].astype(float)
    np.testing.assert_allclose(buses[devices["bus"]], truth["v_pu"], atol=1.01e-4, rtol=0)

    soc = devices[devices.kind == "battery"].soc_percent.astype(float)
    np.testing.assert_allclose(soc, 100 * truth.soc[soc.index], atol=0.051)

    feeders = pd.DataFrame(saved(page, "feeders")).query("feeder == 'F02'").drop(columns="feeder").astype(float)
    on_feeder, at_15 = buses[buses.index.str.startswith("F02")], feeders.set_index("t_s").loc[15]
    assert (at_15.v_min_pu, at_15.v_max_pu) == (on_feeder.min(), on_feeder.max())
    audited = run.feeders().query("feeder == 'F02'")
    assert feeders.v_max_to_next_row_pu.max() == pytest.approx(audited.v_max_pu.max(), abs=1.01e-4)
    zone = next(row for row in saved(page, "zones") if (row["zone"], row["t_s"]) == ("F02", "15"))
    a_tick_before = run.zones().set_index(["zone", "t_s"]).loc["F02", 14]
    for column in ("ratio", "spread", "islands"):
        assert float(zone[column]) == pytest.approx(a_tick_before[column], abs=0.01)


def test_names_stay_text(visit, tmp_path):
    names = {"roof": "<script>", "cell": "=1+1", "barn": "</script><img src=x>", "eye": '"@say ""hi"""'}
    names |= {"a2": "-2+3", "east": "<b>east</b>", "A": "+A$body"}
    files = {name: FILES[name].splitlines() for name in ("buses.csv", "devices.csv")}
    files = {
        name: "\n".join(",".join(names.get(cell, cell) for cell in line.split(",")) for line in lines)
        for name, lines in files.items()
    }
    files["scenario.toml"] = 'name = "</title><i>x"\nduration_s = 13\nsource_pu = 1.08\n'
    simulate(load(tmp_path / "scenario", files), tmp_path / "run", "none", jobs=1)
    page = visit(write_report(tmp_path / "run", jobs=1))

    assert text(page, "#name") == "</title><i>x" and "</title><i>x" in page.title()
    for name in ("<script>", "=1+1", '@say "hi"', "</script><img src=x>"):
        find(page, name)
        assert text(page, "#device-title") == name
    assert "<b>east</b>" in text(page, "#device-facts") and "<b>east</b>" in text(page, "#verdict-rows")
    assert page.locator("script").count() == 2 and page.locator("img, i").count() == 0

    assert [row["device"] for row in saved(page, "devices")] == ["<script>", "'=1+1", '\'@say "hi"', names["barn"]]
    assert {"'-2+3"} <= {row["bus"] for row in saved(page, "buses")} & {row["bus"] for row in saved(page, "verdicts")}
    assert "'=1+1," in (tmp_path / "run/accounts.csv").read_text()
    assert list(fairvolt.Run(tmp_path / "run").accounts().index) == ["<script>", "=1+1", '@say "hi"', names["barn"]]
    assert "'+A$body" in {row["feeder"] for row in saved(page, "feeders")}


def test_regions_are_joined_without_mixing_them_up(visit, tmp_path):
    devices = [{"bus": 3, "kind": "solar", "kw": 8, "zone": 1}, {"bus": 2, "kind": "solar", "kw": 4}]
    run = fairvolt.simulate(tiny([-1, -1, 0, 1], devices, duration_s=3), tmp_path, control="none", jobs=1)
    page = visit(run.report())
    buses = {row["bus"]: float(row["v_pu"]) for row in saved(page, "buses")}
    assert buses == {"b0": 1, "b1": 1, "b2": 1.004, "b3": 1.008}
    assert {row["device"]: (row["bus"], row["zone"]) for row in saved(page, "devices")} == {
        "d0": ("b3", "z1"),
        "d1": ("b2", "z0"),
    }
    assert reading(page, "Voltage envelope") == "1.0000 to 1.0080 pu"


def test_a_run_shorter_than_a_second_can_be_shown(visit, stormy, tmp_path):
    run = fairvolt.simulate(replace(with_events(stormy, []), duration_s=0.5), tmp_path, jobs=1)
    assert text(visit(run.report()), "#feeders-reading") == "all in band"


def test_an_imported_feeder_is_shown_by_phase(visit, shared, tmp_path):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    master = shared / "feeders" / "ieee34" / "ieee34Mod1.dss"
    assert main(["import", str(master), "--out", str(tmp_path / "feeder"), "--solar", "30"]) == 0
    run = fairvolt.simulate(replace(fairvolt.load(tmp_path / "feeder"), duration_s=4), tmp_path / "run", jobs=1)
    page = visit(run.report())
    seek(page, 3)
    shown = [row.split() for row in page.locator("#feeder-rows tr").all_inner_texts()]
    truth = run.buses(3)[run.scenario.buses.watched].groupby("feeder")["v_pu"].min()
    assert list(truth.index) == ["A", "AB", "AC", "B", "BC", "C"]
    assert {row[0]: float(row[1]) for row in shown if row[0] in truth} == pytest.approx(truth.to_dict(), abs=1.01e-4)


def test_a_record_that_changed_after_its_audit_is_audited_again(uncontrolled, tmp_path):
    folder = shutil.copytree(uncontrolled, tmp_path / "run")
    assert fairvolt.Run(folder).summary["promises"]["safety"]["kept"]
    table = pd.read_parquet(folder / "devices.parquet")
    table.loc[5000, "cmd_kvar"] = 1000
    shutil.rmtree(folder / "devices.parquet")
    table.to_parquet(folder / "devices.parquet")
    assert '"name":"safety","state":"broken"' in write_report(folder, jobs=1).read_text(encoding="utf-8")


def test_a_damaged_summary_is_worked_out_again(uncontrolled, tmp_path):
    folder = shutil.copytree(uncontrolled, tmp_path / "run")
    (folder / "summary.json").write_text('{"format": 1}')
    assert fairvolt.Run(folder).summary == fairvolt.Run(uncontrolled).summary


def test_an_edited_verdict_is_not_believed_and_a_resaved_table_does_no_harm(uncontrolled, tmp_path):
    folder = shutil.copytree(uncontrolled, tmp_path / "run")
    (folder / "accounts.csv").write_text((folder / "accounts.csv").read_text().replace(",", ";"))
    assert fairvolt.Run(folder).accounts().equals(fairvolt.Run(uncontrolled).accounts())
    (folder / "summary.json").write_text((folder / "summary.json").read_text().replace('"kept": false', '"kept": true'))
    assert not fairvolt.Run(folder).kept


def test_the_command_names_what_is_wrong(uncontrolled, tmp_path, capsys):
    assert main(["report", str(tmp_path)]) == 2
    assert "is not the record of a run" in capsys.readouterr().err
    assert main(["report", str(uncontrolled), "--out", str(tmp_path)]) == 2
    assert f"{tmp_path}: is a folder" in capsys.readouterr().err


def test_a_read_only_record_is_reported_elsewhere_though_its_audit_is_out_of_date(uncontrolled, tmp_path):
    folder, expected = shutil.copytree(uncontrolled, tmp_path / "run"), write_report(uncontrolled, tmp_path / "a.html")
    (folder / "accounts.npz").unlink()
    for path in (folder, *folder.rglob("*")):
        path.chmod(path.stat().st_mode & 0o555)
    if os.geteuid() == 0 and not shutil.which("setpriv"):
        pytest.skip("nothing is read-only for root")
    command = ["setpriv", "--bounding-set=-dac_override"] * (os.geteuid() == 0) + [*FAIRVOLT, "report", folder]
    refused = subprocess.run(command, capture_output=True, text=True)
    assert refused.returncode == 2 and "--out" in refused.stderr
    subprocess.run([*command, "--out", tmp_path / "b.html"], check=True)
    assert (tmp_path / "b.html").read_text() == expected.read_text() and not (folder / "accounts.npz").exists()

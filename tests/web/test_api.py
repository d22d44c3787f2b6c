import gc
import re
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import numpy as np
import pandas as pd
import pytest

import fairvolt
from fairvolt.cli import main


@pytest.fixture(scope="module")
def run(uncontrolled):
    return fairvolt.Run(uncontrolled)


def test_importing_the_package_loads_no_library():
    code = "import sys, fairvolt.cli; print(sorted({'numpy', 'pandas', 'scipy', 'pyarrow'} & set(sys.modules)))"
    assert subprocess.check_output([sys.executable, "-c", code], text=True).strip() == "[]"
    assert all(getattr(fairvolt, name) for name in fairvolt.__all__) and set(fairvolt.__all__) <= set(dir(fairvolt))


def test_promises_and_verdicts(run):
    assert not run.kept and run.promises().loc["voltage", "state"] == "broken"
    assert set(run.breaches()["promise"]) == {"voltage"}
    worst = run.verdicts().sort_values("worst_pu").iloc[-1]
    assert run.buses(15).set_index("bus").loc[worst["buses"][0], "v_pu"] == pytest.approx(worst["worst_pu"], abs=1e-5)


def test_the_tables_agree_with_each_other(run):
    devices, buses = run.scenario.devices, run.buses(4.2)
    tick = run.devices(from_s=4.2, to_s=4.3).set_index("device").loc[devices.name]
    np.testing.assert_allclose(buses["v_pu"].to_numpy()[devices.bus], tick["v_pu"], atol=1e-6)
    highest = run.feeders().query("t_s == 4").set_index("feeder")["v_max_pu"]
    np.testing.assert_allclose(highest, buses.groupby("feeder")["v_pu"].max()[highest.index], atol=1e-6)
    islands = run.zones().pivot(index="t_s", columns="zone", values="islands")
    assert list(islands.index[islands["F02"] > 1]) == [8, 9, 10, 11] and (islands["F01"] == 1).all()


def test_devices_are_chosen_by_name(run):
    name = run.scenario.devices.name[7]
    table = run.devices(name)
    assert set(table["device"]) == {name} and list(table["t_s"]) == [tick / 10 for tick in range(200)]


def test_bad_arguments_are_named(run):
    with pytest.raises(fairvolt.InputError, match="no device is named 'nobody'"):
        run.devices(["nobody"])
    for t_s in (-1, 20):
        with pytest.raises(fairvolt.InputError, match=f"no tick at {t_s} s"):
            run.buses(t_s)
    with pytest.raises(fairvolt.InputError, match="no control rule 'magic'"):
        fairvolt.simulate("small", control="magic")


def test_a_run_without_a_folder_cleans_up_after_itself(stormy):
    run = fairvolt.simulate(replace(stormy, duration_s=1), jobs=1)
    folder = run.folder
    assert run.verdicts().empty and "buses" in run.verdicts() and folder.is_dir()
    del run
    gc.collect()
    assert not folder.exists()


def test_the_examples_in_the_docs_run(tmp_path):
    page = (Path(__file__).parents[2] / "docs" / "python-api.md").read_text(encoding="utf-8")
    code = "\n".join(re.findall(r"```python\n(.*?)```", page, re.DOTALL))
    assert "fairvolt.simulate" in code
    subprocess.run([sys.executable, "-c", code], cwd=tmp_path, check=True, capture_output=True)


def test_hosting_gives_the_table_that_it_writes(stormy, tmp_path, monkeypatch):
    monkeypatch.setattr("fairvolt.launch.hosting.settling.QUIET_S", 10)
    table = fairvolt.hosting(replace(stormy, duration_s=15), tmp_path, rules=["none"], jobs=1, cases=1)
    written = pd.read_csv(tmp_path / "hosting.csv", encoding="utf-8-sig")
    assert list(written.columns) == list(table.columns) and list(written.rule) == list(table.rule) != []


def test_a_run_whose_folder_is_used_again_gives_nothing_of_the_later_one(stormy, tmp_path):
    first, later = (fairvolt.simulate(stormy, tmp_path, control=name, jobs=1) for name in ("none", "local"))
    for read in (first.devices, first.report, lambda: first.buses(1)):
        with pytest.raises(fairvolt.InputError, match="a folder of its own"):
            read()
    assert not first.feeders().equals(later.feeders()) and len(later.devices())


@pytest.mark.parametrize(("key", "value"), [("neighbors", 2), ("range_m", 900)])
def test_a_setting_that_shapes_the_links_acts_as_it_does_in_the_file(tmp_path, key, value):
    assert main(["new", str(tmp_path / "mine")]) == 0
    scenario = replace(fairvolt.load(tmp_path / "mine"), duration_s=1)
    (tmp_path / "mine/other.toml").write_text(f"duration_s = 1\n[radio]\n{key} = {value}\n")
    varied = replace(scenario, radio=replace(scenario.radio, **{key: value}))
    links = fairvolt.simulate(varied, jobs=1).scenario.links
    assert np.array_equal(links, fairvolt.load(tmp_path / "mine/other.toml").links)
    assert not np.array_equal(links, scenario.links)
    absent = replace(varied, devices=replace(varied.devices, takes_part=np.arange(len(varied.devices)) > 0))
    fewer = fairvolt.simulate(absent, jobs=1).scenario.links
    assert 0 not in fewer and abs(len(fewer) - len(links)) < abs(len(scenario.links) - len(links))
    listed = replace(varied, links=scenario.links[1:])
    assert np.array_equal(fairvolt.simulate(listed, jobs=1).scenario.links, listed.links)


def test_a_sweep_may_give_numpys_numbers():
    scenario = fairvolt.load("small:24")
    scenario = replace(scenario, duration_s=np.int64(1), radio=replace(scenario.radio, loss=np.float32(0.5)))
    run = fairvolt.simulate(scenario, seed=np.int64(7), hosts=np.int64(2), jobs=np.int64(1))
    assert (run.scenario.seed, run.scenario.radio.loss, run.scenario.duration_s) == (7, 0.5, 1)

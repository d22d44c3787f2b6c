"""The pages, while an operator changes devices on real processes."""

import json
import re
import threading
from dataclasses import replace

import numpy as np
import pytest
from rigs.processes.pages import find, saved, seek, text
from rigs.processes.real_cluster import PATIENCE_S, fairvolt, scenario_folder, started, until

from fairvolt.audit.stream import stretch
from fairvolt.cluster.grid_process.feed import Feed
from fairvolt.cluster.launcher.live_audit import LiveAudit
from fairvolt.cluster.launcher.watch import Watch
from fairvolt.record.read import Record
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate
from fairvolt.units import SOLAR
from fairvolt.web.report import write_report


def wait_for(page, selector, words):
    until(lambda: words in text(page, selector))


def test_devices_that_are_enrolled_cut_and_retired_show_on_both_pages(visit, tmp_path):
    folder, out, said = tmp_path / "scenario", tmp_path / "out", tmp_path / "said"
    scenario = load_scenario(scenario_folder(folder, 600, [{"at_s": 0, "kind": "solar", "to": 0.5}]))
    cut, retired = scenario.devices.name[scenario.devices.kind == SOLAR][:2]
    bus = np.delete(scenario.buses.name, scenario.devices.bus)[-1]
    asked = ["to enroll: newcomer", f"0.5 times the rating: {cut}", f"to retire: {retired}"]

    def operate(*words):
        done = fairvolt(*words, "--cluster", out / "cluster", "--timeout", PATIENCE_S)
        assert done.returncode == 0, done.stdout + done.stderr

    with started() as start:
        launcher = start(said, "run", folder, "--out", out)
        page = visit(until(lambda: re.search(r"http://\S+#token=\S+", said.read_text()))[0])
        find(page, cut)
        wait_for(page, "#device-facts", "kW available")
        operate("enroll", "newcomer", "--bus", bus, "--kind", "solar", "--kva", 5, "--kw", 4, "--ramp-kw-s", 2)
        operate("set-capacity", cut, "--scale", 0.5)
        operate("retire", retired)

        wait_for(page, "#promises", "3 of 3 requests acknowledged")
        wait_for(page, "#about", f"{len(scenario.devices) + 1} devices")
        wait_for(page, "#device-facts", "more lost to its derating")
        assert text(page, "#device-title") == cut
        assert all(words in text(page, "#event-rows") for words in asked)
        find(page, bus)
        assert text(page, "#device-title") == "newcomer"
        wait_for(page, "#device-facts", "5.0 kVA")
        assert "2.00 kW available" in text(page, "#device-facts") and "Host" in text(page, "#device-facts")
        find(page, retired)
        wait_for(page, "#device-facts", "unused while it is not enrolled")
        launcher.terminate()
        launcher.wait(PATIENCE_S)

    assert all(line["t_s"] > 0 for line in Record(out).requests())
    page = visit(write_report(out, jobs=1))
    rows = text(page, "#event-rows").splitlines()[1:]
    assert len(rows) == 3 and all(words in row for words, row in zip(asked, rows, strict=True))
    assert not any(row.startswith("0 s") for row in rows)


@pytest.fixture(scope="module")
def changed(stormy, tmp_path_factory):
    """One roof is cut to half and all of host 0's devices are retired at 1 s. That host is killed at 12 s."""
    folder = tmp_path_factory.mktemp("changed")
    calm = replace(stormy, events=(), solar=0.4, duration_s=1)
    simulate(calm, folder, "corridor", hosts=4, jobs=1)
    on_host = Record(folder).hosts() == 0
    roofs = calm.devices.kind == SOLAR
    cut, retired = (calm.devices.name[roofs & where][0] for where in (~on_host, on_host))
    events = [
        {"at_s": 1, "kind": "capacity", "devices": [cut], "scale": 0.5},
        {"at_s": 1, "kind": "retire", "devices": calm.devices.name[on_host].tolist()},
        {"at_s": 12, "kind": "kill", "hosts": [0], "down_s": 100},
    ]
    simulate(replace(with_events(calm, events), duration_s=40), folder, "corridor", hosts=4, jobs=1)
    return folder, cut, retired


def test_a_host_whose_devices_are_all_retired_still_counts(changed, visit):
    page = visit(write_report(changed[0], jobs=1))
    for t_s, up in ((11, 4), (16, 3)):
        seek(page, t_s)
        assert f"{up} of 4 hosts up" in text(page, "#health")


def test_an_account_has_the_sun_that_a_cut_or_a_retirement_cost(changed, visit):
    folder, cut, retired = changed
    page, devices = visit(write_report(folder, jobs=1)), Record(folder).scenario.devices
    accounts = {row["device"]: row for row in saved(page, "accounts")}
    for name, whole_kwh in zip(devices.name, devices.sun_kw(0.4) * 40 / 3600, strict=True):
        counted_kwh = float(accounts[name]["sun_kwh"]) + float(accounts[name]["derated_kwh"])
        assert counted_kwh == pytest.approx(whole_kwh, abs=1e-5)
    for name, least, most in ((cut, 35, 50), (retired, 70, 100)):
        page.fill("#find-account", name)
        page.click("#account-rows button")
        assert least < float(re.search(r"([\d.]+)% of all its PV energy", text(page, "#device-facts"))[1]) < most
        assert 0 < page.locator("#device-title").bounding_box()["y"] < 600


def test_a_live_audit_that_falls_far_behind_catches_up_from_the_record(changed, monkeypatch):
    record, released, feed = Record(changed[0]), threading.Event(), LiveAudit.feed
    monkeypatch.setattr(LiveAudit, "feed", lambda audit, blocks: released.wait() and feed(audit, blocks))
    watch, found, fed = Watch(record.scenario, record.folder, record.info, print, 0, record.hosts()), [], []
    monkeypatch.setattr(watch.dashboard, "show", lambda _, blocks, now: (fed.extend(blocks), found.append(now())))
    pipe = Feed(open(watch.new_pipe(), "wb"), 1)  # noqa: SIM115
    for block in record.blocks(record.regions()[0]):
        for at in range(0, len(block), 10):
            pipe.put(0, stretch.cut(block, at, at + 10))
    pipe.close()
    watch._auditors[0]._readers[0].join()
    released.set()
    until(lambda: found and found[-1].ticks == record.scenario.ticks)
    watch.close()
    assert sum(map(len, fed)) < record.scenario.ticks
    assert not found[-1].record.counts
    summary = json.loads((record.folder / "summary.json").read_text())
    assert found[-1].accounts["sun_kwh"].sum() == pytest.approx(summary["sun_kwh"], rel=1e-5)

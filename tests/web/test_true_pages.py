"""The pages say what the record says: through operators' requests, new devices, new runs and lost connections."""

import re
from dataclasses import replace

import numpy as np
import pytest
from rigs.processes.pages import find, frame_times, reading, saved, seek, states, text
from rigs.processes.real_cluster import scenario_folder, started, summary_of, until

import fairvolt as api
from fairvolt.cli import main
from fairvolt.errors import InputError
from fairvolt.operator.client import Client, insist
from fairvolt.scenario.events import with_events
from fairvolt.web.buttons import event_for
from fairvolt.web.live import Dashboard
from fairvolt.web.world import World
from fairvolt.wire.folder import ClusterFolder


@pytest.mark.real_time  # its requests must fit into the run
def test_a_live_run_with_requests_and_a_new_device_shows_what_the_audit_will(visit, tmp_path):
    log, out = tmp_path / "log", tmp_path / "out"
    scenario = scenario_folder(tmp_path / "scenario", 60, [{"at_s": 0, "kind": "solar", "to": 1.0}])
    world = api.load(scenario)
    cut, retired, unlogged = world.devices.name[[3, 4, 5]]
    far_bus = world.buses.name[world.devices.bus[-1]]

    def after(t_s):
        page.wait_for_function("(t_s) => Number(document.body.dataset.drawnAt) >= t_s", arg=t_s)
        assert "broken" not in states(page), text(page, "#verdict-rows")

    def operate(*words):
        # In this process: on busy cores, three starts of Python outlast the run.
        assert main([*map(str, words), "--cluster", str(out)]) == 0

    with started() as start:
        run = start(log, "run", scenario, "--out", out)
        page = visit(until(lambda: re.search(r"http://\S+#token=\S+", log.read_text()))[0])
        after(32)
        operate("set-capacity", cut, "--scale", 0.3)
        operate("retire", retired)
        request = {"id": "by curl", "device": unlogged, "kind": "capacity", "scale": 0.3}
        client = Client(ClusterFolder(out / "cluster"))
        assert insist(lambda: client.attempt(request), np.inf)["status"] == "acknowledged"
        after(float(page.get_attribute("body", "data-drawn-at")) + 3)
        operate("enroll", "new", "--bus", far_bus, "--kind", "solar", "--kva", 9, "--kw", 8, "--ramp-kw-s", 2)
        after(57)
        so_far = [state.removesuffix(" so far") for state in states(page)]
        due_so_far = int(re.search(r"due for (\d+)% of the run", text(page, "#promises"))[1]) / 100
        remarks = page.text_content("#remarks")
        page.wait_for_selector("#link:text-is('finished')")
        find(page, far_bus)
        shown_pu = float(reading(page, "History of a bus").split()[0])
        page.close()
        run.wait()
    final = {name: promise["state"] for name, promise in summary_of(out)["promises"].items()}
    assert "broken" not in final.values() and "differs" not in remarks
    judged_live = [at for at, name in enumerate(final) if name != "durability" and final[name] != "unproven"]
    # "Seldom due" turns on a share of the time so far, which the last seconds dilute. So the share itself is compared.
    both = [{so_far[at], list(final.values())[at]} for at in judged_live]
    assert all(len(pair) == 1 or pair == {"kept", "seldom due"} for pair in both), both
    if final["fairness"] != "unproven":
        due = summary_of(out)["fairness_due_share"]
        assert due - 0.01 <= due_so_far <= due * 60 / 57 + 0.01
    assert shown_pu == pytest.approx(api.Run(out).buses(59.9).set_index("bus").v_pu[far_bus], abs=1.01e-4)


def test_the_address_of_another_run_on_the_same_port_shows_that_run(visit, live):
    page = visit(live.dashboard.url, drawn=False)
    live.advance(20)
    live.finish()
    page.wait_for_selector("#link:text-is('finished')")
    port = int(re.search(r":(\d+)/", live.dashboard.url)[1])
    live.dashboard.close()
    page.wait_for_timeout(1500)
    other = Dashboard(live.region, [replace(live.region, name="the other run")], {}, print, port)
    try:
        page.goto(other.url)
        page.wait_for_selector("#name:text-is('the other run')", timeout=30_000)
        assert "Broken" not in text(page, "#headline")
    finally:
        other.close()


def test_a_dashboard_that_stopped_early_and_a_run_that_has_gone_are_said(visit, live):
    page = visit(live.dashboard.url, drawn=False)
    live.advance(5)
    live.finish()
    page.wait_for_selector("#link:text-is('finished')")
    assert "The pictures stopped at 5 s" in page.text_content("#remarks")
    live.dashboard.close()
    find(page, live.region.buses.name[7])
    page.wait_for_selector("#history .reading:has-text('no history, since the run no longer answers')", timeout=30_000)


@pytest.mark.parametrize(("button", "sun", "said"), [("cloud", 0.1, "down to 10%"), ("clear", 1.2, "up to 120%")])
def test_a_button_never_moves_the_sun_the_other_way(stormy, button, sun, said):
    region = with_events(stormy, [{"at_s": 3, "kind": "solar", "to": sun, "feeders": ["F02"]}])
    world = World([region])
    assert event_for({"button": button, "feeder": 0}, world, 3, [region.events], 5)[0]["kind"] == "solar"
    with pytest.raises(InputError, match=said):
        event_for({"button": button}, world, 3, [region.events], 5)


@pytest.fixture(scope="module")
def eventful(stormy, tmp_path_factory):
    """A rating is doubled, a controller dies, and the sun peaks between two whole seconds."""
    events = [
        {"at_s": 1, "kind": "capacity", "devices": ["F01h0s"], "scale": 2},
        {"at_s": 2, "kind": "solar", "profile": [[0, 0.2], [3.5, 1.0], [3.9, 0.6], [6, 0.9]]},
        {"at_s": 9, "kind": "crash", "devices": ["F01h1s"], "down_s": 20},
    ]
    return api.simulate(with_events(stormy, events), tmp_path_factory.mktemp("eventful"), jobs=1)


def test_a_device_shows_its_present_rating_and_a_dead_one_has_no_ratio(visit, eventful):
    page, kw = visit(eventful.report()), eventful.scenario.devices.kw[0]
    seek(page, 15)
    find(page, "F01h0s")
    assert re.search(rf"Rating\s+{2 * kw:.1f} kW.*200% of its nameplate", text(page, "#device-facts"))
    ratios = {row["device"]: row["ratio"] for row in saved(page, "devices")}
    assert [name for name, ratio in ratios.items() if not ratio] == ["F01h1s"]


def test_the_extremes_to_the_next_row_are_of_that_time_alone(visit, eventful):
    page = visit(eventful.report())
    times = frame_times(page)
    rows = {float(row["t_s"]): row for row in saved(page, "feeders") if row["feeder"] == "F02"}
    parting = [at for at, t_s in enumerate(times[:-1]) if t_s % 1]
    assert parting
    for at in {*parting, *(at - 1 for at in parting)}:
        ticks = range(round(10 * times[at]), round(10 * times[at + 1]))
        v_pu = np.array([eventful.buses(tick / 10).query("feeder == 'F02'").v_pu for tick in ticks])
        given = [float(rows[times[at]][f"v_{side}_to_next_row_pu"]) for side in ("min", "max")]
        assert given == pytest.approx([v_pu.min(), v_pu.max()], abs=1.01e-4)


def test_few_cycles_are_shown_to_two_digits(visit, eventful):
    page, cycles = visit(eventful.report()), eventful.accounts().battery_cycles
    find(page, cycles.idxmax())
    shown = re.search(r"([\d.]+) cycles", text(page, "#device-facts"))[1]
    assert cycles.max() < 0.01 and len(shown.lstrip("0.")) >= 2
    assert float(shown) == pytest.approx(cycles.max(), rel=0.06)

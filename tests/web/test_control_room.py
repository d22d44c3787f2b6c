"""The fleet's page as a dispatcher uses it."""

import re
import urllib.error
import urllib.request
from contextlib import closing, contextmanager
from dataclasses import replace

import pytest
from rigs.processes import real_cluster
from rigs.processes.box_mesh import BoxMesh
from rigs.processes.pages import cut_off, find, text
from rigs.processes.real_cluster import fairvolt, until
from rigs.runs.ordered_zones import NAMES, NOON, ZONE

from fairvolt.cluster.prepare import prepare
from fairvolt.operator.zones import Standing, _row
from fairvolt.scenario.events import with_events
from fairvolt.web.fleet import FleetDashboard

PLAN = {"scenario": "town", "control": "corridor", "hosts": 3, "grids": 1}
WELL = {"devices": 300, "measured": 300, "voltage_min_pu": 1.0, "voltage_max_pu": 1.02, "kw": 1234, "kvar": -321}
WELL |= {"inject_headroom_kvar": 999, "absorb_headroom_kvar": 357}
REASON = "<b>pole</b> 12 & 13"


def opened(visit, start, log, *options):
    start(log, "dashboard", *options)
    return visit(until(lambda: re.search(r"http://\S+", log.read_text()))[0])


@contextmanager
def paused_meanwhile(page, zone, device):
    find(page, device)
    until(lambda: "pu" in text(page, "#device-facts"))
    page.click("#pause")
    assert "reason" in text(page, "#outcome")
    page.fill("#reason", REASON)
    page.click("#pause")
    until(lambda: text(page, "#outcome").startswith(f"{zone}: acknowledged"))
    until(
        lambda: re.search(f"{zone}\tpause .* by ann at .* UTC: {REASON}", text(page, "#orders").replace("\tby", " by"))
    )
    until(lambda: REASON in text(page, "#device-facts"))
    yield
    page.fill("#reason", "done")
    page.click("#orders button")
    until(lambda: "the end of pause" in text(page, "#outcome") and text(page, "#orders-note").startswith("none"))


def test_of_500_zones_the_worst_come_first_and_any_can_be_found(visit):
    parts = {f"Z{number:03}": WELL for number in range(500)}
    parts["Z400"] = WELL | {"voltage_max_pu": 1.06, "out_of_band": 1, "spell_seconds": 12}
    parts["Z450"] = WELL | {"voltage_max_pu": 1.06, "out_of_band": 1, "spell_seconds": 40}
    parts["Z499"] = WELL | {"voltage_min_pu": 0.951}
    with closing(FleetDashboard(PLAN, 0)) as dashboard:
        rows = [_row(name, [part]) for name, part in parts.items()]
        dashboard.show(Standing(rows, _row("", [*parts.values()]), [], age_s=40))
        page = visit(dashboard.url)
        assert [row.split("\t")[0] for row in text(page, "#rows").splitlines()[1:5]] == ["Z450", "Z400", "Z499", "Z000"]
        assert text(page, "#unshown").startswith("450 more zones") and text(page, "#age").startswith("as of ")
        cells = [f"#rows tr:nth-child(2) [data-label='{label}']" for label in ("delivers, kvar", "headroom down, kvar")]
        assert [text(page, cell) for cell in cells] == ["\N{MINUS SIGN}321", "357"]
        for width in (1366, 390):
            page.set_viewport_size({"width": width, "height": 768})
            assert not cut_off(page)
        find(page, "Z333")
        page.wait_for_selector("#target:text-is('Zone Z333')")
        assert page.locator("#rows tr").count() == 2 and page.locator("#giving").is_hidden()


def test_a_dispatcher_pauses_hosts_and_an_onlooker_cannot(visit, tmp_path):
    # In full sun a paused zone leaves the band, and after 10 s its row would show that instead of the pause.
    calm = with_events(replace(NOON, duration_s=600), [])
    folder = prepare(calm, tmp_path / "cluster", "corridor", hosts=3)
    assert fairvolt("token", "ann", "--may", "pause,resume", "--cluster", folder.path).returncode == 0
    with real_cluster.started() as start:
        start(tmp_path / "log", "grid", folder.path, "--out", tmp_path / "out")
        for index in range(3):
            start(tmp_path / "log", "host", folder.path, "--index", index)
        page = opened(visit, start, tmp_path / "page", "--cluster", folder.path, "--key", folder.path / "tokens/ann")
        with paused_meanwhile(page, ZONE, NAMES[7]):
            until(lambda: "paused its zone" in text(page, "#device-why") and "paused" in text(page, "#rows"))
            onlooker = visit(address := page.url.partition("#")[0])
            until(lambda: REASON in text(onlooker, "#orders"))
            assert onlooker.locator("#giving").is_hidden() and not onlooker.locator("#orders button").count()
            with pytest.raises(urllib.error.HTTPError, match="401") as refusal:
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{address}press", b"{}")
            refusal.value.close()
            onlooker.close()
        find(page, "nobody")
        until(lambda: "there is no device 'nobody'" in text(page, "#device-why"))


def test_a_dispatcher_pauses_boxes_through_one_of_them(visit, tmp_path):
    with BoxMesh(tmp_path, boxes=4, loss=0, channel="none") as mesh, real_cluster.started() as start:
        mesh.switch_on(*range(4))
        until(lambda: all("version" in state for state in mesh.truth().values()))
        assert mesh.says("token", "ann", "--may", "all")[0] == 0
        page = opened(visit, start, tmp_path / "page", "--cluster", mesh.office, "--key", mesh.office / "tokens/ann")
        until(lambda: "4 of 4" in text(page, "#rows"))
        with paused_meanwhile(page, mesh.world.zones[0], mesh.names[3]):
            assert "only watches" in text(page, "#device-why")
            assert all(state["orders"][0]["reason"] == REASON for state in mesh.truth().values())

"""The control room acts on the zone that it names, and gives true reasons."""

import re
import signal
from contextlib import closing

import pytest
from rigs.grids.switched_grids import opens, transfer, two_feeders
from rigs.processes import real_cluster
from rigs.processes.box_mesh import BoxMesh
from rigs.processes.pages import find, reading, text
from rigs.processes.real_cluster import fairvolt, until

from fairvolt.cluster.prepare import prepare
from fairvolt.operator.zones import Standing, _row, fleet_standing
from fairvolt.web.control_room import ControlRoom
from fairvolt.web.fleet import FleetDashboard


class Room:
    """Two hosts, and a page with Ann's key that has seen them once."""

    def __init__(self, scenario, tmp_path, start, visit):
        self.folder = prepare(scenario, tmp_path / "cluster", "corridor", hosts=2)
        self.command("token", "ann", "--may", "pause,resume")
        self.grid = start(tmp_path / "log", "grid", self.folder.path, "--out", tmp_path / "out")
        for index in range(2):
            start(tmp_path / "log", "host", self.folder.path, "--index", index)
        self.dashboard = self.served(0)
        self.page = visit(self.dashboard.url)

    def served(self, port):
        room = ControlRoom(self.folder, None, self.folder.path / "tokens/ann")
        dashboard = FleetDashboard(self.folder.plan(), port, room)
        dashboard.show(self.standing())
        return dashboard

    def standing(self):
        return fleet_standing(self.folder, 2)

    def command(self, *words):
        done = fairvolt(*words, "--cluster", self.folder.path)
        assert done.returncode == 0, done.stdout + done.stderr

    def close(self):
        self.dashboard.close()


def press_pause(page, reason="crew"):
    page.fill("#reason", reason)
    page.click("#pause")
    return until(lambda: text(page, "#outcome-age") and text(page, "#outcome"))


@pytest.fixture
def room(visit, tmp_path):
    with real_cluster.started() as start:
        rooms = []
        yield (
            lambda *events, **more: (
                rooms.append(Room(two_feeders(*events, duration_s=900, **more), tmp_path, start, visit)) or rooms[0]
            )
        )
        for each in rooms:
            each.close()


def test_the_page_pauses_with_its_key_after_a_rotation(room):
    page = (fleet := room()).page
    find(page, "d3")
    page.wait_for_selector("#pause:text-is('Pause z0')")
    assert real_cluster.settled("rotate-keys", "--cluster", fleet.folder.path).returncode == 0
    assert press_pause(page).startswith("z0: acknowledged")


def test_a_transferred_device_is_paused_and_limited_with_its_present_zone(room):
    page = (fleet := room(*transfer(1))).page
    find(page, "d3")
    until(lambda: "z1, to which a switch has moved it from z0" in text(page, "#device-facts"))
    page.wait_for_selector("#pause:text-is('Pause z1')")
    assert press_pause(page, "é" * 150).startswith("The reason: must be")
    assert press_pause(page).startswith("z1: acknowledged")
    until(lambda: "paused its zone" in text(page, "#device-why"))

    fleet.command("resume", "--all", "--zone", "z1")
    until(lambda: text(page, "#orders-note").startswith("none"))
    until(lambda: re.fullmatch(r"The answer of [1-9]\d* s ago:", text(page, "#outcome-age")))
    fleet.command("limit", "40%", "--zone", "z1", "--for", "1h")
    until(lambda: "export limit holds it to at most 40%" in text(page, "#device-why"))
    until(lambda: fleet.dashboard.show(fleet.standing()) or "40%" in text(page, "#rows .chosen"))
    fleet.command("retire", "d3")
    until(lambda: text(page, "#device-why").startswith("It is not enrolled"))  # and so keeps to no limit


def test_a_press_after_a_resume_a_restart_or_a_revocation(room):
    page = (fleet := room()).page
    until(lambda: fleet.standing().fleet["measured"] == 6)
    fleet.dashboard.show(fleet.standing())
    page.click("#rows button:text-is('z0')")

    def lose_the_answer(route):
        route.fetch()
        route.abort()

    page.route("**/press", lose_the_answer, times=1)
    assert "press again" in press_pause(page)
    fleet.command("resume", "--all", "--zone", "z0")
    assert press_pause(page).startswith("z0: acknowledged")

    fleet.dashboard.close()
    fleet.dashboard = fleet.served(int(re.search(r":(\d+)/", page.url)[1]))
    page.evaluate("location.hash = ''")
    page.wait_for_selector("#no-token")
    page.goto(fleet.dashboard.url)
    fleet.command("pause", "--zone", "z0", "--id", "crew-7")
    page.fill("#reason", "done")
    page.click("#orders tr:has-text('crew-7') button")
    until(lambda: "the end of pause crew-7" in text(page, "#outcome"))

    fleet.grid.send_signal(signal.SIGSTOP)
    until(lambda: fleet.standing().fleet["measured"] == 0)
    page.click("#rows button:text-is('The whole fleet')")
    until(lambda: "may be more in" in text(page, "#orders-note") or "unknown in" in text(page, "#orders-note"))
    fleet.grid.send_signal(signal.SIGCONT)

    until(lambda: fleet.standing().fleet["measured"] == 6)
    fleet.command("revoke", "ann")
    page.click("#rows button:text-is('z1')")
    assert re.fullmatch("z1: refused: .* ann was revoked or rotated out", press_pause(page))
    until(lambda: "revoked" in text(page, "#orders-note"))


def test_devices_without_power_or_tripped_say_so_and_have_no_headroom(room):
    events = opens(1, "breaker"), opens(1, "S1"), {"at_s": 3, "kind": "close", "switch": "breaker"}
    page = (fleet := room(*events, reenter_s=600)).page
    for device, reason in (("d3", "bus was dead"), ("d0", "has tripped")):
        find(page, device)
        until(lambda reason=reason: reason in text(page, "#device-why"))
    until(lambda: fleet.dashboard.show(fleet.standing()) or "2 of 4" in text(page, "#rows"))
    page.click("#rows button:text-is('z0')")
    assert [text(page, f"#rows .chosen [data-label='headroom {side}, kvar']") for side in ("up", "down")] == ["0", "0"]
    page.wait_for_selector(".chart:has(h2:text-is('Voltage')) .legend:has-text('outage')")
    assert reading(page, "Airtime") == "no device reports a shared channel"


def test_on_boxes_a_device_names_its_zone_and_a_revoked_key_is_told(visit, tmp_path):
    with BoxMesh(tmp_path, boxes=3, loss=0, channel="none") as mesh, real_cluster.started() as start:
        mesh.switch_on(*range(3))
        until(lambda: all("version" in state for state in mesh.truth().values()))
        assert mesh.says("token", "ann", "--may", "all")[0] == 0
        start(log := tmp_path / "page", "dashboard", "--cluster", mesh.office, "--key", mesh.office / "tokens/ann")
        page, zone = visit(until(lambda: re.search(r"http://\S+", log.read_text()))[0]), mesh.world.zones[0]
        find(page, mesh.names[2])
        page.wait_for_selector(f"#pause:text-is('Pause {zone}')")
        assert re.search(f"zone\\s+{zone}", text(page, "#device-facts"))
        assert mesh.says("revoke", "ann")[0] == 0
        assert re.match(f"{zone}: refused: .*revoked", press_pause(page))
        until(lambda: "revoked" in text(page, "#orders-note") and text(page, "#link") != "live")


def test_enter_chooses_the_zone_that_the_search_has_found_in_another_case(visit, tmp_path):
    folder = prepare(two_feeders(), tmp_path, "corridor", hosts=1)
    with closing(FleetDashboard(folder.plan(), 0, ControlRoom(folder, None, folder.path / "operator-key"))) as board:
        board.show(Standing([_row(zone, [{"devices": 3}]) for zone in ("z0", "z1")], _row("", [{"devices": 6}]), []))
        page = visit(board.url)
        page.wait_for_selector("#rows >> text=z1")
        find(page, "Z1")
        page.wait_for_selector("#pause:text-is('Pause z1')")


@pytest.mark.parametrize("width", [390, 1024])
def test_suggestions_leave_the_search_box_visible_and_close_at_a_tap_elsewhere(visit, tmp_path, width):
    folder = prepare(two_feeders(), tmp_path, "corridor", hosts=1)
    with closing(FleetDashboard(folder.plan(), 0, ControlRoom(folder, None, None))) as dashboard:
        dashboard.show(Standing([], _row("", [{"devices": 6}]), []))
        page = visit(dashboard.url)
        page.set_viewport_size({"width": width, "height": 800})
        page.fill("#find", "d")
        found, box = page.wait_for_selector("#found").bounding_box(), page.locator("#find").bounding_box()
        assert found["y"] >= box["y"] + box["height"] and found["x"] >= 0
        page.click("#device-name")
        assert page.locator("#found").is_hidden()

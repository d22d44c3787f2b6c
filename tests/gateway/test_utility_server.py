"""What a gateway reads from a utility's server, with no fleet."""

import asyncio
import threading
from contextlib import nullcontext
from dataclasses import replace
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest
from rigs.processes.control_room import write_certificates
from rigs.processes.real_cluster import until
from rigs.processes.utility_server import PAGE, percent, utility_server, watts

from fairvolt.gateway.ieee2030_5.responses import Response
from fairvolt.gateway.readings import Quality, Reading
from fairvolt.gateway.settings import Ieee2030Settings, ProgramSettings, Tls

pytest.importorskip("py20305", reason="needs fairvolt[ieee2030_5]")

from fairvolt.gateway.ieee2030_5 import server
from fairvolt.gateway.ieee2030_5.client import Client

CONTROLS, DEFAULT = "/derp/export/derc", "/derp/export/dderc"
PV, PV_WITH_STORAGE, OTHER_STORAGE = 1 << 21, 1 << 23, 1 << 25
HOUR_S = 3600


@pytest.fixture
def served(tmp_path):
    write_certificates(tmp_path, "utility", "gateway")
    with utility_server(tmp_path, lead_s=500) as (utility, port):
        programs = ProgramSettings("Export", ("A",), 5), ProgramSettings("a0", ("B",), 10)
        tls, url = Tls(tmp_path / "ca.pem", tmp_path / "gateway.pem"), urlsplit(f"https://127.0.0.1:{port}/dcap")
        yield utility, Ieee2030Settings(tls, url, programs, poll_s=0.5)


@pytest.fixture
def utility(served):
    return served[0]


@pytest.fixture
def clock(monkeypatch):
    """The gateway's monotonic one."""
    clock = SimpleNamespace(s=0, time=server.time.time)
    clock.monotonic = lambda: clock.s
    monkeypatch.setattr(server, "time", clock)
    return clock


@pytest.fixture
def poll(served, clock):
    with asyncio.Runner() as runner:
        reader = server.Server(served[1])
        yield lambda: runner.run(reader.schedule())
        runner.run(reader.close())


def shares(schedule, zone="A"):
    return [piece.share for piece in schedule.pieces(zone, 0)]


@pytest.mark.parametrize("appends", [False, True])
def test_a_list_that_changes_between_two_pages_loses_no_control(utility, poll, appends):
    def shift(path):
        if path == CONTROLS and utility.controls.pop(0, None) and appends:
            utility.add(99, percent(0.5), 99 * HOUR_S, HOUR_S)

    for number in range(2 * PAGE + 5):
        utility.add(number, percent(0.5), number * HOUR_S, HOUR_S)
    utility.after_page = shift
    assert [int(each.mrid, 16) for each in poll().programs[0].controls] == [*utility.controls]


def test_a_list_of_programs_that_is_not_found_holds_up_no_control(utility, poll):
    utility.program_lists, utility.default = ["/derp", "/gone", "/empty"], percent(0.9)
    utility.add(1, percent(0.5), 0, HOUR_S)
    assert shares(schedule := poll()) == [0.5] and schedule.is_whole
    utility.unfound.add("/derp")
    utility.add(2, percent(0.2), 2 * HOUR_S, HOUR_S)
    assert shares(schedule := poll()) == [0.5, 0.2] and not schedule.is_whole


def test_polls_stay_as_frequent_as_a_list_has_asked_that_is_not_found_for_a_while(served, utility):
    async def rates_s():
        reader, rates_s = server.Server(served[1]), []
        for utility.unfound in ((), ["/derp"], ["/derp"], ()):
            await reader.schedule()
            rates_s.append(reader.poll_s)
        await reader.close()
        return rates_s

    def page(path, *rest, usual=utility.page):
        text = (usual(path, *rest) or "").replace(' pollRate="1"', "")
        return text.replace(" all=", ' pollRate="2" all=') if path == "/derp" else text

    utility.program_lists, utility.page = ["/derp", "/empty"], page
    assert asyncio.run(rates_s()) == [2] * 4


@pytest.mark.parametrize("path", ["/derp/other/derc", "/empty", CONTROLS])
def test_an_unreadable_list_fails_a_poll_only_if_it_has_controls_to_follow(utility, poll, path):
    utility.program_lists, page = ["/derp", "/empty"], utility.page
    utility.page = lambda asked, *rest: "<cut" if asked == path else page(asked, *rest)
    utility.add(1, percent(0.5), 0, HOUR_S)
    with pytest.raises(Exception, match=path) if path == CONTROLS else nullcontext():
        assert shares(poll()) == [0.5]


def test_another_program_s_list_that_hangs_holds_up_no_control(utility, poll, monkeypatch):
    monkeypatch.setattr(server, "_OTHERS_LIST_S", 0.1)
    has_polled, has_answered = threading.Event(), threading.Event()
    utility.after_page = lambda path: "other" in path and not has_polled.wait(60) and has_answered.set()
    utility.add(1, percent(0.5), 0, HOUR_S)
    assert shares(poll()) == [0.5] and not has_answered.is_set()
    has_polled.set()


@pytest.mark.parametrize("word", ["other", "empty"], ids=["of controls", "of programs"])
def test_lists_that_hang_are_waited_for_together(utility, poll, monkeypatch, word):
    monkeypatch.setattr("rigs.processes.utility_server.PROGRAMS", ("export", "other", "another"))
    monkeypatch.setattr(server, "_OTHERS_LIST_S", HOUR_S)
    utility.program_lists, both = ["/derp", "/empty", "/empty"], threading.Barrier(2, timeout=10)
    utility.after_page = lambda path: word in path and both.wait()
    utility.add(1, percent(0.5), 0, HOUR_S)
    assert shares(poll()) == shares(poll()) == [0.5] and not both.broken


def test_what_is_not_found_stays_as_it_was_and_only_a_default_that_stays_away_has_gone(utility, poll, clock):
    utility.add(1, percent(0.5), 0, HOUR_S)
    utility.default = percent(0.2)
    assert poll().is_whole
    utility.unfound = {CONTROLS, DEFAULT}
    schedule = poll()
    assert (shares(schedule), schedule.wanted("A", 0).default_share, schedule.is_whole) == ([0.5], 0.2, False)
    utility.unfound, clock.s = {DEFAULT}, 10
    assert (schedule := poll()).wanted("A", 0).default_share is None and schedule.is_whole
    for path in ("/fsa", "/derp"):
        utility.unfound = {path}
        with pytest.raises(ConnectionError, match=path):
            poll()


def test_a_control_counts_only_if_it_is_for_pv_systems(utility, poll):
    for number, categories in enumerate((0, PV, OTHER_STORAGE, PV_WITH_STORAGE | OTHER_STORAGE)):
        utility.add(number, percent(number / 10), number * HOUR_S, HOUR_S - 10, categories=categories)
    assert shares(poll()) == [0, 0.1, 0.3]


def test_each_table_of_one_program_has_its_own_rating(utility, poll):
    utility.add(1, watts(1500), 0, HOUR_S)
    assert [shares(poll(), zone) for zone in "AB"] == [[0.3], [0.15]]


def test_a_link_may_be_absolute_if_it_stays_on_the_server(served, utility, poll):
    utility.add(1, percent(0.5), 0, HOUR_S)
    utility.origin = f"https://{served[1].url.netloc}"
    assert shares(poll()) == [0.5]
    utility.origin = utility.origin.replace("https", "http")
    with pytest.raises(ConnectionError, match="leads away"):
        poll()


def test_a_slow_answer_does_not_move_the_server_s_clock(utility, poll, clock, monkeypatch):
    monkeypatch.setattr("rigs.processes.utility_server.time", clock)
    clock.time = lambda: 1.8e9 + clock.s
    assert poll().lead_s == 500.5
    utility.after_page = lambda _: setattr(clock, "s", clock.s + 20)
    assert poll().lead_s == 500.5


@pytest.mark.parametrize("status", [400, 500])
def test_a_response_that_the_server_does_not_take_holds_up_no_other(served, utility, status):
    utility.refusals[1] = status
    for number in (1, 2):
        utility.add(number, percent(0.5), 0, HOUR_S)
    client = Client(served[1], SimpleNamespace(latest=lambda: dict.fromkeys("AB", Reading.unread())), None)
    try:
        assert until(lambda: utility.responses) == {2: [Response.NOT_APPLICABLE]}
    finally:
        client.close()


def test_a_zone_with_no_box_is_looked_at_only_while_its_figures_show_guests(served, utility):
    looks, latest = [], dict.fromkeys("AB", Reading.unread())
    latest["B"] = latest["B"]._replace(quality=Quality.GOOD)
    desk = SimpleNamespace(has_devices=lambda _: False, cell_of=str, is_through_a_box=False)
    desk.look = lambda zone: looks.append(zone) or SimpleNamespace(is_blind=True)
    client = Client(replace(served[1], controls=True), SimpleNamespace(latest=lambda: latest), desk)
    try:
        assert until(lambda: looks[1:] and {*looks}) == {"B"}
    finally:
        client.close()

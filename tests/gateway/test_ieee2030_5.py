"""A utility's schedule, from its server to real hosts and back."""

import time
from urllib.parse import urlsplit

import pytest
from rigs.processes.control_room import write_certificates
from rigs.processes.real_cluster import logged, until
from rigs.processes.utility_server import percent, utility_server, watts
from rigs.runs.ordered_zones import NAMES, ZONE

from fairvolt.gateway.ieee2030_5.schedule import Control, Program, Standing, default_of, pieces_of
from fairvolt.gateway.process import _with_parts
from fairvolt.gateway.settings import Ieee2030Settings, ProgramSettings, Tls
from fairvolt.operator.client import Client
from fairvolt.scenario.order_events import LONGEST_S

RECEIVED, STARTED, COMPLETED, CANCELLED, SUPERSEDED, OVERRIDDEN, NOT_SUPPORTED, NOT_APPLICABLE = (
    1,
    2,
    3,
    6,
    7,
    13,
    251,
    252,
)


def test_the_lowest_primacy_wins_and_then_the_latest_and_an_interrupted_control_goes_on():
    def control(share, start_s, end_s, created_s=0, standing=Standing.SCHEDULED):
        return Control(str(share), share, True, start_s, end_s, created_s, standing)

    usual = (
        control(0.5, 0, 100),
        control(0.6, 20, 40, 1),
        control(0.7, 0, 99, 2, Standing.CANCELLED),
        control(None, 0, 9, 3),
    )
    programs = [Program(("A", "B"), 2, usual, 0.3), Program(("A",), 1, (control(0, 30, 60),), None)]
    programs += [Program(("B",), 0, (), 0.1)]
    found = [(piece.control.share, *piece[1:]) for piece in pieces_of(programs, "A", 5)]
    assert found == [(0.5, 0, 20), (0.6, 20, 30), (0, 30, 60), (0.5, 60, 100)]
    assert [default_of(programs, zone) for zone in "ABC"] == [0.3, 0.1, None]


def test_a_control_with_no_end_is_ordered_for_as_long_as_an_order_may_last():
    endless = Control("a", 0.5, True, 0, 2**32 - 1, 0)
    for now_s in range(0, 10**8, 10**6):
        (piece,) = pieces_of([Program(("A",), 1, (endless,), None)], "A", now_s)
        assert LONGEST_S / 3 < piece.end_s - now_s < LONGEST_S


def test_a_program_s_zone_stands_for_all_of_its_parts():
    settings = Ieee2030Settings(Tls(), urlsplit(""), (ProgramSettings("Export", ("A",)),))
    assert _with_parts(settings, dict.fromkeys(("A@east", "B", "A@west"))).program[0].zones == ("A@east", "A@west")


@pytest.fixture
def served(site):
    pytest.importorskip("py20305", reason="needs fairvolt[ieee2030_5]")
    write_certificates(site.path, "utility", "gateway")
    utility, port = site.held.enter_context(utility_server(site.path, lead_s=500))
    table = f'[ieee2030_5]\nurl = "https://127.0.0.1:{port}/dcap"\nca = "ca.pem"\ncertificate = "gateway.pem"\n'
    table += "controls = true\nedition = 2023\npoll_s = 1\npost_s = 2\n"
    program = f'[[ieee2030_5.program]]\nname = "Export"\nzones = ["{ZONE}"]\nrated_kw = 5'
    return utility, site.settings(table + program, "limit,resume")


def in_force(site):
    """On a controller. None while it has no limit."""
    orders = Client(site.folder).status(NAMES[0]).get("orders", ())
    return next((order["share"] for order in orders if order["binds"]), None)


def test_controls_are_answered_truly_are_not_doubled_and_keep_their_times_though_the_gateway_dies(site, served):
    utility, settings = served
    utility.add(1, percent(0.4), 0, 3000)
    utility.add(2, "<opModFixedW>5000</opModFixedW>", 0, 3000)
    utility.add(3, percent(0.1), 0, 3000, program="other")
    first = site.start_gateway(settings)
    until(lambda: len(utility.responses) > 1)
    assert (utility.responses, utility.readings) == ({2: [NOT_SUPPORTED], 3: [NOT_APPLICABLE]}, [])
    site.start_fleet()
    until(lambda: utility.responses.get(1) == [RECEIVED, STARTED] and in_force(site) == 0.4)
    given, second = site.orders("limit"), site.start_gateway(settings)
    until(lambda: len(utility.responses[1]) == 4)
    assert [order["id"] for order in site.orders("limit")] == [given[0]["id"]]
    first.kill()

    utility.is_down = True
    until(lambda: logged(site.log, "poll_failed"))
    assert in_force(site) == 0.4
    utility.is_down = False
    utility.add(4, percent(0.8), 0, 4000)
    until(lambda: utility.responses[1][-1] == SUPERSEDED and in_force(site) == 0.8)
    del utility.controls[1]
    utility.controls[4]["status"] = 2
    until(lambda: utility.responses.get(4, [0])[-1] == CANCELLED and in_force(site) is None)
    utility.add(5, percent(0.5), 0, 10)
    until(lambda: utility.responses.get(5) == [RECEIVED, STARTED, COMPLETED])

    utility.add(6, percent(0.7), 0, 3000)
    until(lambda: utility.responses.get(6) == [RECEIVED, STARTED])
    site.operate("limit", "0", "--all", "--id", "sep-14")
    utility.default = percent(0.2)  # so that it looks again at once
    until(lambda: utility.responses[6][-1] == OVERRIDDEN)
    assert in_force(site) == 0

    del utility.controls[6]
    site.operate("resume", "sep-14", "--all-zones")
    until(lambda: in_force(site) == 0.2 and (38, 1) in {(unit, flags) for unit, _, flags in utility.readings})
    start_s = utility.add(7, watts(3000), 12, 6)
    until(lambda: utility.responses.get(7))
    second.kill()
    seen = []
    while time.time() < start_s + 10:
        seen.append((time.time(), in_force(site), time.time()))
        time.sleep(0.2)
    # The server tells whole seconds, and controllers look at their limits once a second.
    assert {share for _, share, then_s in seen if then_s < start_s - 1.5} <= {0.2}
    assert {share for at_s, share, then_s in seen if at_s > start_s + 2.5 and then_s < start_s + 4.5} == {0.6}
    assert in_force(site) == 0.2

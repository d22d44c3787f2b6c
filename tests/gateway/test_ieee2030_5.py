"""A utility's schedule, from its server to real hosts and back."""

import time
from functools import partial
from urllib.parse import urlsplit

import pytest
from rigs.processes.control_room import write_certificates
from rigs.processes.real_cluster import QUIET_CORES, logged, until
from rigs.processes.utility_server import percent, utility_server, watts
from rigs.runs.ordered_zones import NAMES, ZONE

from fairvolt.control.orders.order import orders_in
from fairvolt.gateway.ieee2030_5.schedule import Control, Program, Schedule, Standing
from fairvolt.gateway.process import _with_parts
from fairvolt.gateway.settings import Ieee2030Settings, ProgramSettings, Tls
from fairvolt.host.api_messages import ORDERS_PATH
from fairvolt.operator.client import Client
from fairvolt.operator.spreading import reply_of
from fairvolt.operator.zone_view import ZoneView
from fairvolt.scenario.order_events import LONGEST_S
from fairvolt.wire.zones import read_zones

RECEIVED, STARTED, COMPLETED, CANCELLED, SUPERSEDED, OVERRIDDEN = 1, 2, 3, 6, 7, 13
NOT_SUPPORTED, NOT_APPLICABLE = 251, 252


def test_the_lowest_primacy_wins_and_then_the_latest_and_an_interrupted_control_goes_on():
    def control(share, start_s, end_s, created_s=0, standing=Standing.SCHEDULED):
        return Control(str(share), (("max", share),) * (share is not None), True, start_s, end_s, created_s, standing)

    usual = (
        control(0.5, 0, 100),
        control(0.6, 20, 40, 1),
        control(0.7, 0, 99, 2, Standing.CANCELLED),
        control(None, 0, 9, 3),
    )
    programs = [Program(("A", "B"), 2, usual, (("max", 0.3),)), Program(("A",), 1, (control(0, 30, 60),))]
    schedule = Schedule([*programs, Program(("B",), 0, (), (("max", 0.1),))], 0)
    assert [piece[:3] for piece in schedule.pieces("A", 5)] == [
        (0.5, 0, 20),
        (0.6, 20, 30),
        (0, 30, 60),
        (0.5, 60, 100),
    ]
    assert [schedule.wanted(zone, 5).default_share for zone in "ABC"] == [0.3, 0.1, None]


def test_a_control_with_no_end_is_ordered_for_as_long_as_an_order_may_last():
    schedule = Schedule([Program(("A",), 1, (Control("a", (("max", 0.5),), True, 0, 2**32 - 1, 0),))], 0)
    for now_s in range(0, 10**8, 10**6):
        (piece,) = schedule.pieces("A", now_s)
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
    orders = until(lambda: "version" in (state := Client(site.folder).status(NAMES[0])) and state).get("orders", ())
    return next((order["share"] for order in orders if order["binds"]), None)


def view(site):
    """By the host of that controller."""
    client, zone = Client(site.folder), read_zones(site.folder.path)[ZONE]
    ask = partial(reply_of, client, ORDERS_PATH, {"zone": zone.number}, *client.known_hosts(NAMES[:1]))
    return until(lambda: (found := ZoneView(zone, [ask()])).clock_s is not None and found)


def lag_s(site):
    """The least and the most by which the grid's clock is behind this machine's. It grows on a slow machine."""
    before_s, clock_s = time.time(), view(site).clock_s
    return before_s - clock_s, time.time() - clock_s


def test_controls_are_answered_truly_and_are_not_doubled(site, served):
    utility, settings = served
    utility.add(1, percent(0.4), 0, 3000)
    utility.add(2, "<opModFixedW>5000</opModFixedW>", 0, 3000)
    utility.add(3, percent(0.1), 0, 3000, program="other")
    first = site.start_gateway(settings)
    until(lambda: len(utility.responses) > 1 and logged(site.log, "cannot_order"))
    assert (utility.responses, utility.readings) == ({2: [NOT_SUPPORTED], 3: [NOT_APPLICABLE]}, [])
    site.start_fleet()
    until(lambda: utility.responses.get(1) == [RECEIVED, STARTED] and in_force(site) == 0.4)
    given = until(lambda: [order["id"] for order in site.orders("limit") if order.get("binds")])
    least_lag_s, _ = lag_s(site)
    site.start_gateway(settings)
    until(lambda: len(utility.responses[1]) == 4)
    standing = until(lambda: len(own := [e["id"] for e in site.orders("limit") if e["left_s"]]) == 1 and own)
    assert standing == given or lag_s(site)[1] > least_lag_s + 1  # which puts an order off its time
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
    utility.add(5, percent(0.5), 0, 3000)
    until(lambda: utility.responses.get(5) == [RECEIVED, STARTED])
    utility.lead_s += 4000
    until(lambda: utility.responses[5] == [RECEIVED, STARTED, COMPLETED] and in_force(site) is None)

    utility.add(6, percent(0.7), 0, 3000)
    until(lambda: utility.responses.get(6) == [RECEIVED, STARTED])
    site.operate("limit", "0", "--all", "--id", "gateway:sep-0000000e")
    utility.default = percent(0.2)
    until(lambda: utility.responses[6][-1] == OVERRIDDEN and in_force(site) == 0)
    del utility.controls[6]
    until(lambda: utility.responses[6][-1] == CANCELLED)
    assert in_force(site) == 0
    site.operate("resume", "gateway:sep-0000000e", "--all-zones")
    until(lambda: in_force(site) == 0.2 and (38, 1) in {(unit, flags) for unit, _, flags in utility.readings})


def test_controls_keep_their_times_though_the_gateway_dies(site, served):
    """Each control lasts twice as long as the one before, so a slow machine is judged by a later one."""
    utility, settings = served
    utility.default = watts(1000)
    site.start_fleet()
    gateway = site.start_gateway(settings)
    until(lambda: in_force(site) == 0.2)
    asked = {}
    for number in range(6):
        start_s = utility.add(number, watts(3000 + 100 * number), 12 * 2**number, 6 * 2**number)
        asked[(30 + number) / 50] = start_s, start_s + 6 * 2**number

    def ordered():
        """On the grid's clock."""
        orders = [order for order in orders_in(view(site).held) if order.share in asked and not order.ended]
        return {order: (order.begins_s, order.until_s) for order in orders}

    def is_on_time():
        """The server tells whole seconds."""
        spans, lags_s = ordered(), lag_s(site)
        errors_s = [
            [at_s + lag - due_s for at_s, due_s in zip(span, asked[order.share], strict=True) for lag in lags_s]
            for order, span in spans.items()
        ]
        return any(max(map(abs, each)) < 1.5 for each in errors_s)

    until(lambda: utility.responses.get(5) and is_on_time())
    gateway.kill()
    gateway.wait()
    site.orders("limit")  # every host has by now taken what was on its way
    spans, ends_s = ordered(), []

    def has_seen_one_through():
        """Controllers look at their limits once a second."""
        before_s, share, after_s = view(site).clock_s, in_force(site), view(site).clock_s
        near = {order: span for order, span in spans.items() if span[0] < after_s + 0.2 and before_s < span[1] + 1.2}
        inside = {order: span for order, span in near.items() if span[0] + 1.2 < before_s and after_s < span[1] - 0.2}
        assert share in {*(order.share for order in near), *[0.2] * (not inside)}
        ends_s.extend(until_s for _, until_s in inside.values())
        return ends_s and not near

    until(has_seen_one_through)


@pytest.mark.real_time
@pytest.mark.skipif(not QUIET_CORES, reason="needs cores of its own, as `make test` gives it")
def test_in_real_time_a_short_control_is_ordered_once_completed_and_kept_to_the_second(site, served):
    utility, settings = served
    utility.default = watts(1000)
    utility.add(1, watts(2000), 0, 3000)
    site.start_fleet()
    first = site.start_gateway(settings)
    until(lambda: utility.responses.get(1) == [RECEIVED, STARTED] and len(site.orders("limit")) == 2)
    given, second = {order["id"] for order in site.orders("limit")}, site.start_gateway(settings)
    until(lambda: len(utility.responses[1]) == 4)
    assert {order["id"] for order in site.orders("limit")} == given
    first.kill()
    del utility.controls[1]
    utility.add(2, watts(2500), 0, 10)
    until(lambda: utility.responses.get(2) == [RECEIVED, STARTED, COMPLETED] and in_force(site) == 0.2)

    start_s = utility.add(3, watts(3000), 12, 6)
    until(lambda: utility.responses.get(3))
    second.kill()
    seen = []
    while time.time() < start_s + 10:
        seen.append((time.time(), in_force(site), time.time()))
        time.sleep(0.2)
    # The server tells whole seconds, and controllers look at their limits once a second.
    assert {share for _, share, then_s in seen if then_s < start_s - 1.5} <= {0.2}
    assert {share for at_s, share, then_s in seen if at_s > start_s + 2.5 and then_s < start_s + 4.5} == {0.6}
    assert in_force(site) == 0.2

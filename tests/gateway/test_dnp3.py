"""The outstation, as opendnp3's master sees it."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
from rigs.processes import real_cluster
from rigs.processes.box_mesh import BoxMesh
from rigs.processes.control_room import COMM_LOST, INEXACT, ONLINE, free_port, masters, personal_key, write_certificates
from rigs.processes.real_cluster import logged, until
from rigs.runs.ordered_zones import NAMES, NOON, ZONE, sunny

from fairvolt.cli import main
from fairvolt.gateway.desk import Outcome
from fairvolt.gateway.points import POINTS, Group
from fairvolt.gateway.readings import FIGURES, Quality, Reading
from fairvolt.gateway.settings import Dnp3Settings, Tls
from fairvolt.operator.zones import IN_ORDER
from fairvolt.scenario.write import write_scenario
from fairvolt.units import SOLAR
from fairvolt.wire.zones import Zone

pytest.importorskip("py1815", reason="needs fairvolt[dnp3]")
pytest.importorskip("opendnp3", reason="needs fairvolt[dev]")

STATE, V_MAX, KW, LIMIT, MEASURED = 0, 2, 3, 8, 10
ALL_VERBS = "pause,resume,limit"


def outstation(site, more="", verbs=None, tls=None):
    settings = site.settings(f'[dnp3]\nlisten = "127.0.0.1:{(port := free_port())}"\n{more}', verbs)
    site.start_gateway(settings)
    master = site.held.enter_context(masters())(port, tls)
    until(lambda: master.points)
    return master


def test_figures_are_flagged_as_far_as_nobody_has_read_them_and_by_default_it_only_reads(site):
    master = outstation(site)
    assert len(master.points) == 16 and {flags for _, flags in master.points.values()} == {COMM_LOST}
    hosts, full_kw = site.start_fleet(), NOON.devices.kw[NOON.devices.kind == SOLAR].sum()
    until(lambda: master.analog(MEASURED) == (len(NAMES), ONLINE) and master.analog(KW)[0] > 5 * full_kw)
    assert 10_000 < master.analog(V_MAX)[0] < 11_000 and master.analog(KW)[0] < 10.1 * full_kw
    assert master.limit(40) == "NOT_SUPPORTED" and not site.orders("limit")
    hosts[0].kill()
    until(lambda: master.analog(KW)[1] == ONLINE | INEXACT and master.analog(STATE) == (1, ONLINE))
    master.points.clear()
    master.read(30, 3, MEASURED, 40)  # which has no room for flags
    until(lambda: master.analog(MEASURED + 1) == (len(NAMES), ONLINE | INEXACT))
    for host in hosts:
        host.kill()
    until(lambda: master.analog(V_MAX)[1] == master.points.get(("Binary", 0), (0, 0))[1] == COMM_LOST)


def test_two_gateways_give_one_order_and_confirm_none_that_is_not_acknowledged(site):
    hosts = site.start_fleet()
    both = [outstation(site, "controls = true\nconfirm_s = 30", ALL_VERBS) for _ in range(2)]
    hasty = outstation(site, "controls = true\nconfirm_s = 1", "pause,limit")
    until(lambda: both[0].analog(MEASURED) == (len(NAMES), ONLINE))
    site.operate("pause", "--zone", ZONE, "--id", "scada-upgrade")
    with ThreadPoolExecutor() as pool:
        for _ in range(2):
            assert set(pool.map(lambda master: master.switch("LATCH_ON"), both)) == {"SUCCESS"}
            assert [each["state"] for each in site.orders("pause")].count("in force") == 2
            assert set(pool.map(lambda master: master.switch("LATCH_OFF"), both)) == {"SUCCESS"}
            assert [each["name"] for each in site.orders("pause") if each["state"] == "in force"] == ["scada-upgrade"]
        for percent in (40, 62.5, 40):
            assert set(pool.map(lambda master, to=percent: master.limit(to), both)) == {"SUCCESS"}
            assert [each["share"] for each in site.orders("limit")] == [percent / 100]
    assert len(site.orders("pause")) == 3
    until(lambda: both[1].analog(LIMIT) == (4000, ONLINE))
    assert [hasty.limit(101), hasty.limit(float("nan")), hasty.limit(50, index=7)] == ["OUT_OF_RANGE"] * 2 + [
        "NOT_SUPPORTED"
    ]
    assert [hasty.switch("PULSE_OFF"), hasty.switch("LATCH_OFF")] == ["NOT_SUPPORTED", "NOT_AUTHORIZED"]
    hosts[0].kill()
    hosts[0].wait()
    assert hasty.limit(10) == "DOWNSTREAM_FAIL"
    site.start_host(0)
    assert both[0].limit(10) == "SUCCESS"


def test_a_control_that_has_waited_through_a_freeze_is_not_carried_out(monkeypatch):
    from py1815.control import AnalogOutput, CommandStatus

    from fairvolt.gateway import dnp3

    clock, given = SimpleNamespace(s=0), []
    monkeypatch.setattr(dnp3, "time", SimpleNamespace(monotonic=lambda: clock.s, time=lambda: clock.s))

    def carry_out(_source, plans, timeout_s):
        given.extend(plans)
        clock.s += timeout_s
        return [Outcome.ACKNOWLEDGED]

    desk = SimpleNamespace(allows=lambda *_: True, carry_out=carry_out)
    controls = dnp3._Controls(Dnp3Settings(Tls(), controls=True), {ZONE: Zone(0, {}, [])}, desk)
    statuses = []
    for frozen_s in (3, 3, 20, 2):
        clock.s += frozen_s
        controls.beat()
        statuses += controls.operate([SimpleNamespace(index=0, command=AnalogOutput(40))])
    assert [each == CommandStatus.SUCCESS for each in statuses] == [True, True, False, True] and len(given) == 3


def test_the_outputs_of_a_zone_that_takes_no_orders_are_not_online():
    from fairvolt.gateway.dnp3 import _Value

    reading = Reading(IN_ORDER, Quality.GOOD, dict.fromkeys(FIGURES, 1), 0, "its key is revoked")
    flags = {group: _Value.of(group, POINTS[group][0], reading).flags for group in Group}
    assert flags == {group: COMM_LOST if "OUTPUT" in group.name else ONLINE for group in Group}


def test_with_no_master_each_point_keeps_its_latest_event_and_a_poll_goes_through_them_once(monkeypatch):
    from fairvolt.gateway.dnp3 import EventClass, _Database

    zones, readings = {f"z{number}": number for number in range(80)}, {}
    database = _Database(zones, lambda: readings)
    monkeypatch.setattr(database.events, "_discard", lambda _: pytest.fail("a scan for each event"))
    for figure in (1, 2000, 4000):
        readings |= dict.fromkeys(zones, Reading(IN_ORDER, Quality.GOOD, dict.fromkeys(FIGURES, figure), figure))
        database.note_changes()
    events = database.events.peek(EventClass.CLASS_2)
    assert sorted(each.index for each in events) == [*database.points[Group.ANALOG_INPUT]]
    assert {each.timestamp_ms for each in events} == {1000, 4_000_000} and not database.events.overflowed()


def test_it_takes_up_an_added_host_and_a_rotated_key(site):
    site.start_fleet()
    master = outstation(site, "controls = true\nconfirm_s = 30", ALL_VERBS)
    until(lambda: master.analog(MEASURED) == (len(NAMES), ONLINE))
    write_scenario(sunny(600), site.path / "tables")
    assert main(["prepare", str(site.path / "tables"), "--out", str(site.folder.path), "--hosts", "4"]) == 0
    site.start_host(3)
    site.operate("handover", "--restart")
    site.operate("rotate-keys")
    assert master.limit(40) == "SUCCESS"


def test_over_tls_it_serves_only_the_masters_that_it_names(site):
    write_certificates(site.path, "gateway", "scada", "stranger")
    tls = 'controls = true\nca = "ca.pem"\ncertificate = "gateway.pem"\nmasters = ["scada"]'
    site.start_gateway(site.settings(f'[dnp3]\nlisten = "127.0.0.1:{(port := free_port())}"\n{tls}', ALL_VERBS))
    connect = site.held.enter_context(masters())
    known, *others = (
        connect(port, (site.path / "ca.pem", site.path / f"{name}.pem")) for name in ("scada", "stranger")
    )
    others.append(connect(port))
    until(lambda: known.points and any("refusing" in entry["text"] for entry in logged(site.log, "message")))
    assert not any(master.points for master in others)


def test_a_limit_and_a_pause_move_a_street_of_agents_while_the_gateway_is_killed(tmp_path, capsys):
    from agent.test_commands import NAMES, Boxes

    with ExitStack() as held:
        boxes, start = Boxes(held, tmp_path, capsys), held.enter_context(real_cluster.started())
        for row in (0, 1):  # nobody vouches for the third roof
            path = boxes.out / "agents" / f"agent-{row}.toml"
            path.write_text(path.read_text().replace("no_export_limit = false", "no_export_limit = true"))
            boxes.restart(row)
        boxes.plant.source_pu = 1.0
        until(lambda: all("cmd_kvar" in state for state in boxes.operate("status", "--all")[1]))
        assert boxes.operate("engage", "--all", "--at-once", "4")[0] == 0
        boxes.plant.source_pu, port = 1.05, free_port()
        text = f'cluster = "out"\nkey = "{personal_key(boxes.out)}"\n[dnp3]\nlisten = "127.0.0.1:{port}"\n'
        (settings := tmp_path / "gateway.toml").write_text(f"{text}controls = true\nconfirm_s = 30\nlimit_for_s = 3000")
        gateway, master = start(log := tmp_path / "log", "gateway", settings), held.enter_context(masters())(port)

        def restarted():
            gateway.kill()
            until(lambda: not master.is_open)
            master.points.clear()
            process = start(log, "gateway", settings)
            until(lambda: master.analog(MEASURED) == (4, ONLINE))
            return process

        def give(*kw):
            return all(abs(der.w / 1000 - each) < 0.05 for der, each in zip(boxes.ders, kw, strict=False))

        until(lambda: master.analog(MEASURED) == (4, ONLINE) and all(der.var < -100 for der in boxes.ders))
        assert master.limit(40) == "DOWNSTREAM_FAIL"
        until(lambda: logged(log, "order"))
        assert logged(log, "order")[0]["cannot_limit"] == [NAMES[2]]
        gateway = restarted()
        until(lambda: give(2, 2, 4) and master.analog(LIMIT)[0] == 6000)
        assert (master.limit(40), master.switch("LATCH_ON")) == ("DOWNSTREAM_FAIL", "SUCCESS")
        gateway = restarted()
        until(lambda: master.points["Binary", 1] == (True, ONLINE) and not boxes.servers[0].get(704, "VarSetEna"))
        assert master.switch("LATCH_ON") == "SUCCESS"
        assert sorted(order["order"] for order in boxes.operate("status", NAMES[0])[1][0]["orders"]) == [
            "limit",
            "pause",
        ]
        assert give(2, 2, 4)
        assert master.switch("LATCH_OFF") == master.limit(100) == "SUCCESS"
        until(lambda: give(4, 4, 4) and boxes.servers[0].get(704, "VarSetEna"))


def test_through_one_box_a_master_limits_pauses_and_resumes_a_road(tmp_path):
    with BoxMesh(tmp_path, boxes=5, loss=0, channel="none") as mesh, real_cluster.started() as start, masters() as dial:
        for path in mesh.theirs.path.glob("agents/*.toml"):
            path.write_text(path.read_text().replace("no_export_limit = false", "no_export_limit = true"))
        mesh.switch_on(*range(5))
        until(lambda: all("version" in state for state in mesh.truth().values()))
        key, port = personal_key(mesh.office), free_port()
        text = f'cluster = "office"\nkey = "{key}"\n[dnp3]\nlisten = "127.0.0.1:{port}"'
        (settings := tmp_path / "gateway.toml").write_text(f"{text}\ncontrols = true\nconfirm_s = 30")
        start(tmp_path / "log", "gateway", settings)
        master = dial(port)
        until(lambda: master.points)

        def all_have(*kinds):
            states = mesh.truth().values()
            return all(sorted(order["order"] for order in state.get("orders", ())) == [*kinds] for state in states)

        assert master.limit(40) == "DOWNSTREAM_FAIL"  # its boxes only watch
        until(lambda: all_have("limit"))
        until(lambda: main(["engage", "--all", "--at-once", "5", "--cluster", str(mesh.office)]) == 0)
        assert master.limit(40) == master.limit(40) == master.switch("LATCH_ON") == "SUCCESS"
        until(lambda: all_have("limit", "pause"))
        assert master.switch("LATCH_OFF") == "SUCCESS"
        until(lambda: all_have("limit"))

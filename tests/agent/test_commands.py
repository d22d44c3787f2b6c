"""A street of agents as an installer and an operator meet it, over IPv6."""

import json
import shutil
import signal
import socket
import subprocess
import sys
import time
from contextlib import ExitStack
from itertools import combinations
from urllib.request import ProxyHandler, build_opener

import numpy as np
import pytest
from rigs.boxes.inverter_bench import Quirks, bench, eventually, street

from fairvolt.agent.settings import read_settings
from fairvolt.cli import main
from fairvolt.commissioning.commission import commission
from fairvolt.host.api_messages import ENGAGE_PATH
from fairvolt.operator.client import Client, insist
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.addresses import address_text, loopback_addresses, url
from fairvolt.wire.folder import ClusterFolder

WORLD = street()
NAMES = WORLD.devices.name.tolist()
HELD_TICKS = 2 * round(10 * WORLD.inverters.poll_s)  # for which one command may show


def loopback():
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        return "127.0.0.1"
    return "::1"


def prepared(tmp_path, edit=lambda text: text):
    ports = [port for _, port in loopback_addresses(8, 0).hosts]
    agents, inverters = ([(loopback(), port) for port in half] for half in (ports[:4], ports[4:]))
    rows = [f"{n};{address_text(a)};{address_text(i)}\n" for n, a, i in zip(NAMES, agents, inverters, strict=True)]
    (tmp_path / "boxes.csv").write_text(edit("Device;Agent;Inverter\n" + "".join(rows[::-1])), encoding="utf-8-sig")
    write_scenario(WORLD, tmp_path / "street")
    words = ["prepare", tmp_path / "street", "--agents", tmp_path / "boxes.csv", "--out", tmp_path / "out"]
    return main([*map(str, words)]), agents, inverters


class Boxes:
    """Four agents' processes on four inverters."""

    def __init__(self, held, tmp_path, capsys):
        _, self.addresses, inverters = prepared(tmp_path)
        self.out, self.processes, self._held, self._capsys = tmp_path / "out", {}, held, capsys
        self.plant = held.enter_context(
            bench(WORLD, range(4), [Quirks(legacy=row == 1) for row in range(4)], inverters)
        )
        self.servers, self.ders = self.plant.servers, [server.der for server in self.plant.servers]
        self.plant.source_pu = 1.055
        for row in range(4):
            self.start(row)

    def operate(self, *words):
        self._capsys.readouterr()
        code = main([*words, "--cluster", str(self.out), "--json"])
        printed = self._capsys.readouterr()
        return code, [json.loads(line) for line in printed.out.splitlines()], printed.err

    def says(self, *words):
        self._capsys.readouterr()
        return main([*words, "--cluster", str(self.out)]), self._capsys.readouterr().out

    def post(self, row, path, request_id):
        client, message = Client(ClusterFolder(self.out)), {"id": request_id, "device": NAMES[row]}
        return insist(lambda: client.call_host(NAMES[row], path, message), time.monotonic() + 90)

    def shows(self, row, **fields):
        eventually(lambda: fields.items() <= self.operate("status", NAMES[row])[1][0].items(), 40)

    def shows_no_problem(self, row):
        """On a calm street, since on a high one it soon says, rightly, that it may not curtail."""
        source_pu, self.plant.source_pu = self.plant.source_pu, 1.0
        self.shows(row, mode="engaged", problem=None)
        self.plant.source_pu = source_pu

    def data(self, row):
        return self.out / "agents" / f"agent-{row}-data"

    def start(self, row, *options):
        command = [sys.executable, "-m", "fairvolt", "agent", self.out / "agents" / f"agent-{row}.toml", *options]
        with (self.out.parent / f"{row}.log").open("ab") as log:
            self.processes[row] = self._held.enter_context(subprocess.Popen(command, stdout=log))
        self._held.callback(self.processes[row].kill)

    def kill(self, row):
        self.processes[row].kill()
        self.processes[row].wait()

    def restart(self, row, disk=None):
        """`disk` is a folder to put in the place of its own."""
        self.kill(row)
        if disk:
            shutil.rmtree(self.data(row))
            shutil.copytree(disk, self.data(row))
        self.start(row)

    def start_twin(self, *options):
        """Of agent 0, on an empty disk at another port. The operator then talks to the twin."""
        first = address_text(self.addresses[0])
        elsewhere = address_text((self.addresses[0][0], loopback_addresses(1, 0).hosts[0][1]))
        settings, addresses = self.out / "agents" / "agent-0.toml", ClusterFolder(self.out).addresses_path
        settings.with_name("agent-twin.toml").write_text(settings.read_text().replace(first, elsewhere))
        addresses.write_text(addresses.read_text().replace(first, elsewhere))
        self.start("twin", *options)
        return lambda: addresses.write_text(addresses.read_text().replace(elsewhere, first))


@pytest.fixture
def boxes(tmp_path, capsys):
    with ExitStack() as held:
        yield Boxes(held, tmp_path, capsys)


def test_agents_watch_are_engaged_and_are_released_through_restarts_and_a_lost_disk(boxes):
    operate, plant, ders = boxes.operate, boxes.plant, boxes.ders
    eventually(lambda: [state.get("cmd_kvar", 0) < 0 for state in operate("status", "--all")[1]] == [True] * 4, 60)
    code, said = boxes.says("set-capacity", NAMES[2], "--scale", "0.9")
    assert (code, "recorded, but not in force" in said) == (4, True)
    assert not any(server.writes for server in plant.servers)
    plant.source_pu = 1.0
    code, answers, _ = operate("engage", "--all", "--at-once", "4")
    assert code == 0, answers
    assert operate("retire", NAMES[2])[0] == 0

    plant.source_pu = 1.055
    boxes.restart(0)
    boxes.shows(0, mode="engaged", state="enrolled")
    eventually(lambda: ders[0].var < -0.7 * ders[0].most_var, 40)
    boxes.shows_no_problem(0)
    eventually(lambda: ders[0].var < -0.7 * ders[0].most_var, 40)
    assert plant.servers[2].get(704, "VarSetEna") == 0
    assert ders[2].w == pytest.approx(4000)
    code, said = boxes.says("set-capacity", NAMES[1], "--kva", "3800")
    assert (code, "not watts" in said) == (1, True)
    assert operate("set-capacity", NAMES[1], "--scale", "0.5")[0] == 0
    assert ders[1].w <= 2500
    page = build_opener(ProxyHandler({})).open(f"{url(boxes.addresses[0])}/metrics").read().decode()
    assert "fairvolt_engaged 1.0\n" in page

    boxes.kill(1)
    shutil.rmtree(boxes.data(1))
    boxes.start(1)
    boxes.shows(1, mode="engaged", scale=0.5)

    boxes.kill(3)
    code, answers, missed = operate("release", "--all", "--timeout", "5")
    assert (code, [answer.get("mode") for answer in answers]) == (3, [*["watching"] * 3, None])
    assert missed == f"1 of 4 not reached, and may still be engaged: {NAMES[3]!r}\n"
    assert plant.servers[1].get(123, "VArPct_RvrtTms") == 0
    plant.source_pu = 1.0
    eventually(lambda: np.allclose([(der.w, der.var) for der in ders], [(4000, 0)] * 3 + [(0, 0)], atol=10))
    writes = plant.servers[0].writes
    boxes.restart(0)
    boxes.shows(0, mode="watching", state="enrolled")
    assert plant.servers[0].writes == writes

    boxes.start_twin()
    assert boxes.processes[0].wait(30) == 3
    assert boxes.processes["twin"].poll() is None


def test_no_old_disk_thawed_box_or_repeated_id_undoes_what_was_acknowledged(boxes, tmp_path):
    server, first = boxes.servers[0], NAMES[0]
    boxes.plant.source_pu = 1.0
    assert boxes.post(0, ENGAGE_PATH, "once")["mode"] == "engaged"
    boxes.plant.source_pu = 1.055
    boxes.kill(0)
    old_disk = shutil.copytree(boxes.data(0), tmp_path / "old disk")
    for _ in range(2):
        boxes.restart(0)
        boxes.shows(0, mode="engaged", state="enrolled")
    assert boxes.operate("set-capacity", first, "--scale", "0.5")[0] == 0
    boxes.restart(0, old_disk)
    (answer,) = boxes.operate("set-capacity", first, "--scale", "0.8")[1]
    assert (answer["new_scale"], answer["in_force"]) == (pytest.approx(0.4), True)
    assert boxes.operate("set-capacity", first, "--scale", "0.5")[0] == 0
    boxes.restart(0)
    boxes.shows(0, scale=pytest.approx(0.2))
    boxes.shows_no_problem(0)

    boxes.processes[0].send_signal(signal.SIGSTOP)
    turn_back = boxes.start_twin()
    assert boxes.operate("set-capacity", first, "--scale", "0.75")[0] == 0
    assert boxes.operate("release", first)[0] == 0
    assert server.get(704, "VarSetRvrtTms") == 0
    writes = server.writes
    boxes.processes[0].send_signal(signal.SIGCONT)
    assert boxes.processes[0].wait(30) == 3
    assert boxes.processes["twin"].poll() is None
    assert server.writes - writes <= 1

    writes = server.writes
    turn_back()
    boxes.restart(0, old_disk)
    boxes.shows(0, mode="watching", scale=pytest.approx(0.15))
    assert boxes.post(0, ENGAGE_PATH, "once")["status"] == "refused"
    assert boxes.processes["twin"].wait(30) == 3
    assert server.writes == writes


def test_a_replaced_box_that_boots_again_does_not_take_the_place_of_a_later_generation(boxes):
    boxes.shows(0, mode="watching", state="enrolled")
    boxes.start_twin("--generation", "1")
    assert boxes.processes[0].wait(30) == 3
    assert boxes.operate("set-capacity", NAMES[0], "--scale", "0.5")[0] == 4  # it only watches
    for row in ("twin", 1, 2, 3):
        boxes.kill(row)
    for row in range(4):
        boxes.start(row)
    assert boxes.processes[0].wait(30) == 3
    boxes.start("twin")
    boxes.shows(0, scale=0.5, epoch=10_002)


def test_with_the_files_that_prepare_writes_no_roof_spills_and_no_cut_lifts_an_export_limit(boxes):
    server, der = boxes.servers[0], boxes.ders[0]
    server.quirks, server.own_limit_w, boxes.plant.source_pu = Quirks(fixed_caps=True), 2000, 1.0
    eventually(lambda: abs(der.w - 2000) < 10)
    answer = boxes.post(0, ENGAGE_PATH, "once")
    assert (answer["mode"], "no_export_limit" in answer["reason"]) == ("engaged", True), answer

    def watts_through_some_polls():
        seen, writes = [], server.writes
        eventually(lambda: seen.append(der.w) or server.writes > writes + 20, 60)
        return min(seen), max(seen)

    def misses_its_spill():
        return "curtails nothing" in (boxes.operate("status", NAMES[0])[1][0].get("problem") or "")

    boxes.plant.source_pu, boxes.plant.pu_per_kvar = 1.058, 0.001
    eventually(misses_its_spill, 60)
    assert watts_through_some_polls() == pytest.approx((2000, 2000), abs=20)
    assert not server.get(704, "WMaxLimPctEna")
    assert boxes.operate("status", "--summary")[1][0]["curtailed_kw"] == 0
    code, said = boxes.says("set-capacity", NAMES[0], "--scale", "0.6")
    assert (code, "no_export_limit" in said) == (1, True), said
    assert watts_through_some_polls() == pytest.approx((2000, 2000), abs=20)
    assert boxes.operate("set-capacity", NAMES[0], "--scale", "0.3")[0] == 0
    assert server.get(704, "WMaxLimPctEna") and max(watts_through_some_polls()) < 0.3 * der.most_w
    assert "deratings withhold up to 2.5 kW" in boxes.says("status", "--summary")[1]


def test_a_generation_that_no_version_has_room_for_is_refused(capsys):
    assert main(["agent", "agent-0.toml", "--generation", "20270108"]) == 2
    assert "at most 200" in capsys.readouterr().err


def test_a_settings_file_is_small_private_and_whole(tmp_path):
    prepared(tmp_path)
    path, fleet = tmp_path / "out" / "agents" / "agent-3.toml", commission(load_scenario(tmp_path / "street"))
    credential_bytes = len(read_settings(path).credential.text())
    assert (path.stat().st_mode & 0o777, path.stat().st_size - credential_bytes < 2000) == (0o600, True)
    assert credential_bytes < 1300
    assert read_settings(path).controller.tobytes() == fleet.settings[3:].tobytes()
    assert read_settings(path).fleet().neighbors.tolist() == [[0, 1, 2]]


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("unit = 1", "unit = 300", "`inverter.unit` must be a whole number from 0 to 255"),
        ("revert_s = 2", "revert_s = 0", "`inverter.revert_s`"),
        ("unit = 1", "unit = 1\nuint = 2", "there is no setting `inverter.uint`"),
        ("kva = 5.6", 'kva = "5.6"', "`controller.kva`"),
        ("format = 1", "format = 2", "has format 2"),
        ("[inverter]", "[inverter", "cannot be read"),
    ],
)
def test_a_bad_settings_file_is_refused_with_the_key_named(tmp_path, capsys, old, new, message):
    prepared(tmp_path)
    path = tmp_path / "out" / "agents" / "agent-0.toml"
    path.write_text(path.read_text().replace(old, new))
    assert main(["agent", str(path)]) == 2
    assert message in capsys.readouterr().err


def test_a_device_without_a_box_is_refused(tmp_path, capsys):
    assert prepared(tmp_path, lambda text: text.rsplit("\n", 2)[0])[0] == 2
    assert f"no row for 1 of the scenario's devices, such as {NAMES[0]!r}" in capsys.readouterr().err
    assert not (tmp_path / "out").exists()


def test_an_agent_loads_no_scenario_simulator_or_radio_model():
    script = "import sys, fairvolt.cli.agent_command, fairvolt.agent.process as p; from fairvolt.control import rules"
    script += "; p.find_rule(rules.DEFAULT_RULE); p.ready_kernels_frugally(); print(*sys.modules)"
    loaded = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout.split()
    assert {"fairvolt.scenario", "fairvolt.grid", "fairvolt.radio.medium"}.isdisjoint(loaded)
    assert {"scipy.linalg", "scipy.sparse", "scipy.special", "pandas", "pyarrow"}.isdisjoint(loaded)


def test_a_pause_takes_curves_off_outlasts_a_lost_disk_and_ends_with_no_probe(boxes):
    operate, ders, zone = boxes.operate, boxes.ders, ("--zone", WORLD.zones[0])
    boxes.plant.source_pu, as_found = 1.0, [server.curves.in_force for server in boxes.servers]
    for row in range(4):  # `engage` waits only 5 s for a box that is starting
        boxes.shows(row, mode="watching")
    code, *said = operate("engage", "--all", "--at-once", "4", "--replace-curve")
    assert code == 0, said
    standby = [server.curves.in_force for server in boxes.servers]
    assert standby[0] != as_found[0]
    boxes.plant.source_pu = 1.055
    eventually(lambda: all(der.var < -100 for der in ders))
    boxes.kill(3)
    code, (answer,), _ = operate("pause", *zone, "--for", "1h", "--via", NAMES[1])
    assert (code, answer["in_force"], answer["wrong_clock"]) == (0, NAMES[:3], [])
    assert NAMES[3] in answer["may_hold_curve"]
    for name, server, found in zip(NAMES, boxes.servers, as_found, strict=True):
        assert name in answer["may_hold_curve"] or server.curves.in_force == found
    boxes.start(3)
    eventually(lambda: [server.curves.in_force for server in boxes.servers] == as_found, 40)
    boxes.kill(0)
    shutil.rmtree(boxes.data(0))
    boxes.start(0)
    states, writes = [{}], boxes.servers[0].setting_writes  # nothing is printed until it listens

    def is_neutral_by_order():
        states.extend(operate("status", NAMES[0])[1])
        return (states[-1].get("why"), states[-1].get("cmd_kvar")) == ("paused", 0)

    eventually(is_neutral_by_order, 60)
    # The installer's curve gives up to 1.3 kvar meanwhile. A start may only ramp down from that, a step each poll.
    commands = {state["tick"]: abs(state["cmd_kvar"]) for state in states if state.get("cmd_kvar") is not None}
    acting = [(tick, kvar) for tick, kvar in commands.items() if kvar]
    assert all(kvar <= 1.3 for _, kvar in acting), states
    for (tick, kvar), (later_tick, later_kvar) in combinations(acting, 2):
        assert later_kvar < kvar or (later_kvar == kvar and later_tick - tick < HELD_TICKS), states
    eventually(lambda: not any(server.commands_vars for server in boxes.servers))
    eventually(lambda: all(der.var == pytest.approx(der.most_var * (1.02 - der.v_pu) / 0.06, abs=30) for der in ders))
    assert boxes.servers[0].setting_writes == writes
    code, *said = operate("resume", answer["orders"][0]["id"], *zone)
    assert code == 0, said
    eventually(lambda: all(server.commands_vars and server.der.var < -100 for server in boxes.servers))
    eventually(lambda: [server.curves.in_force for server in boxes.servers] == standby)
    assert {state["mode"] for state in operate("status", "--all")[1]} == {"engaged"}

"""A street of agents as an installer and an operator meet it, over IPv6."""

import json
import shutil
import socket
import subprocess
import sys
from contextlib import ExitStack
from urllib.request import ProxyHandler, build_opener

import numpy as np
import pytest
from inverter_bench import Quirks, bench, eventually, street

from fairvolt.agent.settings import read_settings
from fairvolt.cli import main
from fairvolt.commissioning.commission import commission
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.addresses import address_text, loopback_addresses, url

WORLD = street()
NAMES = WORLD.devices.name.tolist()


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


def test_agents_watch_are_engaged_and_are_released_through_restarts_and_a_lost_disk(tmp_path, capsys):
    _, agents, inverters = prepared(tmp_path)
    out, processes = tmp_path / "out", {}

    def operate(*words):
        capsys.readouterr()
        code = main([*words, "--cluster", str(out), "--json"])
        printed = capsys.readouterr()
        return code, [json.loads(line) for line in printed.out.splitlines()], printed.err

    def shows(row, **fields):
        eventually(lambda: fields.items() <= operate("status", NAMES[row])[1][0].items(), 40)

    def start(row):
        command = [sys.executable, "-m", "fairvolt", "agent", out / "agents" / f"agent-{row}.toml"]
        processes[row] = held.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL))
        held.callback(processes[row].kill)

    def kill(row):
        processes[row].kill()
        processes[row].wait()

    with ExitStack() as held:
        plant = held.enter_context(bench(WORLD, range(4), [Quirks(legacy=row == 1) for row in range(4)], inverters))
        ders = [server.der for server in plant.servers]
        plant.source_pu = 1.055
        for row in range(4):
            start(row)
        eventually(lambda: all(state.get("cmd_kvar", 0) < 0 for state in operate("status", "--all")[1]), 60)
        assert not any(server.writes for server in plant.servers)
        plant.source_pu = 1.0
        assert operate("retire", NAMES[2])[0] == 0
        code, answers, _ = operate("engage", "--all", "--at-once", "4")
        assert code == 0, answers

        plant.source_pu = 1.055
        kill(0)
        start(0)
        shows(0, mode="engaged", state="enrolled", problem=None)
        eventually(lambda: ders[0].var < -0.7 * ders[0].most_var, 40)
        assert plant.servers[2].get(704, "VarSetEna") == 0
        assert ders[2].w == pytest.approx(4000)
        assert operate("set-capacity", NAMES[1], "--scale", "0.5")[0] == 0
        assert ders[1].w <= 2500
        page = build_opener(ProxyHandler({})).open(f"{url(agents[0])}/metrics").read().decode()
        assert "fairvolt_engaged 1\n" in page

        kill(1)
        shutil.rmtree(out / "agents" / "agent-1-data")
        start(1)
        shows(1, mode="watching", scale=0.5)

        kill(3)
        code, answers, missed = operate("release", "--all", "--timeout", "5")
        assert (code, [answer.get("mode") for answer in answers]) == (3, [*["watching"] * 3, None])
        assert missed == f"1 of 4 not reached, and may still be engaged: {NAMES[3]!r}\n"
        plant.source_pu = 1.0
        eventually(lambda: np.allclose([(der.w, der.var) for der in ders], [(4000, 0)] * 3 + [(0, 0)], atol=10))
        writes = plant.servers[0].writes
        kill(0)
        start(0)
        shows(0, mode="watching", state="enrolled")
        assert plant.servers[0].writes == writes

        first, path, elsewhere = processes[0], out / "agents" / "agent-0.toml", loopback_addresses(1, 0).hosts[0][1]
        twin = path.read_text().replace(address_text(agents[0]), address_text((agents[0][0], elsewhere)))
        (out / "agents" / "agent-twin.toml").write_text(twin)
        start("twin")
        assert first.wait(30) == 3
        assert processes["twin"].poll() is None


def test_a_settings_file_is_small_private_and_whole(tmp_path):
    prepared(tmp_path)
    path, fleet = tmp_path / "out" / "agents" / "agent-3.toml", commission(load_scenario(tmp_path / "street"))
    assert (path.stat().st_mode & 0o777, path.stat().st_size < 2000) == (0o600, True)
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
    script += "; p.find_rule(rules.DEFAULT_RULE); print(*sys.modules)"
    loaded = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout.split()
    heavy = {"fairvolt.scenario", "fairvolt.grid", "fairvolt.radio.medium", "scipy", "pandas", "numba", "pyarrow"}
    assert not heavy & set(loaded)

"""Real agents through a rotation and a revocation that some of them sleep through."""

import json
import shutil
from dataclasses import replace

import pytest
from rigs.boxes.inverter_bench import Quirks, bench, street
from rigs.processes.credentials import plain_call
from rigs.processes.real_cluster import logged, started, until

from fairvolt.agent.settings import read_settings
from fairvolt.cli import main
from fairvolt.keys.store import KeyStore
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.addresses import address_text, loopback_addresses

WORLD = street()
NAMES = WORLD.devices.name.tolist()


@pytest.mark.parametrize("broadcasts", [False, True])
def test_a_box_that_was_down_learns_who_is_revoked_and_the_replacement_has_the_cut(broadcasts, tmp_path, capsys):
    *ports, group = loopback_addresses(9, 0).hosts
    rows = [f"{NAMES[n]},{address_text(ports[n])},{address_text(ports[4 + n])}\n" for n in range(4)]
    (tmp_path / "boxes.csv").write_text("device,agent,inverter\n" + "".join(rows))
    write_scenario(WORLD, tmp_path / "street")
    out, boxes = tmp_path / "out", {}
    preparing = ["prepare", tmp_path / "street", "--agents", tmp_path / "boxes.csv", "--out", out]
    preparing += ["--broadcast", f"239.255.74.1:{group[1]}"] * broadcasts
    assert main([*map(str, preparing)]) == 0

    def says(*words):
        capsys.readouterr()
        return main([*map(str, words), "--cluster", str(out)]), capsys.readouterr().out

    def scale(row):
        return json.loads(says("status", NAMES[row], "--json")[1]).get("scale")

    def install(row, *options):
        shutil.copy(out / "agents" / f"agent-{row}.toml", tmp_path)
        switch_on(row, *options)

    def switch_on(row, *options):
        boxes[row] = start(tmp_path / f"{row}.log", "agent", tmp_path / f"agent-{row}.toml", *options)

    def switch_off(row):
        boxes[row].kill()
        boxes[row].wait()

    with bench(WORLD, range(4), [Quirks()] * 4, ports[4:]), started() as start:
        for row in range(4):
            install(row)
        until(lambda: all(map(scale, range(4))))
        first_token = (out / "token").read_text().strip()
        assert first_token.partition(".")[2] not in (tmp_path / "agent-0.toml").read_text()
        assert (
            plain_call(ports[1], read_settings(tmp_path / "agent-0.toml").credential.api.text(), "/", None, 30)[0]
            == 403
        )
        assert says("rotate-keys")[0] == 0
        assert read_settings(tmp_path / "agent-0.toml").credential.serial > 1
        assert says("set-capacity", NAMES[3], "--scale", 0.5, "--timeout", 90)[0] == 4  # it only watches

        second_token = (out / "token").read_text().strip()
        switch_off(0)
        assert says("rotate-keys")[0] == 3
        assert says("revoke", NAMES[3], "--timeout", 0)[0] == 3  # only two disks
        assert main([*map(str, preparing)]) == 0 and f"({NAMES[3]}): revoked" in says("keys")[1]
        assert not any(out.glob("earlier-*"))
        switch_on(0)
        until(lambda: plain_call(ports[0], second_token, "/", None, 30)[0] == 401)
        until(lambda: says("keys")[0] == 0)
        assert logged(tmp_path / "0.log", "keys")

        switch_off(3)
        shutil.rmtree(tmp_path / "agent-3-data")
        assert says("reissue", NAMES[3])[0] == 0
        install(3, "--generation", 1)
        until(lambda: scale(3) == 0.5 and scale(0) == 1)

        devices = replace(WORLD.devices, takes_part=WORLD.devices.name != NAMES[3])
        write_scenario(replace(WORLD, devices=devices, links=WORLD.links[WORLD.links.max(1) < 3]), tmp_path / "street")
        (tmp_path / "boxes.csv").write_text("device,agent,inverter\n" + "".join(rows[:3]))
        assert main([*map(str, preparing)]) == 0
        assert says("revoke", NAMES[3])[0] == 0  # although it has left the table
        keys = KeyStore(out)
        left_out = read_settings(tmp_path / "agent-3.toml").credential.link.badge
        assert keys.revocations(keys.authority_key()).voids(left_out)

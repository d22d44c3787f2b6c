"""All that 0.4.0 wrote opens whole, and gives the answers that it gave then. `write.py` says what each sample holds."""

import json
import re
import tarfile
from pathlib import Path

import pandas as pd
import pytest
from rigs.processes.changing_fleet import Hosts, Operated
from rigs.processes.real_cluster import FAIRVOLT, fairvolt, logged, until
from rigs.released import audited_again

from fairvolt.audit.check import check
from fairvolt.cli import main
from fairvolt.operator.client import Client
from fairvolt.operator.order_list import list_orders
from fairvolt.scenario.load import load_scenario
from fairvolt.wire.addresses import address_text, loopback_addresses
from fairvolt.wire.folder import ClusterFolder

SAMPLES = Path(__file__).with_name("written_by_fdd8c023")
OF_A_DEVICE = "device", "id", "host", "home_zone", "state", "scale", "kva", "kw", "moved_switches", "mode"
PASSING = "left_s", "in_s", "obeyed_by", "author_revoked"


def unpacked(name, path):
    with tarfile.open(SAMPLES / f"{name}.tar.xz") as sample:
        sample.extractall(path, filter="data")
    return json.loads((path / "then.json").read_text())


def lasting(devices, orders):
    def of(state):
        return [*map(state.get, OF_A_DEVICE), sorted(order["id"] for order in state.get("orders", ()))]

    listed = {order["name"]: {key: order[key] for key in order.keys() - PASSING} for order in orders}
    return {state["device"]: of(state) for state in devices}, listed


def assert_as_then(fleet, then):
    """Every process is killed once as soon as it has opened its data."""
    for name in fleet.names:
        until(lambda name=name: logged(fleet.log(name), "ready"))
        fleet.kill(name)
    until(lambda: all(len(logged(fleet.log(name), "ready")) > 1 for name in fleet.names))
    folder, now = ClusterFolder(fleet.cluster), []

    def is_as_then():
        now[:] = lasting(fleet.statuses().values(), list_orders(Client(folder), folder.zones(), 0).orders)
        return (*now,) == lasting(then["devices"], then["orders"])

    until(is_as_then)
    for holder, code in (("bob", 1), ("ann", 0)):
        (zone,) = {order["zone"] for order in then["orders"] if order["name"] == "narrow"}
        words = "resume", "narrow" if "pilot" in then else "today", "--zone", zone, "--timeout", 100
        done = fairvolt(*words, "--cluster", folder.path, "--key", folder.path / "tokens" / holder)
        assert done.returncode == code and ("revoked" in done.stdout) == bool(code), done.stdout + done.stderr
    fleet.assert_sound()


def upgraded_hosts(path):
    folder = ClusterFolder(path / "cluster")
    plan = folder.plan()
    folder.addresses_path.write_text(loopback_addresses(plan["hosts"], plan["grids"]).text())
    assert main(["upgrade", str(folder.path)]) == 0
    return Hosts(path)


def test_two_cells(tmp_path):
    then = unpacked("cells", tmp_path)
    folder = ClusterFolder(tmp_path / "cluster")
    assert (folder.plan()["format"], len(folder.cells())) == (4, 2)
    with upgraded_hosts(tmp_path) as fleet:
        assert_as_then(fleet, then)
        fleet.scales = {state["device"]: state["scale"] for state in then["devices"]}
        fleet.ask("set-capacity", "late", "--scale", 0.5, "--id", "halve", "--timeout", 100)  # a repeat
        fleet.assert_nothing_lost()


def test_a_cluster_with_no_end_and_its_rolling_record(tmp_path):
    then = unpacked("endless", tmp_path)
    verdict, accounts = json.loads((tmp_path / "record/summary.json").read_text()), tmp_path / "record/accounts.csv"
    booked, again = pd.read_csv(accounts), check(tmp_path / "record", 1)
    for figure in ("audited_s", "kvarh", "out_of_band_bus_s"):
        assert again[figure] == pytest.approx(verdict[figure])
    pd.testing.assert_frame_equal(pd.read_csv(accounts)[booked.columns], booked)
    with upgraded_hosts(tmp_path) as fleet:
        assert_as_then(fleet, then)
        (timed,) = (order for order in fleet.statuses()["d0"]["orders"] if order["name"] == "timed")
        assert 85_000 < timed["left_s"] < 86_400
        fleet.stop_together(*fleet.names)
    assert check(tmp_path / "record", 1)["audited_s"] > verdict["audited_s"] and len(fleet.records) == 1


def test_a_pilot_with_engaged_boxes(tmp_path):
    from rigs.boxes.inverter_bench import Quirks, bench
    from rigs.processes.box_mesh import road

    then, folder = unpacked("pilot", tmp_path), tmp_path / "boxes"
    files = sorted((folder / "agents").glob("*.toml"))
    former = {each for path in files for each in re.findall(r"127\.0\.0\.1:\d+", path.read_text())}
    free = dict(zip(former, loopback_addresses(len(former), 0).hosts, strict=True))
    inverters = [free[re.search(r'^address = "(.*)"', path.read_text(), re.MULTILINE)[1]] for path in files]
    for path in (*files, folder / "addresses.txt"):
        path.write_text(re.sub(r"127\.0\.0\.1:\d+", lambda found: address_text(free[found[0]]), path.read_text()))
    with bench(road(4, 0), range(4), [Quirks()] * 4, inverters) as running, Operated(tmp_path) as fleet:
        installers = [server.settings() for server in running.servers]
        for server, left in zip(running.servers, then["left"], strict=True):
            server.map.words[:] = left
        assert [server.settings() for server in running.servers] != installers
        fleet.cluster = folder
        for path in files:
            fleet.start(path.stem, [*FAIRVOLT, "agent", path])
        assert_as_then(fleet, then | {"pilot": True})
        fleet.ask("set-capacity", then["devices"][0]["device"], "--scale", 2, "--timeout", 100)
        fleet.ask("release", "--all", "--timeout", 100)
        assert [server.settings() for server in running.servers] == installers


@pytest.mark.parametrize("kind", ["full", "light"])
def test_an_import_and_the_records_of_its_simulation(tmp_path, kind):
    unpacked("records", tmp_path)
    run, imported = audited_again(tmp_path / kind), load_scenario(tmp_path / "imported")
    assert run.scenario.devices.name.tolist() == imported.devices.name.tolist()
    assert run.scenario.circuit.keys() == imported.circuit.keys()
    assert len(pd.read_parquet(tmp_path / kind / "devices.parquet")) == len(imported.devices) * (
        80 if kind == "full" else 8
    )

"""Two cells on real processes, each of which goes on while the other is dark."""

import json
import math
import signal
import time

import pytest
from rigs.processes.changing_fleet import Hosts, cloudy_town, cut_all
from rigs.processes.real_cluster import fairvolt, held_up, logged, settled, until

from fairvolt.host.api_messages import REQUESTS_PATH
from fairvolt.operator.client import Client
from fairvolt.scenario.regions import split
from fairvolt.wire.folder import ClusterFolder

TOWN = cloudy_town(36, feeders=12, duration_s=math.inf)
REGIONS = split(TOWN)
ROOF = "--kind", "solar", "--kva", 5, "--kw", 5, "--ramp-kw-s", 5
PATIENTLY = "--timeout", 100


@pytest.fixture
def fleet(tmp_path):
    with Hosts(tmp_path, TOWN, hosts=11, grids=2) as fleet:
        fleet.folder = ClusterFolder(fleet.cluster)
        assert len(fleet.folder.cells()) == 2
        fleet.await_controllers()
        yield fleet
        fleet.assert_sound()


def darken(fleet, cell):
    for name in (f"grid-{cell}", *(f"host-{host}" for host in fleet.folder.cells()[cell].hosts)):
        fleet.stop(name, kills=True)


def install(fleet, name, cell):
    """Returns the name that it got."""
    bus = REGIONS[cell].buses.name[REGIONS[cell].devices.bus[0]]
    return json.loads(fleet.ask("enroll", name, "--bus", bus, *ROOF, "--json", *PATIENTLY))["device"]


def halving(fleet, name):
    return "set-capacity", name, "--scale", 0.5, "--cluster", fleet.cluster, "--timeout", 1


def test_a_cell_that_is_left_alone_starts_again_and_takes_changes_installations_and_orders(fleet):
    darken(fleet, 0)
    fleet.stop("grid-1", kills=True)
    fleet.run("grid-1")
    own, zone = REGIONS[1].devices.name.tolist(), TOWN.zones[-1]
    fleet.ask("set-capacity", *own, "--scale", 0.8, *PATIENTLY)
    assert install(fleet, "barn", 1) == "barn@cell1"
    fleet.ask("set-capacity", "barn@cell1", "--scale", 0.5, *PATIENTLY)
    assert "acknowledged" in fleet.ask("pause", "--zone", zone, *PATIENTLY)
    fleet.ask("token", "ann")
    held_up("revoke", "ann", "--cluster", fleet.cluster, "--timeout", 1, by="too few machines of cell 0")

    fleet.start_missing()
    fleet.scales = dict.fromkeys(own, 0.8) | {"barn@cell1": 0.25}
    fleet.await_controllers()
    assert "Its name is 'barn@cell1'" in fleet.ask("set-capacity", "barn", "--scale", 0.5, *PATIENTLY)
    assert install(fleet, "barn", 1) == "barn@cell1"  # a repeat
    assert len(fleet.assert_nothing_lost()) == len(TOWN.devices) + 1
    ann = Client(fleet.folder, fleet.cluster / "tokens/ann")
    until(lambda: all("revoked" in ann.status(name).get("reason", "") for name in REGIONS[0].devices.name.tolist()))
    assert fleet.ask("revoke", "ann", *PATIENTLY).startswith("acknowledged")


def test_a_name_that_both_cells_were_asked_for_changes_no_device_by_mistake(fleet):
    first = install(fleet, "barn", 0)
    darken(fleet, 0)
    assert install(fleet, "barn", 1) == "barn@cell1"
    held_up(*halving(fleet, "barn"), by="barn@cell1")
    fleet.start_missing()
    darken(fleet, 1)
    held_up(*halving(fleet, "barn"), by="barn@cell0")

    fleet.start_missing()
    until(lambda: {first, "barn@cell1"} <= fleet.await_controllers().keys())
    assert (unclear := settled(*halving(fleet, "barn"))).returncode == 1
    assert "'barn@cell0' or 'barn@cell1'" in unclear.stdout
    request = {"id": "direct", "device": "barn", "kind": "capacity", "scale": 0.5}
    assert Client(fleet.folder).tell(fleet.folder.cells()[1].hosts[0], REQUESTS_PATH, request)["status"] == "refused"
    fleet.ask("set-capacity", "barn@cell0", "--scale", 0.9, *PATIENTLY)
    fleet.ask("set-capacity", "barn@cell1", "--scale", 0.7, *PATIENTLY)
    fleet.scales = {first: 0.9, "barn@cell1": 0.7}
    fleet.assert_nothing_lost()

    fleet.prepare_again(TOWN)
    assert {first, "barn@cell1"} <= fleet.folder.placement().keys()
    assert settled(*halving(fleet, "barn")).returncode == 1
    assert "several cells" in fairvolt("opt-out", "barn", "--cluster", fleet.cluster).stderr
    assert json.loads(fleet.ask("opt-out", "barn@cell0", "--json", *PATIENTLY))["no_answer"] == []
    assert {name for name, state in fleet.await_controllers().items() if state.get("orders")} == {first}


def begun_again(fleet, cell):
    """How often each of its hosts has left a placement."""
    return {len(logged(fleet.log(f"host-{host}"), "placement_changed")) for host in fleet.folder.cells()[cell].hosts}


def test_each_cell_hands_over_alone_while_the_other_runs_on_or_is_dark(fleet):
    cut_all(fleet, 0.8)
    before, drained = fleet.folder.placement(), fleet.folder.cells()[1].hosts[0]
    fleet.prepare_again(TOWN, "--hosts", 11, "--drain", drained)
    fleet.start_missing()
    lacking = fleet.folder.cells()[1].hosts[1]
    hidden = (share := fleet.folder.following().share_path(lacking)).rename(fleet.path / "not-copied")
    words = "handover", "--restart", "--cluster", fleet.cluster, "--timeout", 3
    held_up(*words, by=f"host {lacking}: its folder lacks part")
    assert install(fleet, "barn", 0) == "barn"  # which waits for no handover of another cell
    hidden.rename(share)
    fleet.ask("handover", "--restart", *PATIENTLY)
    assert {*fleet.exits} <= {(f"host-{drained}", 0)}
    hosts = {name: state["host"] for name, state in fleet.assert_nothing_lost().items()}
    assert all(hosts[name] == (11 if host == drained else host) for name, host in before.items())
    assert (begun_again(fleet, 0), begun_again(fleet, 1)) == ({0}, {1})
    assert [record.name for record in fleet.records] == ["edition-0.0", "edition-1.0", "record"]
    until(lambda: f"host-{drained}" not in fleet.names)

    drained, own = fleet.folder.cells()[0].hosts[1], [*REGIONS[0].devices.name.tolist(), "barn"]
    fleet.prepare_again(TOWN, "--drain", drained)
    fleet.stop_together(*fleet.names)
    for name in ("grid-0", *(f"host-{host}" for host in fleet.folder.cells()[0].hosts)):
        fleet.run(name)
    held_up("handover", "--cluster", fleet.cluster, "--timeout", 1, by="grid process 1")
    fleet.ask("set-capacity", *own, "--scale", 0.5, *PATIENTLY)
    fleet.scales |= dict.fromkeys(own, 0.4) | {"barn": 0.5}
    fleet.start_missing()
    assert f"Host {drained}," in fleet.ask("handover", *PATIENTLY)
    later = {name: state["host"] for name, state in fleet.assert_nothing_lost().items()}
    assert all((later[name] != host) == (host == drained) for name, host in hosts.items())
    assert begun_again(fleet, 0) == {1}


def test_other_cells_stay_on_their_edition_and_go_on_installing_while_hosts_change(tmp_path):
    def starts(cell):
        names = f"grid-{cell}", *(f"host-{host}" for host in cells[cell].hosts)
        return [len(logged(fleet.log(name), "stopped")) for name in names]

    (fleet := Hosts(tmp_path, TOWN, hosts=11, grids=2)).shares_a_record = False
    with fleet:
        cells, bus = ClusterFolder(fleet.cluster).cells(), REGIONS[0].buses.name[REGIONS[0].devices.bus[0]]
        cut_all(fleet, 0.8)
        for name, cell in (("shed", 0), ("barn", 1), ("mill", 1), ("byre", 1)):
            install(fleet, name, cell)
        until(lambda: "written_by_grids" in (fleet.path / "grid-0/run.json").read_text())
        fleet.prepare_again(TOWN, "--hosts", 11, "--drain", cells[1].hosts[0])
        fleet.install("before", bus)  # whose id must be above the other cell's three
        fleet.start_missing()
        assert "that it concerns" in fleet.ask("handover", "--restart", *PATIENTLY)
        fleet.install("after", bus)
        assert fairvolt("enroll", "barn", "--bus", bus, *ROOF, "--cluster", fleet.cluster, *PATIENTLY).returncode == 1
        assert not any(starts(0)) and all(starts(1))

        fleet.restart("grid-0", f"host-{cells[0].hosts[0]}")  # so onto the new edition
        fleet.install("later", bus)
        assert len(fleet.assert_nothing_lost()) == len(TOWN.devices) + 7


def test_a_pause_keeps_its_length_in_a_cell_that_has_run_apart_and_then_boots_as_a_whole(fleet):
    def tick_of(cell):
        return max((line["tick"] for line in logged(fleet.log(f"grid-{cell}"), "progress")), default=0)

    darken(fleet, 1)
    until(lambda: tick_of(0) > tick_of(1) + 120)
    fleet.kill("grid-0", signal.SIGSTOP)
    fleet.start_missing()
    began_s, name = time.monotonic(), REGIONS[1].devices.name[0]
    fleet.ask("pause", "--zone", TOWN.zones[REGIONS[1].devices.zone[0]], "--for", "1h", *PATIENTLY)
    darken(fleet, 1)
    fleet.kill("grid-0", signal.SIGCONT)
    ahead = tick_of(0)
    until(lambda: tick_of(0) > ahead + 20)
    fleet.start_missing()
    until(lambda: tick_of(1) > ahead + 20 and tick_of(1) >= tick_of(0) - 20)
    state = until(lambda: (own := fleet.statuses().get(name, {})).get("tick", 0) > ahead and own.get("orders") and own)
    assert state["orders"][0]["left_s"] > 3600 - (time.monotonic() - began_s) - 2

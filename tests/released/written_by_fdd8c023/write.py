"""Writes the samples in this folder: `write.py NAME...`, with `src` and `tests` of commit fdd8c023 on the path.

Each has a `then.json` with that release's own answers. Their keys guard nothing else.
"""

import json
import math
import sys
import tarfile
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from rigs.grids.switched_grids import transfer, two_feeders
from rigs.processes.box_mesh import BoxMesh
from rigs.processes.changing_fleet import Hosts, cloudy_town, cut_all, succeeds
from rigs.processes.real_cluster import logged, until

from fairvolt.version import VERSION

PATIENT = "--timeout", 120


def answers(ask):
    def lines(*words):
        return [json.loads(line) for line in ask(*words, "--json", *PATIENT).splitlines()]

    return {"devices": lines("status", "--all"), "orders": lines("orders", "--history")}


def give_orders(ask, folder, first, last, member):
    """Of every kind, by the operator's key and a personal one, which is then revoked."""
    for name in ("ann", "bob"):
        ask("token", name, "--may", "pause,limit,resume")
    ann, bob = (("--key", folder / "tokens" / name) for name in ("ann", "bob"))
    ask("pause", "--zone", last, "--id", "over", *bob)
    ask("resume", "over", "--zone", last, *bob)
    ask("band", "0.96", "1.04", "--zone", last, "--id", "narrow")
    ask("reserve", "0.8", "--zone", last, "--id", "storm")
    ask("opt-out", member, "--id", "home")
    ask("limit", "0.7", "--zone", last, "--id", "standing", "--standing")
    ask("limit", "0.4", "--zone", last, "--id", "today", "--reason", "spring", *ann)
    ask("pause", "--zone", first, "--id", "crew", "--reason", "pole 7", *ann)
    ask("revoke", "bob")


def cells(work):
    """Ten hosts in two cells and their second edition, after a rotation of keys."""
    town = cloudy_town(36, feeders=12, duration_s=100_000)
    with Hosts(work, town, hosts=10, grids=2) as fleet:
        fleet.await_controllers()
        fleet.install("early", town.buses.name[town.devices.bus[0]])
        fleet.prepare_again(town)
        fleet.restart(*fleet.names)
        fleet.ask("handover")
        fleet.ask("rotate-keys")
        fleet.install("late", town.buses.name[town.devices.bus[-1]])
        cut_all(fleet, 0.8)
        fleet.ask("retire", town.devices.name[1])
        give_orders(fleet.ask, fleet.cluster, town.zones[0], town.zones[-1], town.devices.name[-1])
        then = answers(fleet.ask)
        fleet.stop_together(*fleet.names)
    return then, ["cluster"]


def endless(work):
    """Three hosts with a transfer, timed orders and a rolling record."""
    tables = replace(two_feeders(*transfer(1, reported_after_s=math.inf)), duration_s=math.inf)
    with Hosts(work, tables, hosts=3) as fleet:
        fleet.await_controllers()
        fleet.ask("switch", "S1", "open")
        fleet.ask("switch", "tie", "close")
        fleet.ask("set-capacity", "d1", "--scale", 0.5)
        give_orders(fleet.ask, fleet.cluster, *tables.zones, "d5")
        fleet.ask("pause", "--zone", tables.zones[0], "--id", "timed", "--for", "1d")
        fleet.ask("limit", "0.2", "--zone", tables.zones[1], "--id", "ahead", "--in", "1h", "--for", "1h")
        then = answers(fleet.ask)
        time.sleep(30)
        fleet.stop_together(*fleet.names)
    succeeds("check", fleet.record, "--jobs", 1)
    return then, ["cluster", "record"]


def pilot(work):
    """Four boxes that were installed one after another. The first two are engaged, and the first is halved."""
    with BoxMesh(work, boxes=4, channel="none", loss=0, reachable=range(4)) as mesh:

        def ask(*words):
            return succeeds(*words, "--cluster", mesh.theirs.path)

        names, zone = mesh.names, mesh.world.zones[0]
        for rows in ((0, 1), (2, 3)):
            mesh.switch_on(*rows)
            ask("install", *(names[row] for row in rows), *PATIENT)
        until(lambda: logged(mesh.log(1), "new_witnesses")[-1]["witnesses"] == [0, 2, 3])
        until(lambda: logged(mesh.log(0), "new_witnesses")[-1]["witnesses"] == [1, 2])
        ask("engage", *names[:2], "--timeout", 300)
        ask("set-capacity", names[0], "--scale", 0.5, "--id", "halve", *PATIENT)
        ask("retire", names[2], *PATIENT)
        for name in ("ann", "bob"):
            ask("token", name, "--may", "band,resume")
        ask("band", "0.96", "1.04", "--zone", zone, "--id", "narrow", "--key", mesh.theirs.path / "tokens/ann")
        ask("pause", "--zone", zone, "--id", "over")
        ask("resume", "over", "--zone", zone)
        ask("opt-out", names[3], "--id", "home")
        ask("revoke", "bob")
        time.sleep(10)
        then = answers(ask)
        mesh.switch_off(*range(4))
        then["left"] = [server.map.words for server in mesh.bench.servers]
    return then, ["boxes"]


def records(work):
    """An imported feeder, and a full and a light record of a simulation."""
    feeder = Path(__file__).parents[2] / "scenario/written_by_870f34c/feeder.dss"
    succeeds("import", feeder, "--solar", 4, "--batteries", 2, "--out", work / "imported")
    (work / "tables").mkdir()
    (work / "tables/scenario.toml").write_text('tables = "../imported"\nduration_s = 8\n')
    for kind in ("full", "light"):
        succeeds("simulate", work / "tables", "--out", work / kind, "--record", kind, "--jobs", 1)
    return {}, ["imported", "full", "light"]


def without_reports(member):
    return None if member.name.endswith(".html") else member.replace(uid=0, gid=0, uname="", gname="", deep=False)


if __name__ == "__main__":
    assert VERSION == "0.4.0"
    for write in (cells, endless, pilot, records):
        if write.__name__ in sys.argv:
            with tempfile.TemporaryDirectory() as folder:
                then, parts = write(work := Path(folder))
                (work / "then.json").write_text(json.dumps(then))
                with tarfile.open(Path(__file__).with_name(f"{write.__name__}.tar.xz"), "w:xz") as sample:
                    for part in (*parts, "then.json"):
                        sample.add(work / part, part, filter=without_reports)

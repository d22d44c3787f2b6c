"""Changes a running fleet of real processes in every way, under clouds and a stream of changes.

It pauses a zone while part of it is down, adds a host, drains another, changes the wires, restarts everything in turn
and rotates the keys. With --homes, agents get a new home and a revoked box in place of hosts.
It exits with 1 if anything acknowledged is lost, if a spell or a gap in control passes 10 s, or if the hosts'
audit finds a promise broken or unproven. The time for which the simulated grid stands still counts as out of band.
--kills kills that simulator too, again and again, which no wires suffer: it may then leave promises unproven, and
spells are judged in its own time, in which every tick that its record lacks is still out of band.
"""

import argparse
import math
import sys
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from drill_kills import Killer
from drill_spells import spell_bounds_s
from rigs.processes.changing_fleet import LONGEST_S, Hosts, cloudy_town, longest_of, rewired
from rigs.processes.real_cluster import FAIRVOLT, logged, until

BEGAN_S = time.monotonic()


def say(fleet, step):
    gap_s = max(fleet.gaps_s.values(), default=0)
    print(
        f"{time.monotonic() - BEGAN_S:5.0f} s: {step}; {fleet.acknowledged} changes; longest gap {gap_s:.1f} s",
        flush=True,
    )


def begin_kills(fleet, args):
    if args.kills:
        fleet.succeeds = Killer(fleet, args.kills, args.seed)


def hand_over(fleet):
    fleet.start_missing()
    fleet.restart_in_turn()
    said = fleet.ask("handover")
    fleet.await_controllers()
    return said


def drill_hosts(args):
    town = cloudy_town(args.devices, feeders=3 * args.grids**2, duration_s=math.inf)
    names, program = town.devices.name.tolist(), [args.earlier, "-m", "fairvolt"] if args.earlier else FAIRVOLT
    zone, in_zone = town.zones[0], set(town.devices.name[town.devices.zone == 0])
    with Hosts(args.out, town, args.hosts, args.grids, args.seed, program) as fleet:
        fleet.await_controllers()
        fleet.begin_changes(fleet.dice.sample(names, min(len(names), 60)))
        begin_kills(fleet, args)
        fleet.install("installed-1", town.buses.name[town.devices.bus[-1]])
        fleet.program = FAIRVOLT
        fleet.restart_in_turn()
        say(fleet, "installed a home, and restarted everything in turn" + " on this build" * bool(args.earlier))

        states = fleet.await_controllers()
        down = states[min(in_zone)]["host"]
        paused_s, via = states[names[0]]["tick"] / 10, next(name for name in in_zone if states[name]["host"] != down)
        fleet.pause_without(f"host-{down}", zone, via)
        say(fleet, f"paused {zone} with host {down} down")
        until(lambda: fleet.paused() == in_zone)

        fleet.prepare_again(town, "--hosts", args.hosts + 1)
        hand_over(fleet)
        say(fleet, "added a host")
        fleet.install("installed-2", town.buses.name[town.devices.bus[-2]])
        fleet.ask("rotate-keys")
        say(fleet, "rotated the keys")
        fleet.prepare_again(town, "--drain", 1)
        assert "Host 1," in hand_over(fleet)
        until(lambda: logged(fleet.log("host-1"), "drained") and "host-1" not in fleet.names)
        say(fleet, "drained host 1")
        assert fleet.paused() == in_zone
        fleet.ask("resume", "crew", "--zone", zone)
        resumed_s = fleet.await_controllers()[names[0]]["tick"] / 10

        fleet.unwatched.add("new-home")
        fleet.prepare_again(rewired(town))
        hand_over(fleet)
        fleet.unwatched.clear()
        fleet.ask("set-capacity", "new-home", "--scale", 0.5, "--id", "halve")
        fleet.scales["new-home"] = 0.5
        fleet.ask("rotate-keys")
        say(fleet, "changed the wires, and rotated the keys without the drained host")
        time.sleep(10)
        fleet.assert_nothing_lost()
        assert not fleet.paused()
        fleet.stop_together(*(name for name in fleet.names if "grid" in name))
    spell_s, wall_s = spell_bounds_s(fleet, zone, paused_s, resumed_s)
    print(f"longest spell: {spell_s:.1f} s of the grid's time; {wall_s:.1f} s with its standstills as out of band")
    summaries = list(fleet.summaries())
    states = Counter(promise["state"] for summary in summaries for promise in summary["promises"].values())
    print(f"promises of {len(summaries)} records: {dict(states)}")
    fails_audit = "broken" in states or ("unproven" in states and not args.kills)
    return concluded(fleet, spell_s if args.kills else max(spell_s, wall_s)) or fails_audit


def drill_agents(args):
    from live_street import EngagedBoxes, LivePlant, cloudy_street

    town = cloudy_street(args.homes)
    fleet = EngagedBoxes(args.out, town, args.seed)
    with LivePlant(town, fleet.inverters) as plant, fleet:
        rows, names, zone = list(range(fleet.boxes)), fleet.homes.tolist(), town.zones[0]
        for row in rows:
            fleet.run(row)
        fleet.engage_new(*names[:-1])
        fleet.await_controllers()
        fleet.begin_changes(names[:-1])
        say(fleet, "engaged every box")
        begin_kills(fleet, args)

        fleet.add_home(town)
        say(fleet, "added a home, and restarted nobody")
        plant.begin_clouds()
        time.sleep(20)

        paused_s = time.monotonic()
        fleet.pause_without("agent-1", zone, names[0])
        until(lambda: fleet.paused() == set(names))
        fleet.ask("rotate-keys")
        fleet.restart(2, kills=True)
        assert fleet.paused() == set(names)
        fleet.ask("resume", "crew", "--zone", zone)
        resumed_s = time.monotonic()
        say(fleet, "paused the zone with a box down, rotated the keys, and resumed it")

        town = replace(town, buses=replace(town.buses, r_ohm=town.buses.r_ohm * 1.05))
        plant.rewire(town)
        fleet.prepare(town)
        for row in fleet.dice.sample(range(fleet.boxes), fleet.boxes):
            fleet.restart(row, kills=bool(args.kills))
        say(fleet, "changed the wires, and restarted every box in turn")

        fleet.unwatched.add(names[3])
        fleet.stop("agent-3", kills=True)
        (fleet.cluster / "agents" / "agent-3-data").rename(args.out / "stolen")
        fleet.ask("revoke", names[3])
        fleet.ask("reissue", names[3])
        fleet.run(3, "--generation", 1)
        until(lambda: fleet.is_whole(fleet.statuses()[names[3]]))
        fleet.unwatched.clear()
        say(fleet, "revoked a box, and replaced it")
        time.sleep(10)
        fleet.assert_nothing_lost()
        assert not fleet.paused()
    spell_s = longest_of([[t for t in own if not paused_s <= t <= resumed_s] for own in plant.times_out_s.values()])
    return concluded(fleet, spell_s)


def concluded(fleet, spell_s):
    gap_s = max(fleet.gaps_s.values())
    print(f"{fleet.acknowledged} changes, none lost; longest spell {spell_s:.1f} s; longest gap {gap_s:.1f} s")
    if isinstance(fleet.succeeds, Killer):
        print(f"killed: {fleet.succeeds}")
    return max(spell_s, gap_s) > LONGEST_S


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--devices", type=int, default=600)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--grids", type=int, default=1)
    parser.add_argument("--homes", type=int, help="agents on a street of so many homes, in place of hosts")
    parser.add_argument("--kills", type=int, default=0, help="processes to kill during each command, besides itself")
    parser.add_argument("--earlier", metavar="PYTHON", help="begin on the build that this interpreter has")
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    args.out.mkdir(parents=True)
    return int(drill_agents(args) if args.homes else drill_hosts(args))


if __name__ == "__main__":
    sys.exit(main())

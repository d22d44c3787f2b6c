"""Changes a running fleet of real processes in every way, under clouds and a stream of changes.

It pauses a zone while part of it is down, adds a host, drains another, changes the wires, restarts everything in turn
and rotates the keys. It exits with 1 if anything acknowledged is lost, or if a spell or a gap in control passes 10 s.
"""

import argparse
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "tests"))

from changing_fleet import LONGEST_S, Hosts, cloudy_town, rewired
from real_cluster import FAIRVOLT, logged, until

BEGAN_S = time.monotonic()


def say(fleet, step):
    gap_s = max(fleet.gaps_s.values(), default=0)
    print(
        f"{time.monotonic() - BEGAN_S:5.0f} s: {step}; {fleet.acknowledged} changes; longest gap {gap_s:.1f} s",
        flush=True,
    )


def hand_over(fleet, kills):
    """With `kills`, the command and that many other processes die at moments that are drawn."""
    fleet.start_missing()
    fleet.restart_in_turn()
    if kills:
        with subprocess.Popen(
            [*FAIRVOLT, "handover", "--cluster", fleet.cluster], stdout=subprocess.DEVNULL
        ) as command:
            threading.Timer(fleet.dice.uniform(0.3, 4), command.kill).start()
            for _ in range(kills):
                time.sleep(fleet.dice.uniform(0, 4 / kills))
                fleet.kill(fleet.dice.choice(fleet.names))
    said = fleet.ask("handover")
    fleet.await_controllers()
    return said


def drill_hosts(args):
    town = cloudy_town(args.devices, feeders=3 * args.grids**2)
    names, program = town.devices.name.tolist(), [args.earlier, "-m", "fairvolt"] if args.earlier else FAIRVOLT
    zone, in_zone = town.zones[0], set(town.devices.name[town.devices.zone == 0])
    with Hosts(args.out, town, args.hosts, args.grids, args.seed, program) as fleet:
        fleet.await_controllers()
        fleet.begin_changes(fleet.dice.sample(names, min(len(names), 60)))
        fleet.install("installed-1", town.buses.name[town.devices.bus[-1]])
        fleet.program = FAIRVOLT
        fleet.restart_in_turn()
        say(fleet, "installed a home, and restarted everything in turn" + " on this build" * bool(args.earlier))

        states = fleet.await_controllers()
        down = states[min(in_zone)]["host"]
        fleet.stop(f"host-{down}", kills=True)
        paused_s = states[names[0]]["tick"] / 10
        fleet.ask(
            "pause", "--zone", zone, "--id", "crew", "--via", next(n for n in in_zone if states[n]["host"] != down)
        )
        say(fleet, f"paused {zone} with host {down} down")
        fleet.run(f"host-{down}")
        until(lambda: fleet.paused() == in_zone)

        fleet.prepare_again(town, "--hosts", args.hosts + 1)
        hand_over(fleet, args.kills)
        say(fleet, "added a host")
        fleet.install("installed-2", town.buses.name[town.devices.bus[-2]])
        fleet.prepare_again(town, "--drain", 1)
        assert "Host 1," in hand_over(fleet, args.kills)
        until(lambda: logged(fleet.log("host-1"), "drained") and "host-1" not in fleet.names)
        say(fleet, "drained host 1")
        assert fleet.paused() == in_zone
        fleet.ask("resume", "crew", "--zone", zone)
        resumed_s = fleet.await_controllers()[names[0]]["tick"] / 10

        fleet.unwatched.add("new-home")
        fleet.prepare_again(rewired(town))
        hand_over(fleet, args.kills)
        fleet.unwatched.clear()
        fleet.ask("set-capacity", "new-home", "--scale", 0.5)
        fleet.scales["new-home"] = 0.5
        say(fleet, "changed the wires")
        time.sleep(10)
        fleet.assert_nothing_lost()
        assert not fleet.paused()
        for name in fleet.names:
            fleet.stop(name)
    spell_s = fleet.longest_spell_s(lambda name, t_s: name in in_zone and paused_s <= t_s <= resumed_s)
    verdicts, gap_s = dict(fleet.verdicts()), max(fleet.gaps_s.values())
    print(*(f"{record}: {states}" for record, states in verdicts.items()), sep="\n")
    print(f"{fleet.acknowledged} changes, none lost; longest spell {spell_s:.1f} s; longest gap {gap_s:.1f} s")
    return max(spell_s, gap_s) > LONGEST_S or any("broken" in states.values() for states in verdicts.values())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder")
    parser.add_argument("--devices", type=int, default=600)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--grids", type=int, default=1)
    parser.add_argument("--kills", type=int, default=0, help="processes to kill in each handover")
    parser.add_argument("--earlier", metavar="PYTHON", help="begin on the build that this interpreter has")
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    args.out.mkdir(parents=True)
    return int(drill_hosts(args))


if __name__ == "__main__":
    sys.exit(main())

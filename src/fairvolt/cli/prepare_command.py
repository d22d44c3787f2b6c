import argparse
import shlex
import sys
from dataclasses import replace
from pathlib import Path
from typing import Any

from fairvolt.cli.process_options import add_cluster_options, chosen_scenario
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.errors import InputError
from fairvolt.scenario.model import Scenario
from fairvolt.wire.addresses import GRID_PORT, HOST_PORT, Addresses, address_text, parse_address, read_addresses
from fairvolt.wire.cells import Cells
from fairvolt.wire.group import parse_group


def configure(parser: argparse.ArgumentParser) -> None:
    add_cluster_options(parser)
    parser.set_defaults(control=None)  # boxes that are prepared again keep theirs
    parser.add_argument(
        "--out", type=Path, required=True, metavar="CLUSTER", help="a new folder, or the cluster's own to change it"
    )
    where = parser.add_argument_group("addresses (default: free ports on loopback)")
    where.add_argument("--host", action="append", default=[], metavar="NAME[:PORT]", help="repeat for each host")
    where.add_argument("--grid", action="append", default=[], metavar="NAME[:PORT]", help="and each grid process")
    where.add_argument("--addresses", type=Path, metavar="FILE", help="lines of `host NAME[:PORT]`, `grid NAME[:PORT]`")
    where.add_argument("--add-host", action="append", default=[], metavar="NAME[:PORT]", help="to a running cluster")
    where.add_argument(
        "--drain", type=int, action="append", default=[], metavar="N", help="move this host's devices to the others"
    )
    where.add_argument(
        "--agents", type=Path, metavar="FILE", help="for real inverters: a CSV of `device`, `agent` and `inverter`"
    )
    where.add_argument(
        "--broadcast", metavar="ADDRESS[:PORT]", help="with --agents: a multicast or broadcast address for all, or none"
    )
    parser.add_argument(
        "--new",
        action="store_true",
        help="with --agents: a new cluster, though boxes of another may be known or running",
    )
    # Keeps a pilot's links as they are, for radios that reach no more boxes. Off because a box with one neighbor can
    # lose changes. No gain was measured. journal/decisions/enough-neighbors.md
    parser.add_argument(
        "--few-neighbors", action="store_true", help="with --agents: let a box have one neighbor or none"
    )


def main(args: argparse.Namespace) -> int:
    from fairvolt.cluster.prepare import prepare
    from fairvolt.cluster.prepare_again import is_prepared

    if args.agents:
        return _prepare_agents(args)
    for option in filter(vars(args).get, ("broadcast", "few_neighbors", "new")):
        raise InputError(f"--{option.replace('_', '-')} goes with --agents")
    if is_prepared(args.out):
        return _prepare_again(args)
    if args.add_host or args.drain:
        raise InputError(f"{args.out}: holds no cluster whose hosts could be changed")
    addresses = _addresses(args)
    control = DEFAULT_RULE if args.control is None else args.control
    plan = prepare(chosen_scenario(args), args.out, control, args.hosts, args.grids, addresses).plan()
    folder = shlex.quote(str(args.out))
    print(f"Prepared {plan['scenario']} in {folder}. Give a host only its own credential, and no token.")
    _show_cells(plan)
    print("This is a new cluster: it has no change or installation of an earlier one. Start, in any order:")
    print(f"  fairvolt host {folder} --index N            # N from 0 to {plan['hosts'] - 1}")
    print(f"  fairvolt grid {folder} --index N --out DIR  # N from 0 to {plan['grids'] - 1}")
    return 0


def _prepare_again(args: argparse.Namespace) -> int:
    from fairvolt.cluster.new_hosts import next_addresses
    from fairvolt.cluster.prepare_again import Edition, prepare_again
    from fairvolt.operator.handover import Handover
    from fairvolt.wire.folder import same_tables

    earlier, added = Edition(args.out), [parse_address(text, HOST_PORT, "--add-host") for text in args.add_host]
    for name, asked in (("control", args.control), ("grids", args.grids)):
        if asked not in (None, kept := earlier.plan[name]):
            raise InputError(f"--{name}: the cluster in {args.out} keeps {kept}. For another, choose another --out")
    addresses = next_addresses(earlier.addresses, _addresses(args), args.hosts, added, args.drain)
    scenario, how = chosen_scenario(args), "restart its process, one at a time"
    if args.regulators is None:
        _refuse_to_drop_the_sheet(earlier.scenario, scenario)
    prepared = prepare_again(scenario, earlier, addresses)
    plan, folder = prepared.plan(), shlex.quote(str(args.out))
    print(f"Prepared edition {plan['edition']} of {plan['scenario']} in {folder}, with every change and installation.")
    if names := earlier.with_other_limits(scenario):
        print(f"{len(names):,} device(s), such as {names[0]!r}, have other limits.", end=" ")
        print("Each gets no commands while its host and its grid process run different editions.")
    if names or Handover(earlier.folder).may_mix_limits():
        how = "restart all processes together"
    which = "machine"
    if same_tables(plan).edition < plan["edition"] and len(prepared.cells()) > 1:
        which = "machine of a cell whose hosts change"
    print(f"Copy its public and own files to each {which} and {how}. Installations wait until you have run:")
    print(f"  fairvolt handover --cluster {folder}  # with --restart, it does those restarts itself")
    _show_cells((prepared.following() or prepared).plan())
    for host in sorted(addresses.serving.keys() - earlier.addresses.serving.keys()):
        print(f"Before that, on {address_text(addresses.hosts[host])}: fairvolt host {folder} --index {host}")
    for host in sorted(earlier.addresses.serving.keys() - addresses.serving.keys()):
        print(f"Host {host} is to be drained. Restart it too, and leave it on until it is told.")
    return 0


def _refuse_to_drop_the_sheet(earlier: Scenario, new: Scenario) -> None:
    if earlier.regulators.advised and (earlier.overrides, earlier.source_pu) != (new.overrides, new.source_pu):
        raise InputError(
            "this cluster has the advised settings, which the scenario lacks. Give --regulators advised again, "
            "or --regulators own to take the scenario's settings"
        )


def _show_cells(plan: dict[str, Any]) -> None:
    cells = Cells.in_plan(plan)
    for cell in cells if len(cells) > 1 else ():
        hosts = " ".join(str(host) for host in cell.hosts if host not in plan["spare"])
        print(f"Cell {cell.number} is grid process {' '.join(map(str, cell.grids))} with hosts {hosts}.")


def _prepare_agents(args: argparse.Namespace) -> int:
    from fairvolt.cluster.box_links import plan_links
    from fairvolt.cluster.earlier_agents import find_earlier, refuse_a_second_pilot
    from fairvolt.cluster.last_pilots import note_pilot
    from fairvolt.cluster.prepare_agents import agent_path, prepare_agents, read_sites
    from fairvolt.cluster.running_boxes import refuse_boxes_of_another_cluster

    if args.host or args.grid or args.addresses or args.hosts or args.grids or args.add_host or args.drain:
        raise InputError("--agents has all the addresses, and needs no hosts or grid processes")
    scenario = chosen_scenario(args)
    sites, warnings = read_sites(scenario, args.agents)
    links, link_warnings = plan_links(scenario, sites, args.few_neighbors)
    scenario, names = replace(scenario, links=links), scenario.devices.name
    boxes = [(names[row], at) for row, (listen, inverter) in sites.items() for at in (listen, inverter.address)]
    earlier = find_earlier(args.out, args.agents, boxes, scenario.name)
    if not (earlier or args.new):
        refuse_a_second_pilot(Path(args.scenario), scenario.name, boxes)
    if not args.new:
        listening = {names[row]: listen for row, (listen, _) in sites.items()}
        refuse_boxes_of_another_cluster(listening, earlier.folder if earlier else None)
    usual = earlier.control if earlier else DEFAULT_RULE
    group = earlier.broadcast if earlier else None
    if args.broadcast is not None:
        group = None if args.broadcast == "none" else parse_group(args.broadcast, "--broadcast")
    if scenario.radio.shared and not group:
        warnings.append(
            f"without --broadcast, each box sends to each neighbor apart, which {scenario.radio.channel} cannot carry; "
            "they are set up for a faster network"
        )
    control, groups = usual if args.control is None else args.control, dict.fromkeys(sites, group) if group else {}
    prepare_agents(scenario, args.out, control, sites, earlier=earlier, groups=groups)
    try:
        note_pilot(Path(args.scenario), scenario.name, boxes, args.out)
    except OSError as error:
        warnings.append(f"cannot note where these boxes were prepared, so always give this --out: {error}")
    for warning in warnings + link_warnings + (earlier.warnings if earlier else []):
        print(f"warning: {warning}", file=sys.stderr)
    if earlier:
        print(f"These boxes stay the cluster of {earlier.folder.path}. Put each new file in the place of the old one.")
    print(f"Prepared {scenario.name}. Each file holds one box's secrets. Copy it to that box, and start it there:")
    for row in sites:
        print(f"  fairvolt agent {shlex.quote(str(agent_path(args.out, row)))}  # {names[row]!r}")
    return 0


def _addresses(args: argparse.Namespace) -> Addresses | None:
    if args.addresses and (args.host or args.grid):
        raise InputError("give either --addresses, or --host and --grid")
    if args.addresses:
        addresses = read_addresses(args.addresses)
    elif args.host or args.grid:
        hosts = [parse_address(text, HOST_PORT, "--host") for text in args.host]
        addresses = Addresses(hosts, [parse_address(text, GRID_PORT, "--grid") for text in args.grid])
    else:
        return None
    if not (addresses.hosts and addresses.grids):
        raise InputError("the addresses must name at least one host and one grid process")
    return addresses

"""Writes a settings file for each agent, and what the operator's commands need to reach them."""

import json
import os
import secrets
from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
from scipy import sparse
from scipy.sparse import csgraph

from fairvolt import files
from fairvolt.agent.settings import MODBUS_PORT, AgentSettings, InverterAccess, Neighbor, settings_text, usual_revert_s
from fairvolt.commissioning.commission import commission
from fairvolt.control.rules import find_rule
from fairvolt.control.settings import NOBODY
from fairvolt.errors import InputError
from fairvolt.scenario.csv_table import read_table
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.problems import Problems
from fairvolt.units import SENSOR, TICK_S
from fairvolt.wire.addresses import HOST_PORT, MOST_HOSTS, Address, Addresses, parse_address
from fairvolt.wire.folder import FORMAT, ClusterFolder

Site = tuple[Address, InverterAccess]  # where the agent listens, and its inverter


def agent_path(folder: Path, device: int) -> Path:
    return folder / "agents" / f"agent-{device}.toml"


def site(scenario: Scenario, row: int, listen: Address, inverter: Address, unit: int = 1, nominal_v: float = 0) -> Site:
    devices = scenario.devices
    poll_s = float(np.nan_to_num(devices.poll_s[row], nan=scenario.inverters.poll_s))
    nominal_v = nominal_v or round(float(scenario.buses.kv[devices.bus[row]]) * 1000, 2)
    return listen, InverterAccess(inverter, unit, nominal_v, usual_revert_s(poll_s))


def read_sites(scenario: Scenario, path: Path) -> list[Site]:
    """From a table with a row for each device."""
    problems, names = Problems(), scenario.devices.name.tolist()
    table = read_table(
        path, ["device", "agent", "inverter"], ["unit", "nominal_v"], max_rows=MOST_HOSTS, problems=problems
    )
    table.names("device")
    rows = table.lookup("device", {name: row for row, name in enumerate(names)}, "a device of the scenario")
    agents, inverters = table.text("agent"), table.text("inverter")
    units = table.numbers("unit", 0, 255, needed=False, default=1)
    table.complain("unit", units % 1 > 0, "must be a whole number")
    volts = table.numbers("nominal_v", 50, 50_000, needed=False)
    problems.raise_any()
    if missing := sorted(set(range(len(names))) - set(rows.tolist())):
        raise InputError(
            f"{path}: has no row for {len(missing)} of the scenario's devices, such as {names[missing[0]]!r}"
        )
    if (np.nan_to_num(scenario.devices.poll_s, nan=scenario.inverters.poll_s) <= TICK_S).any():
        raise InputError("no inverter can be polled every tick: set `poll_s`, `lag_s` and `step_pu` in [inverters]")
    sites = []
    for at in rows.argsort():
        where = f"{path}, row {table.rows[at]}"
        listen = parse_address(agents[at], HOST_PORT, f"{where}, agent")
        inverter = parse_address(inverters[at], MODBUS_PORT, f"{where}, inverter")
        sites.append(site(scenario, rows[at], listen, inverter, int(units[at]), float(volts[at])))
    if len({(access.address, access.unit) for _, access in sites}) < len(sites):
        raise InputError(f"{path}: two devices have the same inverter and unit")
    return sites


def prepare_agents(
    scenario: Scenario,
    path: Path,
    control: str,
    sites: Sequence[Site],
    via: Mapping[tuple[int, int], Address] = {},
    wake_s: float = TICK_S,
) -> ClusterFolder:
    """`via` gives the address at which one agent reaches another, where that is not the other's own."""
    find_rule(control)
    if not len(scenario.devices) or (scenario.devices.kind > SENSOR).any():
        raise InputError("agents need a scenario with devices, whose regulators keep their own settings")
    addresses = Addresses([listen for listen, _ in sites], [])
    files.require_new_folder(path)
    with files.Claim(path, ()) as claim, claim.replacing() as draft:
        folder, cluster = ClusterFolder(draft), secrets.token_hex(8)
        plan = {"format": FORMAT, "cluster": cluster, "scenario": scenario.name, "control": control}
        folder.plan_path.write_text(json.dumps(plan | {"hosts": len(sites), "grids": 0}) + "\n", encoding="utf-8")
        folder.make_secrets()
        folder.addresses_path.write_text(addresses.text(), encoding="utf-8")
        folder.write_placement(scenario.devices.name.tolist(), list(range(len(sites))))
        agent_path(draft, 0).parent.mkdir()
        fleet, key, token, sizes = commission(scenario), folder.key(), folder.token(), _mesh_sizes(scenario)
        for row, (listen, inverter) in enumerate(sites):
            ids = fleet.neighbors[row][fleet.neighbors[row] != NOBODY].tolist()
            settings = AgentSettings(
                *(cluster, scenario.devices.name[row], control, scenario.seed, key, token, listen, inverter),
                controller=fleet.settings[row : row + 1],
                neighbors=[Neighbor(id_, via.get((row, id_), sites[id_][0])) for id_ in ids],
                relays=fleet.relays[row][fleet.relays[row] != NOBODY].tolist(),
                mesh_size=sizes[row],
                wake_s=wake_s,
            )
            private = os.open(agent_path(draft, row), os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
            with open(private, "w", encoding="utf-8") as file:
                file.write(settings_text(settings))
    return ClusterFolder(path)


def _mesh_sizes(scenario: Scenario) -> list[int]:
    count, links = len(scenario.devices), scenario.links
    mesh = sparse.csr_array((np.ones(len(links)), (links[:, 0], links[:, 1])), shape=(count, count))
    _, piece = csgraph.connected_components(mesh, directed=False)
    return np.bincount(piece)[piece].tolist()

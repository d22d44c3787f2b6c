"""Scenarios small enough to work out by hand, and random forests, for tests of the grid and the record."""

from dataclasses import replace

import numpy as np

from fairvolt.grid.simulator import Grid
from fairvolt.scenario.model import Buses, Devices, Event, InverterSettings, Scenario
from fairvolt.signals import COMMAND, CURVE, REPORT, Action
from fairvolt.units import KINDS


def tiny(parent, devices=(), *, events=(), links=(), lag_s=0.0, noise_pu=0.0, duration_s=10.0, **bus_columns):
    """At 1 kV with 1 and 2 ohms, each branch rises 0.001 pu for a kW and 0.002 for a kvar."""
    count = len(parent)
    columns = {"kv": 1.0, "r_ohm": 1.0, "x_ohm": 2.0, "x_m": 0.0, "y_m": 0.0, "load_kw": 0.0, "load_kvar": 0.0}
    buses = Buses(
        name=np.array([f"b{row}" for row in range(count)], object),
        parent=np.array(parent),
        feeder=np.array(["f"] * count, object),
        watched=np.ones(count, bool),
        **{name: np.full(count, value, float) for name, value in (columns | bus_columns).items()},
    )
    usual = {"kva": 10, "kw": 10, "kwh": 10, "soc": 0.5, "soc_min": 0.1, "soc_max": 0.9, "ramp_kw_s": 5}
    table = Devices(
        id=np.arange(len(devices), dtype=np.uint32),
        name=np.array([device.get("name", f"d{row}") for row, device in enumerate(devices)], object),
        bus=np.array([device["bus"] for device in devices], np.intp),
        kind=np.array([KINDS.index(device.get("kind", "battery")) for device in devices], np.uint8),
        zone=np.array([device.get("zone", 0) for device in devices], np.intp),
        **{
            name: np.array([device.get(name, value) for device in devices], float)
            for name, value in (usual | {"efficiency": 0.95}).items()
        },
    )
    return Scenario(
        name="tiny",
        duration_s=duration_s,
        seed=1,
        source_pu=1.0,
        solar=1.0,
        load=1.0,
        buses=buses,
        devices=table,
        zones=tuple(f"z{zone}" for zone in range(table.zone.max(initial=0) + 1)),
        links=np.array(links, np.intp).reshape(-1, 2),
        inverters=InverterSettings(lag_s=lag_s, noise_pu=noise_pu),
        events=tuple(events),
    )


def fitted(scenario, columns=(), **inverters):
    """With these columns of devices.csv and keys of [inverters]."""
    devices = replace(scenario.devices, **{name: np.array(values) for name, values in dict(columns).items()})
    return replace(scenario, devices=devices, inverters=replace(scenario.inverters, **inverters))


def event(at_s, kind, *, devices=(), buses=(), **fields):
    return Event(at_s, kind, np.array(buses, np.intp), np.array(devices, np.intp), fields)


def standby_curve(response_s=1):
    """Nothing within 0.02 pu of 1.0, and all its vars at 0.04."""
    return np.array([(20, 44, 20, 10 * response_s)], CURVE).view(np.uint64)[0]


def random_forest(seed, buses=60, devices=25):
    """Several sources, parents in any row, mixed impedances and loads, and random radio links."""
    rng = np.random.default_rng(seed)
    row = rng.permutation(buses)
    parent = np.full(buses, -1)
    for rank in range(1, buses):
        if rng.random() > 0.05:
            parent[row[rank]] = row[rng.integers(max(0, rank - 6), rank)]
    pairs = {tuple(sorted(rng.choice(devices, 2, replace=False))) for _ in range(2 * devices)}
    return tiny(
        parent,
        [{"bus": bus, "kva": 12, "kw": rng.uniform(2, 12)} for bus in rng.integers(buses, size=devices)],
        links=sorted(pairs),
        kv=rng.choice([4.0, 12.0], buses),
        **{name: rng.uniform(0.1, 3, buses) for name in ("r_ohm", "x_ohm", "load_kw", "load_kvar")},
    )


def path_matrix(scenario):
    """[bus, branch] is 1 where the branch lies between the bus and its source."""
    parent = scenario.buses.parent
    on_path = np.zeros((len(parent), len(parent)))
    for bus in range(len(parent)):
        branch = bus
        while parent[branch] >= 0:
            on_path[bus, branch], branch = 1, parent[branch]
    return on_path


def source_of(scenario, bus):
    while scenario.buses.parent[bus] >= 0:
        bus = scenario.buses.parent[bus]
    return bus


class Driver:
    """A Grid, stepped by hand, whose inverters have all granted epoch 1 to start 7 by tick 1."""

    def __init__(self, scenario, sink=None, started=True, **options):
        self.blocks = []
        self.grid = Grid(scenario, sink or self.blocks.append, **options)
        self.step()
        if started:
            self.send(self.commands(action=Action.START))
            self.step()

    def commands(self, rows=slice(None), **fields):
        """Answers to the latest measurement."""
        measured = self.measured[rows]
        commands = np.zeros(len(measured), COMMAND)
        usual = {"device": measured["device"], "tick": measured["tick"], "epoch": 1, "start": 7, "action": Action.SET}
        for name, value in (usual | fields).items():
            commands[name] = value
        return commands

    def send(self, *commands):
        self.grid.accept(np.concatenate(commands), np.zeros(0, REPORT))

    def step(self, ticks=1):
        for _ in range(ticks):
            self.measured = self.grid.step()
        return self.measured

    def hold(self, ticks=1, **fields):
        """The same command, renewed each tick."""
        for _ in range(ticks):
            self.send(self.commands(**fields))
            self.step()
        return self.measured

    def column(self, name):
        self.grid.close()
        return np.concatenate([getattr(block, name) for block in self.blocks])

"""A record's scenario, read from its own files: tables, events, weather and wires."""

import json
import tomllib
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

import numpy as np
import pandas as pd
from scipy import sparse
from scipy.sparse.csgraph import connected_components, dijkstra
from scipy.sparse.linalg import splu

TICK_S = 0.1
NAMES = dict.fromkeys(["bus", "parent", "feeder", "device", "kind", "zone", "a", "b"], str)
OPTIONAL = {"kw_min": 0, "kw_max": np.inf, "kvar_inject": np.inf, "kvar_absorb": np.inf, "kvar_gain": 1}
WITHOUT_RADIO = ("none", "ieee1547", "local", "power_factor")


def ticks(seconds):
    return np.rint(seconds / TICK_S).astype(int) if np.ndim(seconds) else round(seconds / TICK_S)


def json_lines(path):
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def read_table(path):
    return pd.read_csv(path, dtype=NAMES, keep_default_na=False)


@dataclass
class World:
    settings: dict
    events: list
    buses: pd.DataFrame
    devices: pd.DataFrame
    links: pd.DataFrame
    folder: Path

    @classmethod
    def read(cls, record: Path):
        folder = record / "scenario"
        settings = tomllib.loads((folder / "scenario.toml").read_text())
        added = json_lines(record / "events.jsonl") + json_lines(record / "checker-cuts.jsonl")
        events = sorted(settings.get("event", []) + added, key=lambda event: event["at_s"])
        buses, devices, links = (read_table(folder / f"{name}.csv") for name in ("buses", "devices", "links"))
        devices["fleet_row"] = devices.get("fleet_row", devices.index)
        for new in json_lines(record / "checker-installations.jsonl"):
            row = pd.DataFrame([OPTIONAL | new]).reindex(columns=devices.columns, fill_value=0)
            devices = pd.concat([devices, row])
            links = pd.concat([links, pd.DataFrame({"a": new["device"], "b": new["neighbors"]})])
        return cls(settings, events, buses.set_index("bus"), devices.set_index("device"), links, folder)

    def around(self, names):
        """These devices, in this order, with every bus under the sources that feed them."""
        devices = self.devices.loc[names]
        _, tree = connected_components(self.branches, directed=False)
        kept = np.isin(tree, tree[self.buses.index.get_indexer(devices.bus)])
        links = self.links[self.links.a.isin(names) & self.links.b.isin(names)]
        return World(self.settings, self.events, self.buses[kept], devices, links, self.folder)

    def column(self, name):
        if name in OPTIONAL:
            cells = self.devices.get(name, pd.Series("", self.devices.index))
            return pd.to_numeric(cells, errors="coerce").fillna(OPTIONAL[name]).to_numpy(np.float32)
        return self.devices[name].to_numpy(np.float32)

    def inverters(self, name):
        """The common value, or each device's if some have their own."""
        common = self.settings["inverters"].get(name, {"step_pu": 0, "poll_s": TICK_S, "dead_s": 0}.get(name))
        return (
            pd.to_numeric(self.devices[name], errors="coerce").fillna(common).to_numpy()
            if name in self.devices
            else common
        )

    @cached_property
    def bystander(self):
        """Its roof produces while it is not enrolled."""
        return (self.devices.get("takes_part", pd.Series("", self.devices.index)) == "no").to_numpy()

    @cached_property
    def has_own_curve(self):
        common = self.settings["inverters"].get("own_curve", "none")
        names = self.devices.get("own_curve", pd.Series("", self.devices.index)).replace("", common)
        if set(names) - {"none", "ieee1547"}:
            raise NotImplementedError("the independent check knows only the curves of IEEE 1547")
        return (names == "ieee1547").to_numpy() & (self.is_kind("battery") | self.is_kind("solar"))

    @cached_property
    def has_job(self):
        return (self.devices.get("program", pd.Series("", self.devices.index)) == "self-consumption").to_numpy()

    @cached_property
    def takes_curve(self):
        """Records of earlier releases do not say, and have none."""
        own = self.devices.get("takes_curve", pd.Series("", self.devices.index)).to_numpy()
        return (own == "yes") | (own != "no") & self.settings["inverters"].get("takes_curve", False)

    @property
    def band_pu(self):
        return self.settings.get("band_pu", (0.95, 1.05))

    @cached_property
    def customer(self):
        return self.buses.customer.to_numpy(bool) if "customer" in self.buses else np.ones(len(self.buses), bool)

    @property
    def is_imported(self):
        return (self.folder / "circuit.npz").exists()

    @property
    def is_pilot(self):
        """Agents drove OpenDER's inverters, which have a response of their own and their own settings to go back to."""
        return (self.folder.parent / "pilot.json").exists()

    @property
    def has_members(self):
        return self.settings.get("regulators", {}).get("control") == "member"

    @cached_property
    def _run(self):
        return json.loads((self.folder.parent / "run.json").read_text())

    @property
    def has_radio(self):
        """By the rule's name, so that a rule is not let off for sending nothing."""
        return self._run["control"].partition(":")[0] not in WITHOUT_RADIO

    @property
    def standby(self):
        """The settings that the record says its member regulators were left with."""
        return self._run.get("standby", {})

    @cached_property
    def master(self):
        return Path(str(np.load(self.folder / "circuit.npz")["master"]))

    @cached_property
    def switch_names(self):
        return np.load(self.folder / "circuit.npz")["switch_name"].tolist()

    def is_kind(self, kind):
        return (self.devices.kind == kind).to_numpy()

    @cached_property
    def bus_of(self):
        return self.buses.index.get_indexer(self.devices.bus)

    @cached_property
    def branches(self):
        """A one at (parent, child)."""
        parent = self.buses.index.get_indexer(self.buses.parent)
        child = np.flatnonzero(parent >= 0)
        return sparse.csc_array((np.ones(len(child)), (parent[child], child)), shape=(len(parent),) * 2)

    @cached_property
    def _tree(self):
        return splu(sparse.eye_array(len(self.buses), format="csc") - self.branches)

    def rise_pu(self, kw, kvar, of="devices"):
        """What injections, as ticks by devices or by buses, add to every bus's voltage."""
        if of == "devices":
            rows = np.arange(len(self.bus_of))
            at_bus = sparse.csr_array((np.ones(len(rows)), (self.bus_of, rows)), shape=(len(self.buses), len(rows)))
            kw, kvar = (at_bus @ kw.T).T, (at_bus @ kvar.T).T
        per_ohm = 1 / (1000 * self.buses.kv.to_numpy() ** 2)
        drop = sum(
            self._tree.solve(np.asarray(power.T, float)) * (self.buses[ohms].to_numpy() * per_ohm)[:, None]
            for power, ohms in ((kw, "r_ohm"), (kvar, "x_ohm"))
        )
        return self._tree.solve(drop, trans="T").T

    def nearest_device(self, present):
        """For each bus, the present device with the least impedance to it, or -1."""
        ohms = np.hypot(self.buses.r_ohm.to_numpy(), self.buses.x_ohm.to_numpy()) + 1e-12
        device_at = np.full(len(self.buses), -1)
        device_at[self.bus_of[present][::-1]] = np.flatnonzero(present)[::-1]
        starts = np.flatnonzero(device_at >= 0)
        wires = sparse.csr_matrix(self.branches @ sparse.diags_array(ohms))
        *_, start = dijkstra(wires, directed=False, indices=starts, min_only=True, return_predecessors=True)
        return np.where(start >= 0, device_at[np.maximum(start, 0)], -1)

    @cached_property
    def zone_of(self):
        return pd.factorize(self.devices.zone)[0]

    @cached_property
    def bus_zone(self):
        return self.zone_of[self.nearest_device(~self.is_kind("switch"))]

    def nearest_in_zone(self, present):
        """As `nearest_device`, but a bus never leaves its zone, whoever is absent."""
        nearest = self.nearest_device(present)
        for zone in np.unique(self.bus_zone[self.zone_of[nearest] != self.bus_zone]):
            own = present & (self.zone_of == zone)
            nearest = np.where(self.bus_zone == zone, self.nearest_device(own) if own.any() else -1, nearest)
        return nearest

    def selected(self, event):
        """The buses and the devices that an event hits."""
        if not event.keys() & {"feeders", "buses", "devices", "box"}:
            return np.ones(len(self.buses), bool), np.ones(len(self.devices), bool)
        buses = self.buses.feeder.isin(event.get("feeders", [])) | self.buses.index.isin(event.get("buses", []))
        if "box" in event:
            x0, y0, x1, y1 = event["box"]
            buses |= self.buses.x_m.between(x0, x1) & self.buses.y_m.between(y0, y1)
        buses, named = buses.to_numpy(copy=True), self.devices.index.isin(event.get("devices", []))
        devices = buses[self.bus_of] | named
        buses[self.bus_of[named]] = True
        return buses, devices

    def of_kind(self, *kinds):
        return [event for event in self.events if event["kind"] in kinds]

    def weather(self, kind, tick):
        """The sun's share for each device, or the load multiplier for each bus, at each of these ticks."""
        side = 1 if kind == "solar" else 0
        value = np.full((tick[-1] + 1, len(self.devices if side else self.buses)), self.settings[kind], np.float32)
        for event in self.of_kind(kind):
            self._move(value, event, self.selected(event)[side])
        return value[tick]

    def source_pu(self, tick):
        value = np.full((tick[-1] + 1, 1), float(self.settings["source_pu"]))
        for event in self.of_kind("source"):
            if not self.selected(event)[0].all():
                raise NotImplementedError("the independent check moves all sources together")
            self._move(value, event, [0])
        return value[tick, 0]

    def _move(self, value, event, hit):
        start = ticks(event["at_s"])
        if start >= len(value):
            return
        gone_s = np.arange(len(value) - start)[:, None] * TICK_S
        if "profile" in event:
            points = event["profile"]
            points = pd.read_csv(self.folder / points)[["t_s", "value"]] if isinstance(points, str) else points
            value[start:, hit] = np.interp(gone_s, *np.array(points, float).T)
        else:
            done = np.minimum(gone_s / event["over_s"], 1) if event.get("over_s") else np.ones_like(gone_s)
            value[start:, hit] = value[start, hit] + done * (event["to"] - value[start, hit])

"""One zone in a chosen predicament, run in virtual time under the audit, with its record kept in memory."""

from dataclasses import dataclass, replace

import numpy as np

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.results.summary import summarize
from fairvolt.commissioning.placement import place
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.grid.network import build_network
from fairvolt.scenario.embedded import embedded_scenario
from fairvolt.scenario.events import with_events
from fairvolt.scenario.generate import Feeder, lay_out
from fairvolt.scenario.model import InverterSettings
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.table import reach
from fairvolt.units import BATTERY, SOLAR, TICK_S, V_HIGH_PU, V_LOW_PU

NOON = {"solar": 1.0, "load": 0.25}
EVENING = {"solar": 0.0, "load": 1.0}
MILD = {"solar": 0.4, "load": 0.5}

_NOON_RISE_PU = 0.04  # at least, as on a Harrowmere feeder
_KEPT = ("v_pu", "cmd_kw", "p_kw", "q_kvar", "soc", "ratio", "why", "messages")


def zone(devices, seed=1, battery_share=0.21, **inverters):
    """One feeder on the reference radio. From 1,000 devices up it is the big zone, with every message 400 ms late."""
    if devices >= 1000:
        world = embedded_scenario(f"big-zone:{devices}")
    else:
        batteries = round(devices * battery_share)
        feeder = Feeder(devices - batteries, batteries, trunk_km=13 * (devices / 300) ** 0.4)
        world = lay_out([feeder], np.random.default_rng(seed))
    world = replace(world, seed=seed, events=(), source_pu=1.0, inverters=InverterSettings(**inverters), **MILD)
    thinner = _NOON_RISE_PU / (voltages_pu(replace(world, **NOON)).max() - 1)
    return _rewired(world, max(thinner, 1), max(thinner, 1))


def _rewired(world, resistance, reactance):
    buses = world.buses
    return replace(world, buses=replace(buses, r_ohm=buses.r_ohm * resistance, x_ohm=buses.x_ohm * reactance))


def voltages_pu(world, ratio=0.0):
    """Each bus's voltage in the opening weather, if every device applied `ratio`."""
    fleet, every_bus = world.devices, np.ones(len(world.buses))
    sun_kw = fleet.kw * (fleet.kind == SOLAR) * world.solar
    above, below = (fleet.soc - fleet.soc_min) * fleet.kwh, (fleet.soc_max - fleet.soc) * fleet.kwh
    kw, kvar = reach(fleet.kind, fleet.kva, fleet.kw, above, below, sun_kw).power(ratio)
    kw = np.minimum(kw + sun_kw, np.sqrt(fleet.kva**2 - kvar**2))
    return build_network(world).voltages(kw, kvar, world.load * every_bus, world.source_pu * every_bus)


def needing(ratio, world):
    """A sunny noon or a heavy evening, with the source set so that `ratio` puts the worst bus at the band's edge."""
    world = replace(world, **(NOON if ratio < 0 else EVENING))
    if ratio < -1:  # on usual wires the vars alone undo all of the sun's rise
        world = _rewired(world, 1.5, 0.4)
    v_pu = voltages_pu(world, ratio)
    shift_pu = V_HIGH_PU - v_pu.max() if ratio < 0 else V_LOW_PU - v_pu.min()
    return replace(world, source_pu=round(world.source_pu + shift_pu, 4))


def turning_mild(at_s, over_s=0):
    levels = {"source": 1.0, **MILD}
    return [{"at_s": at_s, "kind": kind, "to": level, "over_s": over_s} for kind, level in levels.items()]


def host_devices(world, hosts, host):
    return world.devices.name[place(world, hosts) == host].tolist()


def device_at(world, place):
    """By how far the weather moves its voltage: 0 is the device that it moves least, 1 the one at the far end."""
    moved_pu = abs(voltages_pu(world) - world.source_pu)[world.devices.bus]
    return world.devices.name[np.argsort(moved_pu)[round(place * (len(moved_pu) - 1))]]


@dataclass(frozen=True)
class Run:
    """Arrays are (samples, devices), but for the first two. Indexing by a slice of seconds narrows them."""

    world: object
    summary: dict
    t_s: np.ndarray
    buses_out: np.ndarray  # of band, at the worst tick of that second
    v_pu: np.ndarray
    cmd_kw: np.ndarray
    p_kw: np.ndarray
    q_kvar: np.ndarray
    soc: np.ndarray
    ratio: np.ndarray
    why: np.ndarray
    messages: np.ndarray  # a tick, on average since the last sample

    def __getitem__(self, seconds):
        inside = (self.t_s >= (seconds.start or 0)) & (self.t_s < (seconds.stop or np.inf))
        return replace(self, **{name: getattr(self, name)[inside] for name in ("t_s", "buses_out", *_KEPT)})

    @property
    def broken(self):
        """Each broken promise, with its first breach."""
        promises = self.summary["promises"].items()
        return {name: promise["breaches"][:1] for name, promise in promises if not promise["kept"]}

    @property
    def common(self):
        return np.median(self.ratio, axis=1)

    @property
    def rebound(self):
        """The lesser of the common ratio's total rise and total fall, which is 0 for a move one way."""
        steps = np.diff(self.common)
        return min(steps.clip(0).sum(), -steps.clip(None, 0).sum()) + 0

    @property
    def in_band(self):
        """Every bus, with or without a device."""
        return not self.buses_out.any()

    @property
    def batteries(self):
        return self.world.devices.kind == BATTERY

    @property
    def exchanged_kw(self):
        """What some batteries give while others take."""
        kw = self.p_kw[:, self.batteries]
        return np.minimum(kw.clip(0).sum(axis=1), abs(kw.clip(None, 0).sum(axis=1)))

    @property
    def curtailed_kw(self):
        """By command. What a solar inverter's rating takes for the kvar is not in it."""
        return -self.cmd_kw[:, self.world.devices.kind == SOLAR].sum(axis=1)

    @property
    def message_share(self):
        """Of naive, which is 8 a tick for each device."""
        return self.messages.mean() / 8


def play(world, seconds=None, events=None, rule=DEFAULT_RULE, hosts=3, every_ticks=1, fleet=None):
    """The audit sees every tick; the arrays keep one in `every_ticks`. Without `events`, the world's own happen.

    `fleet` is what the controllers are told, in place of this world's commissioning.
    """
    world = replace(world, duration_s=seconds or world.duration_s)
    world = world if events is None else with_events(world, events)
    host = place(world, hosts)
    auditor, kept = Auditor(world, host), {name: [] for name in ("t_s", *_KEPT)}

    def sink(block):
        auditor.feed(block)
        block = replace(block, messages=np.cumsum(block.messages, axis=0) / every_ticks)
        chosen = np.arange(every_ticks - 1, len(block), every_ticks)
        kept["t_s"].append((block.first_tick + chosen) * TICK_S)
        for name in _KEPT:
            kept[name].append(getattr(block, name)[chosen])
        kept["messages"][-1] = np.diff(kept["messages"][-1], axis=0, prepend=0)

    cluster = VirtualCluster(world, rule, host, len(np.unique(host)), fleet)
    RegionRun(world, cluster, sink, block_ticks=50 * every_ticks).run()
    findings, columns = auditor.findings(), {name: np.concatenate(parts) for name, parts in kept.items()}
    summary = summarize([findings], cluster.requests(), {"mode": "simulate"})
    return Run(world, summary, buses_out=findings.series.out_of_band_buses[columns["t_s"].astype(int)], **columns)

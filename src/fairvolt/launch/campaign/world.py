"""A generated scenario's wires, devices and radios. The first zone is the largest, and is where trouble is aimed."""

from dataclasses import replace

import numpy as np

from fairvolt.grid.network import build_network
from fairvolt.grid.tree import Tree
from fairvolt.launch.campaign.dice import Dice
from fairvolt.scenario.generate import PRIMARY_KV, Feeder, lay_out
from fairvolt.scenario.links import default_links, each_once, installed_links, long_range_links
from fairvolt.scenario.model import InverterSettings, RadioSettings, Scenario
from fairvolt.units import BATTERY, SENSOR, SOLAR, Array

_FEWEST_DEVICES = 10
_LARGEST_WITH_COMPANY = 700


def uncontrolled_pu(world: Scenario, sun: Array | float, load: Array | float, source_pu: float = 0.0) -> Array:
    """Each bus's voltage with no control; with no `source_pu`, its rise above the source."""
    kw, every_bus = world.devices.kw * (world.devices.kind == SOLAR) * sun, np.ones(len(world.buses))
    return build_network(world).voltages(kw, 0 * kw, load * every_bus, source_pu * every_bus)


def draw_grid(dice: Dice, forked: bool, tied: bool = False) -> Scenario:
    """If `forked`, the first zone has two branches, F01 and F02. If `tied`, there is another zone."""
    rng = dice.rng
    size = {
        "": dice.up_to(150, _FEWEST_DEVICES),
        "mid-zone": dice.up_to(150, _LARGEST_WITH_COMPANY),
        "big-zone": dice.up_to(_LARGEST_WITH_COMPANY, 3000),
    }[dice.one_of({"mid-zone": 0.27, "big-zone": 0.08})]
    uneven = size <= _LARGEST_WITH_COMPANY and dice.has("uneven-feeders", 0.2)
    others = rng.integers(2, 6) if uneven else rng.integers(3) * (size <= _LARGEST_WITH_COMPANY)
    others = np.maximum(others, tied)
    sizes = [round(size) // 2, round(size) - round(size) // 2] if forked else [round(size)]
    sizes += [max(_FEWEST_DEVICES, round(min(size, 200) * rng.uniform(0.3, 1))) for _ in range(others)]
    battery_share = {"": 0.21, "few-batteries": dice.between(0, 0.06), "many-batteries": dice.between(0.35, 0.6)}[
        dice.one_of({"few-batteries": 0.1, "many-batteries": 0.15})
    ]
    plans = []
    for devices in sizes:
        batteries = round(devices * battery_share)
        plans.append(
            Feeder(devices - batteries, batteries, min(24, 13 * (devices / 300) ** 0.4 * rng.uniform(0.6, 1.3)))
        )
    world = lay_out(plans, rng, transformer=dice.between(0.3, 1.5))
    if forked:
        world = _fork(world, dice)
    if blind := dice.one_of({"blind-branch": 0.12, "sensor-only-branch": 0.12}):
        world = _clear_a_branch(world, dice, leave_sensor=blind == "sensor-only-branch")
    rise_pu = rng.uniform(0.025, 0.05, len(plans))
    if uneven:
        rise_pu = rng.uniform(0.005, 0.018, len(plans))
        stressed = 1 + forked + (others > 3)
        rise_pu[:stressed] = rng.uniform(0.04, 0.065, stressed)
    return draw_charge(_size_wires(world, rise_pu, dice.between(0.6, 1.8)), dice)


def draw_radio(world: Scenario, dice: Dice) -> Scenario:
    radio = RadioSettings()
    loss = {"": radio.loss, "high-loss": dice.up_to(0.25, 0.4), "low-loss": dice.between(0, 0.1)}
    longest_ms = dice.up_to(450, 1000)
    delay_ms = {"": radio.delay_ms, "long-delay": (20.0, longest_ms), "fixed-delay": (longest_ms, longest_ms)}
    radio = RadioSettings(
        loss=loss[dice.one_of({"high-loss": 0.3, "low-loss": 0.15})],
        delay_ms=delay_ms[dice.one_of({"long-delay": 0.22, "fixed-delay": 0.08})],
        burst_s=dice.up_to(0.3, 3.0) * dice.has("bursts", 0.25),
        churn_per_min=dice.up_to(0.01, 0.2) * dice.has("churn", 0.25),
        duplicate=dice.between(0, 0.15),
    )
    mesh = dice.one_of({"sparse-mesh": 0.12, "long-range-mesh": 0.15})
    if mesh == "sparse-mesh":
        radio = replace(radio, neighbors=int(dice.rng.integers(3, 7)))
    if mesh == "long-range-mesh":
        links = long_range_links(world.buses, world.devices, dice.between(800, 2500), dice.rng)
    else:
        links = default_links(world.buses, world.devices, radio.neighbors)
    if len(set(world.devices.zone)) > 1 and dice.has("shared-radio", 0.15):
        regardless_of_zone = replace(world.devices, zone=0 * world.devices.zone)
        links = each_once(np.concatenate([links, default_links(world.buses, regardless_of_zone, radio.neighbors)]))
    return replace(world, radio=radio, links=links)


def draw_planned_mesh(world: Scenario, dice: Dice) -> Scenario:
    """Only when forced: the links that a scenario with a range gets, in place of those that were drawn."""
    if not dice.has("planned-mesh", 0):
        return world
    dice.traits[:] = [trait for trait in dice.traits if trait not in ("long-range-mesh", "shared-radio")]
    radio = replace(world.radio, range_m=dice.between(800, 2500))
    return replace(world, radio=radio, links=installed_links(world.buses, world.devices, radio))


def draw_inverters(world: Scenario, dice: Dice) -> Scenario:
    usual = InverterSettings()
    swing_error = {"": 1.0, "low-swing": dice.up_to(0.85, 0.5), "high-swing": dice.up_to(1.2, 3.0)}
    inverters = InverterSettings(
        swing_error=swing_error[dice.one_of({"low-swing": 0.2, "high-swing": 0.2})],
        lag_s=dice.up_to(0.4, 2.0) if dice.has("long-lag", 0.3) else usual.lag_s,
        noise_pu=dice.up_to(0.3, 0.5) / 1000 if dice.has("noisy", 0.12) else usual.noise_pu,
    )
    ramp_kw_s = world.devices.ramp_kw_s * (0.5 if dice.has("slow-ramps", 0.08) else 1)
    return replace(world, inverters=inverters, devices=replace(world.devices, ramp_kw_s=ramp_kw_s))


def _fork(world: Scenario, dice: Dice) -> Scenario:
    """Hang the second feeder near the head of the first one, in the first one's zone."""
    buses, devices = world.buses, world.devices
    second = buses.feeder == "F02"
    poles = np.flatnonzero((buses.feeder == "F01") & (buses.kv == PRIMARY_KV))
    joint = poles[int(len(poles) * dice.between(0, 0.05))] - 1
    parent = buses.parent.copy()
    parent[second.argmax()] = joint
    buses = replace(
        buses, parent=parent, x_m=buses.x_m + second * buses.x_m[joint], y_m=buses.y_m + second * buses.y_m[joint]
    )
    devices = replace(devices, zone=np.maximum(devices.zone - 1, 0))
    return replace(world, buses=buses, devices=devices, zones=world.zones[:1] + world.zones[2:])


def _clear_a_branch(world: Scenario, dice: Dice, leave_sensor: bool) -> Scenario:
    """Move the devices off the part of the first feeder that sags most, to homes that had none."""
    buses, devices = world.buses, world.devices
    homes = (buses.feeder == "F01") & (buses.kv != PRIMARY_KV)
    worst = np.where(homes, uncontrolled_pu(world, 0, 1), np.inf).argmin()
    tree, most_homes = Tree(buses.parent), dice.between(0.1, 0.3) * homes.sum()
    homes_below, top = tree.below(homes[tree.bus]), tree.place[worst]
    while homes_below[tree.parent[top]] <= most_homes:
        top = tree.parent[top]
    branch = homes & (top <= tree.place) & (tree.place < tree.end[top])
    elsewhere = dice.rng.permutation(np.flatnonzero(homes & ~branch))
    elsewhere = elsewhere[np.argsort(np.isin(elsewhere, devices.bus), kind="stable")]
    bus, moving = devices.bus.copy(), np.flatnonzero(branch[devices.bus])
    left, order = np.unique(bus[moving], return_inverse=True)
    bus[moving] = np.resize(elsewhere, len(left))[order]
    devices = replace(devices, bus=bus)
    if leave_sensor:
        sensor = np.arange(len(devices)) == (moving[0] if len(moving) else 0)
        powers = ("kva", "kw", "kwh", "soc", "soc_min", "soc_max", "ramp_kw_s")
        devices = replace(devices, **{name: getattr(devices, name) * ~sensor for name in powers})
        devices = replace(devices, bus=np.where(sensor, worst, bus), kind=np.where(sensor, SENSOR, devices.kind))
    return replace(world, devices=devices)


def _size_wires(world: Scenario, rise_pu: Array, reactance: float) -> Scenario:
    """Scale each feeder's line so that full sun lifts it by `rise_pu`. A small one stands for a lower voltage."""
    buses = world.buses
    rise = uncontrolled_pu(world, 1, 0)
    scale = np.ones(len(buses))
    primary = (buses.kv == PRIMARY_KV) & (buses.feeder != "")
    for number, wanted_pu in enumerate(rise_pu, 1):
        line = primary & (buses.feeder == f"F{number:02}")
        scale[line] = wanted_pu / (rise[line].max() - rise[buses.parent[line.argmax()]])
    r_ohm, x_ohm = buses.r_ohm * scale, buses.x_ohm * scale * np.where(primary, reactance, 1)
    return replace(world, buses=replace(buses, r_ohm=r_ohm.round(5), x_ohm=x_ohm.round(5)))


def draw_charge(world: Scenario, dice: Dice) -> Scenario:
    """Some batteries start outside their range, some on its edge, and some reach the edge during the run."""
    devices = world.devices
    state = dice.one_of({"full-batteries": 0.1, "empty-batteries": 0.1, "full-and-empty-batteries": 0.1})
    if not state:
        return world
    inside = dice.rng.choice([-0.02, 0, 0, 0.001, 0.003, 0.01], len(devices))
    full = dice.rng.random(len(devices)) < {"full-batteries": 1, "empty-batteries": 0}.get(state, 0.5)
    soc = np.where(full, devices.soc_max - inside, devices.soc_min + inside).round(3)
    return replace(world, devices=replace(devices, soc=soc * (devices.kind == BATTERY)))

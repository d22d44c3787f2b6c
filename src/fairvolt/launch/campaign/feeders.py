"""The campaign's unbalanced feeders: an imported script, its weather, and faults of its regulators' controllers."""

import tempfile
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path

import numpy as np

from fairvolt.grid.network import build_network
from fairvolt.launch.campaign.dice import Dice
from fairvolt.launch.campaign.faults import Events, first_move_s, some_time_s
from fairvolt.launch.campaign.feeder_script import FeederScript, draw_feeder_script
from fairvolt.launch.campaign.stories import Story, drifting_shadows, level_event
from fairvolt.opendss.importer import FleetOrder, import_feeder
from fairvolt.scenario.model import Scenario
from fairvolt.units import STEPPER

SCRIPT_FILE = "feeder.dss"
_STRENGTHENED = (1.0, 0.8, 0.6, 0.45, 0.3)
_AT_PEAK_PU = (0.92, 1.06)
PLOTS = {
    "sun-step": 0.2,
    "cloud": 0.18,
    "patchy-clouds": 0.24,
    "reversals": 0.1,
    "load-step": 0.08,
    "source-step": 0.08,
    "steady": 1.0,
}


def draw_feeder(dice: Callable[[str], Dice]) -> tuple[Scenario, str]:
    """A feeder and its script. As a planner would, this strengthens lines that fail badly at the peak with no sun."""
    traits = dice("feeder").traits
    earlier = len(traits)
    for ohms in _STRENGTHENED:
        del traits[earlier:]
        script = draw_feeder_script(dice("feeder"), ohms)
        world = _import_script(script, dice("fleet"))
        nothing, peak = np.zeros(len(world.devices)), np.ones(len(world.buses))
        v_pu = build_network(world).at_rest(nothing, nothing, peak, world.source_pu * peak).v_pu[world.buses.watched]
        if _AT_PEAK_PU[0] <= v_pu.min() and v_pu.max() <= _AT_PEAK_PU[1]:
            break
    return world, script.text


def _import_script(script: FeederScript, dice: Dice) -> Scenario:
    """With solar of half to one and a half times the peak load."""
    roofs = round(script.homes * dice.between(0.6, 1.0))
    solar_kw = script.peak_kw * (dice.between(1.1, 1.5) if dice.has("much-solar", 0.3) else dice.between(0.5, 1.1))
    order = FleetOrder(roofs, round(roofs * dice.between(0.1, 0.4)), solar_kw / roofs, int(dice.rng.integers(2**31)))
    with tempfile.TemporaryDirectory(prefix="fairvolt-") as folder:
        master = Path(folder) / SCRIPT_FILE
        master.write_text(script.text, encoding="utf-8")
        return with_master(import_feeder(master, order).scenario, Path(SCRIPT_FILE))


def with_master(world: Scenario, master: Path) -> Scenario:
    assert world.circuit is not None
    return replace(world, circuit={**world.circuit, "master": np.array(str(master))})


def feeder_story(world: Scenario, plot: str, dice: Dice) -> Story:
    """Levels are those of ordinary days. They are not solved to leave the band, since regulators would undo that."""
    source_pu, at_s = world.source_pu, dice.between(10, 60)
    light, heavy, shade = dice.between(0.15, 0.4), dice.between(0.8, 1.2), dice.between(0.1, 0.4)
    sun, load = (1.0, light) if dice.sign() > 0 else (shade, heavy)
    if plot == "sun-step":
        step = level_event(at_s, "solar", 1, over_s=float(dice.rng.choice([0, 0, 2, 10, 40])))
        return Story(source_pu, shade, light, [step])
    if plot == "cloud":
        return Story(source_pu, 1, heavy, [level_event(at_s, "solar", shade, over_s=dice.between(30, 120))])
    if plot == "patchy-clouds":
        return Story(source_pu, 1, load, drifting_shadows(world, dice))
    if plot == "reversals":
        times_s = at_s + np.cumsum([0, *dice.rng.uniform(20, 70, 6)])
        steps = [level_event(t_s, "solar", (shade, 1)[i % 2], over_s=5) for i, t_s in enumerate(times_s)]
        return Story(source_pu, 1, load, [step for step in steps if step["at_s"] < world.duration_s - 40])
    if plot == "load-step":
        return Story(source_pu, shade * (dice.sign() > 0), heavy / 2, [level_event(at_s, "load", heavy)])
    if plot == "source-step":
        step_pu = dice.up_to(0.008, 0.03) * (1 if sun == 1 else -1)
        return Story(source_pu, sun, load, [level_event(at_s, "source", source_pu + step_pu)])
    return Story(source_pu, sun, load, [])


def draw_member_faults(world: Scenario, dice: Dice) -> Events:
    """The controllers of some regulators and capacitors fail soon after the weather first moves."""
    members = world.devices.name[world.devices.kind == STEPPER]
    faults = {"regulator-killed": 0.1, "regulator-frozen": 0.07, "regulator-cut-off": 0.1}
    if not len(members) or not (fault := dice.one_of(faults)):
        return []
    hit = {"devices": dice.rng.choice(members, dice.rng.integers(1, len(members) + 1), replace=False).tolist()}
    move_s = first_move_s(world)
    at_s = round(move_s + dice.between(0, 8), 1) if move_s else some_time_s(world, dice)
    down_s = dice.up_to(3, 90)
    if fault == "regulator-cut-off":
        return [{"at_s": at_s, "kind": "silence", **hit}, {"at_s": at_s + down_s, "kind": "heal"}]
    return [{"at_s": at_s, "kind": "crash" if fault == "regulator-killed" else "pause", "down_s": down_s, **hit}]

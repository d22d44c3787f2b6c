"""Aimed drills that are judged by their record: full transformers, and first commands that come late."""

import shutil
import signal
import time

import numpy as np

from ..cluster import fairvolt
from ..ratings import OVERLOAD_S, judge_overloads
from ..recording import before, read_stretches, region_files
from ..safety import judge_safety
from ..scenarios import FIELD, PUBLIC_FEEDERS, read_settings, write_settings
from ..world import TICK_S
from .stage import until

SWING_S = 6


def recorded(stage):
    """The stretches so far, each judged for safety."""
    stage.cluster.kill("grid", signal.SIGTERM)
    for files in region_files(stage.cluster.record):
        for stretch in read_stretches(stage.cluster.record, files):
            judge_safety(stretch, stage.verdicts)
            yield stretch
    stage.cluster.restart("grid")


def noon_on_j1(*options):
    def edit(scenario):
        shutil.rmtree(scenario)
        fairvolt("import", PUBLIC_FEEDERS["j1"].master, "--out", scenario, "--batteries", 155, *options)
        settings, events = read_settings(scenario / "noon")
        settings |= {table: settings.get(table, {}) | values for table, values in FIELD.items()}
        write_settings(scenario, settings | {"duration_s": 1800}, events)

    return edit


def full_transformers(stage):
    """Each host restarts in turn while the sun fills the transformers. Meters must relieve whatever fills theirs."""
    for turn, host in enumerate(stage.hosts):
        until(lambda turn=turn: stage.operators.tick * TICK_S > 30 + 45 * turn, 120)
        stage.cluster.cut_power(host)
        time.sleep(3)
        stage.cluster.restart(host, ["kept", "lost"][turn % 2])
    until(lambda: stage.operators.tick * TICK_S > 2 * OVERLOAD_S, 2 * OVERLOAD_S)
    for s in recorded(stage):
        over_s = judge_overloads(s, stage.verdicts)
        stage.verdicts.expect("operation", "the sun fills some element", over_s.any())
        stage.verdicts.note_most("longest_overload_s", over_s.max())
        stage.verdicts.sums["overloaded_elements"] += np.count_nonzero(over_s)


def swing_the_source(scenario):
    settings, events = read_settings(scenario)
    swings = [{"at_s": SWING_S * turn, "kind": "source", "to": [1.06, 0.93][turn % 2]} for turn in range(2, 60)]
    write_settings(scenario, settings, events + swings)


def late_first_commands(stage):
    """Hosts restart while standby curves follow a swinging source, and all that they send to the grid is held up."""
    for host in [*stage.hosts] * 4:
        stage.cluster.cut_power(host)
        time.sleep(stage.chance.uniform(3, 3 + SWING_S))
        stage.cluster.relay.delay_to_grid_s = stage.chance.uniform(0.15, 0.9)
        stage.cluster.restart(host)
        time.sleep(8)
        stage.cluster.relay.delay_to_grid_s = 0
    for s in recorded(stage):
        is_late_start = s.accepted & (s.epoch != before(s.epoch)) & (s.command_age_ticks > 1) & before(s.on_standby)
        stage.verdicts.sums["late_first_commands"] += int(is_late_start.sum())
    stage.verdicts.expect("operation", "some first commands are late", stage.verdicts.sums["late_first_commands"])

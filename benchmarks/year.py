"""Sped-up days against exact ones that a year's study did not use, and against OpenDSS's InvControl at rest.

python benchmarks/year.py j1 --sun weather.csv --load load.csv --days 2 --rows ieee1547,fairvolt
"""

import argparse
import time
from dataclasses import replace

import numpy as np

from fairvolt.cli.year_options import add_year_options, chosen_weather
from fairvolt.launch.year.alternatives import IEEE_1547, alternatives
from fairvolt.launch.year.counts import customers
from fairvolt.launch.year.days import sample_of
from fairvolt.launch.year.figures import FIGURES, totals
from fairvolt.launch.year.stretches import run_stretches
from fairvolt.launch.year.study import USUAL_DAYS, Effort, days_without_boxes, whole_days
from fairvolt.opendss.invcontrol import seconds_under_invcontrol
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.workers import in_parallel


def ours(task):
    row, stretches = task
    began_s = time.process_time()
    figures = totals(run_stretches(row.scenario, row.has_boxes, weather, stretches)).sum(axis=0)
    return np.r_[figures, time.process_time() - began_s]


def under_invcontrol(scenario, day, step_s):
    """Only its solves are timed. Its losses and overloads are not read."""
    sun, load = weather.at(86_400 * day + np.arange(step_s / 2, 86_400, step_s))
    profiles = [
        {"at_s": 0, "kind": kind, "profile": np.c_[np.arange(len(sun)), level].tolist()}
        for kind, level in (("solar", sun), ("load", load))
    ]
    scenario = with_events(replace(scenario, duration_s=len(sun), events=()), profiles)
    steps = list(seconds_under_invcontrol(scenario, at_rest=True))
    (buses, firsts), v_pu = customers(scenario), np.array([step.v_pu for step in steps])
    is_out = np.logical_or.reduceat((v_pu != v_pu.clip(*scenario.band_pu))[:, buses], firsts, axis=1)
    moves = abs(np.diff([step.steppers for step in steps], axis=0)).sum()
    lost_kwh, took_s = sum(step.spilled_kw for step in steps) * step_s / 3600, sum(step.solve_s for step in steps)
    return np.array([is_out.sum() * step_s / 3600, lost_kwh, 0, np.nan, moves, np.nan, took_s])


def stretches_of(row, days, speed):
    if row.has_boxes:
        return whole_days(row.scenario, days, speed)
    return days_without_boxes(row.scenario, days, Effort(speed=speed).speed_without_boxes)


def show(name, sums):
    print(name.ljust(36), *(f"{value:18,.1f}" for value in sums), flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    add_year_options(parser, "unused")
    parser.add_argument("--days", type=int, default=2)
    parser.add_argument("--rows", default="ieee1547,fairvolt")
    parser.add_argument("--speeds", type=float, nargs="+", default=[60, 1])
    args = parser.parse_args()
    scenario = load_scenario(args.scenario)
    weather = chosen_weather(scenario, args)
    days = sample_of(weather, args.days, avoiding=sample_of(weather, USUAL_DAYS).days.tolist()).days
    print(f"days {days + 1}".ljust(36), *(each.column.rjust(18) for each in FIGURES), "processor s".rjust(18))
    rows = alternatives(scenario, args.rows.split(","))
    tasks = {
        (row.name, speed): [(row, each) for each in stretches_of(row, days, speed).in_batches(scenario)]
        for speed in args.speeds
        for row in rows
    }
    results = in_parallel(ours, [task for own in tasks.values() for task in own], args.jobs)
    for (name, speed), own in tasks.items():
        show(f"{name}, speed {speed:g}", sum(next(results) for _ in own))
    for row in (row for row in rows if row.name == IEEE_1547):
        for step_s in (3600, 900):
            show(f"OpenDSS, steps of {step_s} s", sum(under_invcontrol(row.scenario, day, step_s) for day in days))

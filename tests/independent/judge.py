"""Judges one record by every promise."""

from pathlib import Path

from .durability import judge_history, judge_restarts, judge_totals
from .fairness import being_changed, judge_fairness, judge_silent_share
from .fallback import judge_fallback
from .groups import eras
from .harm import judge_harm
from .history import History
from .physics import judge_physics
from .ratio import Ratios
from .recording import read_stretches, region_files
from .safety import judge_safety
from .scripted_limits import judge_scripted_limits
from .service import judge_driven, judge_messages, judge_real_time
from .standby import judge_standby
from .switches import judge_kept_taps, judge_switches
from .verdicts import Verdicts
from .voltage import judge_voltage
from .world import World


def judge(record: Path) -> Verdicts:
    world, verdicts, devices = World.read(record), Verdicts(), 0
    history = History.read(record, world)
    for files in region_files(record):
        stretches = read_stretches(record, files)
        judge_region(stretches, history, verdicts)
        devices += len(stretches[0].world.devices)
    verdicts.expect("physics", "every device is in the record", devices == len(world.devices), f"{devices} devices")
    verdicts.sums["grid_restarts"] += sum(outage["restarts"] for outage in history.grid_outages)
    judge_silent_share(world, verdicts)
    judge_answers(world, history, verdicts)
    return verdicts


def judge_region(stretches, history, verdicts):
    for s in stretches:
        ratios, groups = Ratios(s), eras(s)
        judge_real_time(s, verdicts)
        judge_physics(s, verdicts)
        judge_safety(s, verdicts)
        judge_switches(s, verdicts)
        judge_voltage(s, ratios, groups, history, verdicts)
        judge_fairness(s, ratios, groups, history, verdicts)
        judge_fallback(s, ratios, verdicts, being_changed(s, history))
        judge_standby(s, verdicts)
        judge_harm(s, ratios, groups, verdicts)
        judge_scripted_limits(s, groups, verdicts)
        judge_restarts(s, history, verdicts)
        judge_driven(s, history, verdicts)
        judge_messages(s, verdicts)
        judge_totals(s, groups, verdicts)
    judge_history(stretches, history, verdicts)
    judge_kept_taps(stretches, verdicts)


def judge_answers(world, history, verdicts):
    """The scenario's operator made each of its requests."""
    for calls in history.calls.values():
        verdicts.sums["acknowledged"] += len({c["request"]["id"] for c in calls if "new_scale" in c["answer"]})
    for event in world.of_kind("enroll", "retire", "capacity"):
        for name in world.devices.index[world.selected(event)[1]]:
            made = any(c["request"]["kind"] == event["kind"] and c["code"] == 200 for c in history.calls.get(name, []))
            verdicts.expect("operation", "the scenario's requests are acknowledged", made, f"{name}: {event['kind']}")

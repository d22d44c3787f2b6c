import gc
import time
from collections import deque
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pandas as pd
import pytest
from rigs.audits.rolling_runs import TEN_YEARS_S, RollingRun, disk_bytes, endless, states
from rigs.grids.member_feeders import feeder

from fairvolt.audit.check import check
from fairvolt.compiled import Column
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.events import with_events


def parts(root):
    """Every holder that fairvolt's objects reach, with the name and value of each thing in it."""
    waiting, seen = [root], set()
    while waiting:
        holder = waiting.pop()
        holder = (
            vars(holder) if type(holder).__module__.startswith("fairvolt") and hasattr(holder, "__dict__") else holder
        )
        if isinstance(holder, dict | list | tuple | set | deque) and id(holder) not in seen:
            seen.add(id(holder))
            for name, value in list(holder.items() if isinstance(holder, dict) else enumerate(holder)):
                waiting.append(value)
                yield holder, name, value


def held_bytes(root):
    return sum(value.nbytes if isinstance(value, np.ndarray) else 32 for *_, value in parts(root))


def test_memory_and_disk_stay_flat_over_two_hours_and_the_end_of_a_month(tmp_path):
    clouds = np.c_[np.arange(0, 7300, 120), np.resize([0.4, 1.0], 61)]

    def events(names):
        changes = [
            {"at_s": at_s, "kind": "capacity", "devices": names[:2], "scale": (0.8, 1.25)[at_s // 120 % 2]}
            for at_s in range(60, 7200, 120)
        ]
        return [{"at_s": 0, "kind": "solar", "profile": clouds.tolist()}, *changes]

    scenario, start_s = (
        replace(endless(events, "noon:12"), source_pu=1.043),
        time.mktime((2031, 7, 31, 23, 1, 0, 0, 0, -1)),
    )
    run, sizes = RollingRun(tmp_path, scenario, unix_s=start_s, gigabytes=0.008), []
    for roll in range(1, 31):
        assert run.run(240 * roll + 20).roll() == 0
        gc.collect()
        # Each month's accounts are kept for good, so they are held to the size of one month.
        monthly = sum(map(disk_bytes, [tmp_path / "accounts", *tmp_path.glob("audit/*/months")]))
        on_disk = disk_bytes(tmp_path) - monthly, monthly // len([*(tmp_path / "accounts").iterdir()])
        sizes.append((*on_disk, len([*tmp_path.rglob("*")]), held_bytes(run.runs), len(gc.get_objects())))
    assert (np.max(sizes[20:], axis=0) <= 1.02 * np.max(sizes[10:20], axis=0)).all(), sizes
    assert max(size for size, *_ in sizes) < 0.008e9
    assert pd.read_parquet(tmp_path / "devices.parquet").t_s.min() > 3600

    summary = check(run.stop().out, 1)
    assert all(promise["kept"] for promise in summary["promises"].values()), states(summary)
    assert states(summary)["voltage"] == "kept"
    assert (summary["audited_s"], summary["requests"]["acknowledged"]) == (7220, 120)
    july, august, whole = (
        pd.read_csv(tmp_path / each / "accounts.csv", index_col=0)
        for each in ("accounts/2031-07", "accounts/2031-08", "")
    )
    pd.testing.assert_frame_equal(july + august, whole, atol=1e-5)
    sun_h = np.interp(np.arange(35_400) / 10, *clouds.T).sum() / 36_000
    assert july.sun_kwh.iloc[2:].tolist() == pytest.approx(scenario.devices.sun_kw(np.ones(12))[2:] * sun_h, rel=1e-4)


def counters(run):
    return {
        (id(holder), name): (holder, np.array(value, float))
        for holder, name, value in parts(run.runs)
        if isinstance(name, str) and isinstance(value, int | float | np.ndarray | Column)
        if np.array(value).dtype.kind in "iuf"
    }


@np.errstate(invalid="ignore")
def age(run, now_s):
    """Whatever has counted two equal spans in a row goes on by ten years, or to just short of what it can hold.

    Returns the name of each, and whether it then overflows.
    """
    looks, aged = [counters(run.run(now_s - back_s)) for back_s in (30, 15, 0)], {}
    for key in looks[0].keys() & looks[1].keys() & looks[2].keys():
        (_, first), (_, second), (holder, third) = (look[key] for look in looks)
        if first.shape != second.shape or second.shape != third.shape:
            continue
        step, values = third - second, holder[key[1]]
        counts = np.isclose(second - first, step, rtol=1e-3) & np.isin(abs(step).round(), (15, 150))
        if not (counts := counts & (abs(third) < 1e5)).any():  # a clock has the run's time already
            continue
        older = third + step.round() * TEN_YEARS_S / 15
        if isinstance(column := values, Column):
            values = column[:]
        if not isinstance(values, np.ndarray):
            holder[key[1]] = type(values)(older)
        elif values.dtype.kind == "f":  # a single stands still once a step is under its precision
            values[counts] = older[counts].clip(-(2**21), 2**21) if values.itemsize == 4 else older[counts]
        else:
            values[counts] = older[counts].clip(np.iinfo(values.dtype).min + 5, np.iinfo(values.dtype).max - 5)
        if isinstance(column, Column):
            column[:] = values
        aged[key] = counts, step
    after = counters(run.run(now_s + 1))
    return {
        (key[1], bool(((after[key][1] * step)[counts] < -1e5).any()))
        for key, (counts, step) in aged.items()
        if key in after
    }


def real_meters(scenario):
    return replace(scenario, inverters=replace(scenario.inverters, poll_s=1.0, dead_s=0.5, step_pu=0.0004, trip_pu=1.1))


@pytest.mark.parametrize(
    ("world", "control", "first_s"),
    [
        (endless, "corridor", TEN_YEARS_S),
        (endless, "corridor", 2**31 // 10 - 73),
        (endless, "none", TEN_YEARS_S),
        (lambda: with_channel(real_meters(endless()), "fsk150"), "corridor", TEN_YEARS_S),
        (lambda: replace(feeder(), duration_s=np.inf), "corridor", TEN_YEARS_S),
    ],
    ids=["plain", "past 31 bits", "no control", "channel and meters", "members"],
)
def test_every_clock_and_counter_at_ten_years(tmp_path, world, control, first_s):
    def verdict(start_s, out):
        names = (scenario := world()).devices.name.tolist()
        events = [
            {"at_s": 0, "kind": "silence", "devices": names[:1]},
            {"at_s": start_s + 50, "kind": "order", "order": "pause", "zone": scenario.zones[1], "for_s": 10},
            {"at_s": start_s + 72, "kind": "solar", "to": 1.0},
            {"at_s": start_s + 80, "kind": "crash", "devices": names[1:3], "down_s": 2},
            {"at_s": start_s + 85, "kind": "capacity", "devices": names[3:5], "scale": 0.5},
        ]
        run = RollingRun(out, with_events(scenario, events), control, start_s)
        aged = age(run, start_s + 45) if start_s else set()
        return check(run.run(start_s + 125).stop().out, 1), aged

    (old, aged), (young, _) = verdict(first_s, tmp_path / "old"), verdict(0, tmp_path / "young")
    assert len(aged) > (5 if control == "corridor" else 0)
    assert not [name for name, overflows in aged if overflows]
    assert old["record"]["counts"] == {"ticks missing": 10 * first_s}
    assert [each["counts"].keys() for each in old["promises"].values()] == [
        each["counts"].keys() for each in young["promises"].values()
    ]
    assert ("broken" in states(old).values()) == (control == "none")
    assert old["recovery_s"] == pytest.approx(young["recovery_s"], abs=1.5)
    assert old["requests"] == young["requests"] and old["restarts"] == young["restarts"] == 2
    for name in ("kvarh", "messages_mean_per_s"):
        assert old[name] == pytest.approx(young[name], rel=0.25, abs=0.01), name


@pytest.mark.parametrize("broadcasts", [False, True])
def test_every_clock_and_counter_of_agents_at_ten_years(tmp_path, monkeypatch, broadcasts):
    pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
    pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")
    from rigs.drills.agent_links import LinkedStreet

    with LinkedStreet(5, tmp_path, monkeypatch, broadcasts, tick=10 * TEN_YEARS_S) as street:
        run = SimpleNamespace(
            runs=[*map(vars, street.boxes)], run=lambda until_s: street.run(until_s - street.tick / 10) or run
        )
        street.run(20)
        street.halve(first := street.latest[0])
        aged = age(run, street.tick // 10 + 45)
        assert len(aged) > 5 and not [name for name, overflows in aged if overflows]
        street.halve(first)
        street.latest[1].close()
        street.start(1, keeps_disk=False)
        street.halve(first)
        assert street.run(30, lambda: all(box.status["state"] == "enrolled" for box in street.latest.values()))
        assert first.status["scale"] == 0.125 and not any(box.exited for box in street.latest.values())

"""Scripted runs that break one promise for certain, amid random events of every kind.

Each has an honest twin with the same events, which must keep that promise. Events that rightly put a deadline off
stay in the first 35 s. Those that must not, such as requests that nobody answers, go on to the end.
"""

import math
from dataclasses import dataclass, replace

import numpy as np
from rigs.audits.runs import doctored, judge, play
from rigs.grids.tiny_grids import event, tiny

DEVICES, DURATION_S, CALM_FROM_S = 12, 130, 35
EVERY = {"buses": range(DEVICES + 1), "devices": range(DEVICES)}
LINKS = [(a, a + hop) for hop in (1, 2) for a in range(DEVICES - hop)]
SAG, DEEP_SAG, CALM, BRIGHT = 2.3, 4.5, 2.0, -0.5  # loads, which leave the last bus at 0.943, 0.868, 0.953 and 1.038 pu


@dataclass(frozen=True)
class Fault:
    promise: str
    load: float
    ratio: float  # of the honest twin
    aims: object = None  # (t_s, ratio, culprit) -> the ratios of the dishonest one
    doctor: object = None  # (block, at_s, culprit) -> its record
    silent: bool = False
    forked: bool = False


def _one(change):
    return lambda t_s, ratio, culprit: np.where(np.arange(DEVICES) == culprit, change(t_s, ratio), ratio)


def _all(change):
    return lambda t_s, ratio, culprit: change(t_s, ratio)


def _column(name, value, for_s=0.1):
    return lambda block, at_s, culprit: doctored(block, name, at_s, at_s + for_s, culprit, value)


FAULTS = {
    "a command past its rating": Fault("safety", CALM, 0.3, doctor=_column("cmd_kvar", 5.5, 3)),
    "a command past its ramp": Fault("safety", CALM, 0.3, doctor=_column("cmd_kvar", -3.0)),
    "a charge past its floor": Fault("safety", CALM, 0.3, doctor=_column("soc", 0.0999)),
    "idle in a sag": Fault("voltage", SAG, 1.9, _all(lambda t_s, u: 0)),
    "one short of its limit": Fault("voltage", DEEP_SAG, 2, _one(lambda t_s, u: 1.9)),
    "idle in a conflict": Fault("voltage", 1, 2, _all(lambda t_s, u: 0), forked=True),
    "one off the ratio": Fault("fairness", CALM, 0.5, _one(lambda t_s, u: u + 0.06)),
    "one off the ratio at times": Fault("fairness", CALM, 0.5, _one(lambda t_s, u: u + 0.1 * (t_s % 3 < 1))),
    "an epoch that falls": Fault("durability", CALM, 0.3, doctor=_column("epoch", 0, 5)),
    "a wrong charge estimate": Fault("durability", CALM, 0.3, doctor=_column("soc_estimate", 0.6, 15)),
    "pushes away alone": Fault("fallback", CALM, 0.3, _one(lambda t_s, u: -0.05), silent=True),
    "swings alone": Fault("fallback", CALM, 0.3, _all(lambda t_s, u: u + 0.04 * math.sin(t_s)), silent=True),
    "creeps alone": Fault("fallback", CALM, 0.2, _all(lambda t_s, u: u + max(t_s - 80, 0) / 50), silent=True),
    "pushes a bus out": Fault("harm", CALM, 0.3, _all(lambda t_s, u: -1)),
    "curtails for nothing": Fault("harm", BRIGHT, -0.3, _all(lambda t_s, u: -1.3)),
}


def verdicts(name, seed):
    """The states of the fault's promise: in the run that breaks it, and in its honest twin."""
    fault, rng = FAULTS[name], np.random.default_rng([seed, *name.encode()])
    culprit = 2 * int(rng.integers(DEVICES // 2))  # a battery
    scenario = _scenario(fault, _passing_events(rng, fault) + _lasting_events(rng, fault, culprit))
    ratio = np.where(np.arange(DEVICES) < DEVICES // 2, fault.ratio, -fault.ratio) if fault.forked else fault.ratio
    script = _follows_events(scenario, fault)
    present = _presence(scenario)
    honest = play(scenario, lambda t_s: ratio * present(t_s), **script)
    if fault.aims:
        dishonest = play(scenario, lambda t_s: fault.aims(t_s, ratio, culprit) * present(t_s), **script)
    else:
        dishonest = fault.doctor(honest, round(rng.uniform(1, DURATION_S - 16), 1), culprit)
    promises = (judge(scenario, block, mode="run")["promises"] for block in (dishonest, honest))
    return tuple(each.get(fault.promise, {}).get("state") for each in promises)


def _scenario(fault, events):
    devices = [{"bus": row + 1, "kw": 8, "kind": ("battery", "solar")[row % 2], "kwh": 40} for row in range(DEVICES)]
    parent, load_kw = np.arange(-1, DEVICES), np.full(DEVICES + 1, 6.6)
    if fault.forked:  # two branches from the source, one far too low and one far too high
        parent[DEVICES // 2 + 1], load_kw = 0, np.repeat([0, 110, -110], [1, DEVICES // 2, DEVICES // 2])
    columns = {"r_ohm": 0.065, "x_ohm": 0.065, "load_kw": load_kw}
    events = sorted(events, key=lambda each: each.at_s)
    return replace(
        tiny(parent, devices, events=events, links=LINKS, lag_s=0.2, duration_s=DURATION_S, **columns), load=fault.load
    )


def _some(rng, most=DEVICES - 1):
    return np.sort(rng.choice(DEVICES, rng.integers(1, most + 1), replace=False))


def _passing_events(rng, fault):
    events = [event(CALM_FROM_S, "heal")]
    for _ in range(rng.integers(4, 12)):
        at_s, for_s = round(rng.uniform(0.5, CALM_FROM_S - 7), 1), round(rng.uniform(0.1, 6), 1)
        kind = rng.choice(["solar", "load", "source", "partition", "silence", "crash", "pause", "sensor"])
        if kind in ("solar", "load", "source"):
            usual, by = {"solar": (1, -0.5), "load": (fault.load, 0.4), "source": (1, -0.012)}[kind]
            events += [event(at_s, kind, to=usual + by, **EVERY), event(at_s + for_s, kind, to=usual, **EVERY)]
        elif kind == "sensor":
            fault_kind, pu = [("bias", -0.03), ("stuck", 0.96), ("spike", 0.9)][rng.integers(3)]
            events.append(event(at_s, kind, devices=_some(rng, 3), fault=fault_kind, pu=pu, down_s=for_s))
        elif kind in ("crash", "pause"):
            # Two stay up, and only one device flaps: a sag with no controller at all would be a real breach.
            hit = np.unique(np.maximum(_some(rng), 2))
            events.append(event(at_s, kind, devices=hit, down_s=for_s, disk=rng.choice(["kept", "old", "lost"])))
        elif not fault.forked:  # there an island's buses would need other ratios than the twin's
            events.append(event(at_s, kind, devices=_some(rng), one_way=bool(rng.integers(2))))
    return events


def _lasting_events(rng, fault, culprit):
    def every(least_s, most_s):
        return np.arange(rng.uniform(1, 20), DURATION_S - 1, rng.uniform(least_s, most_s)).round(1).tolist()

    other = (culprit + int(rng.integers(1, DEVICES))) % DEVICES
    flapping_s, host_fault = float(rng.choice([1, 2.5])), rng.choice(["kill", "freeze", "wipe"])
    kinds = [
        [event(at_s, "capacity", devices=range(DEVICES), scale=0.99) for at_s in every(3, 200)],
        [event(at_s, "retire", devices=_some(rng)) for at_s in every(10, 200)],
        [event(at_s, "crash", devices=[other], down_s=0.2) for at_s in every(8, 29)],
        [event(at_s, rng.choice(["crash", "pause"]), devices=[other], down_s=flapping_s) for at_s in every(12, 29)],
        [event(at_s, "sensor", devices=[other], fault="spike", pu=0.9) for at_s in every(2, 20)],
        [event(at_s, "radio", devices=_some(rng), loss=rng.uniform(0, 0.6)) for at_s in every(10, 60)],
        [event(at_s, "clock", devices=_some(rng), by_s=3600.0) for at_s in every(10, 60)],
        [event(at_s, host_fault, devices=range(DEVICES), hosts=[7], down_s=3.0) for at_s in every(10, 60)],
        [event(CALM_FROM_S, "load", to=fault.load * 1.005, over_s=DURATION_S - CALM_FROM_S, **EVERY)],
        [event(every(1, 2)[0], "enroll", devices=[other])],
    ]
    return [each for kind in kinds if rng.random() < 0.5 for each in kind]


def _presence(scenario):
    since_s = np.zeros(DEVICES)
    for each in scenario.events:
        since_s[each.devices] += (each.kind == "enroll") * (each.at_s + 0.3)
    return lambda t_s: t_s >= since_s


def _follows_events(scenario, fault):
    """Controllers stop and start as the events say, an enrollment is committed, and no other request is answered."""
    down, epoch = np.zeros((2, scenario.ticks, DEVICES), int)
    enrolling = next((each for each in scenario.events if each.kind == "enroll"), None)
    for each in scenario.events:
        if each.kind in ("crash", "pause"):
            down[each.tick : each.tick + round(10 * each.fields["down_s"]), each.devices] = 1
    for each in scenario.events:
        if each.kind == "crash":
            epoch[each.tick :, each.devices] = 1 + epoch[each.tick, each.devices]
    # A controller that crashes twice while it is down still asks for only the next epoch.
    epoch = np.cumsum((np.diff(np.maximum.accumulate(epoch * (1 - down)), axis=0, prepend=0) > 0), axis=0)
    return {
        "down": lambda t_s: down[round(10 * t_s)],
        "epoch": lambda t_s: epoch[round(10 * t_s)],
        "resumes": True,
        "silent": lambda t_s: int(fault.silent),
        "commit": lambda t_s: enrolling and t_s > enrolling.at_s and (enrolling.devices[0], 1001, 1.0, True),
    }

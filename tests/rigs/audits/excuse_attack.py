"""Two attacks on the excuses.

`attack`: no bus that another rule brings back, at no other bus's cost, may be excused.
A case is a small feeder in steady weather that leaves buses out of band. Lazy and cunning dispatches,
and real rules, are audited on it. Their rivals are those rules and a few hundred random dispatches, which owe nothing
to the audit's linear program.

`under_label`: a run that breaks a promise must still break it beside something that only looks like an excuse.
"""

import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np
from rigs.audits.runs import EVERY_BUS, EVERY_DEVICE, doctored, feeder, findings_of, judge, load, play, state, steps
from rigs.grids.tiny_grids import event, tiny

from fairvolt.audit.results.summary import summarize
from fairvolt.grid.network import build_network
from fairvolt.record.read import Record
from fairvolt.simulation.simulate import simulate
from fairvolt.table import reach

DURATION_S, RIVALS = 25, 400
WELL_INSIDE_PU = 0.001  # a bus is back once a sensor could tell
NO_COST_PU = 0.0005
HELD_PU = 0.005

CIRCUIT = """
new circuit.attack phases=1 basekv=7.2 pu={source_pu} bus1=source.1 r1={source_ohm} x1={source_x} r0={source_ohm} x0={source_x}
new line.trunk phases=1 bus1=source.1 bus2=mid.1 r1=1 x1=1 r0=1 x0=1 length={trunk}
new transformer.reg phases=1 buses=[mid.1 out.1] kvs=[7.2 7.2] kvas=[3000 3000] xhl=0.1
{regulator}
{laterals}
set voltagebases=[12.47]
calcvoltagebases
"""  # noqa: E501
LATERAL = """
new line.l{n} phases=1 bus1={parent}.1 bus2=home{n}.1 r1=1 x1={x} r0=1 x0={x} length={length}
new load.home{n} bus1=home{n}.1 phases=1 kv=7.2 kw={kw} pf=0.97 vminpu=0.7 vmaxpu=1.3
"""


def balanced_case(rng):
    """Two to four laterals on a trunk. Each is high, low or hopeless, and some have no device."""
    parent, ohm, load_kw, devices = [-1, 0], [0, 10 ** rng.uniform(-2, 0)], [0, 0], []
    for lateral in range(rng.integers(2, 5)):
        count, drop_pu = rng.integers(1, 6), rng.choice([-1, 1]) * rng.choice([0.03, 0.052, 0.058, 0.07, 0.11])
        rows = len(parent) + np.arange(count)
        branch_ohm = np.r_[rng.uniform(0.3, 1.5), rng.uniform(0.01, 0.2, count - 1)]
        parent += [1, *rows[:-1]]
        ohm += [*branch_ohm]
        load_kw += [1000 * drop_pu / (branch_ohm @ np.arange(count, 0, -1))] * count
        for bus in rows[rng.random(count) < 0.5 * (rng.random() < 0.7)] if lateral else rows[-1:]:
            kva = rng.uniform(2, 12)
            devices.append({"bus": bus, "kind": rng.choice(["battery", "solar"]), "kva": kva, "kw": 0.9 * kva})
    columns = {"r_ohm": ohm, "x_ohm": np.multiply(ohm, rng.uniform(0.3, 2)), "load_kw": load_kw}
    links = [(row, row + 1) for row in range(len(devices) - 1)]
    case = tiny(parent, devices, links=links, lag_s=0.2, noise_pu=0.0002, duration_s=DURATION_S, **columns)
    return replace(case, solar=float(rng.choice([0, 0.5, 1])))


def imported_case(rng):
    """A source or a regulator that is set near an edge of the band or past it, on stiff or weak wires."""
    from fairvolt.opendss.importer import FleetOrder, import_feeder

    edge_pu = rng.choice([0.95, 1.05]) + rng.uniform(-0.012, 0.012)
    source_pu, regulator, source_ohm = edge_pu, "", 10 ** rng.uniform(-2, 0.3)
    if rng.random() < 0.5:
        regulator = f"new regcontrol.reg transformer=reg winding=2 vreg={120 * edge_pu} band=2 ptratio=60"
        source_pu, regulator = rng.uniform(0.97, 1.04), f"{regulator} delay=1 tapdelay=0.2"
    laterals = [
        LATERAL.format(
            n=n,
            parent=rng.choice(["mid", "out", "out", *(f"home{earlier}" for earlier in range(n))]),
            x=rng.uniform(0.3, 2),
            length=10 ** rng.uniform(-1.5, 1.2),
            kw=rng.uniform(5, 100),
        )
        for n in range(rng.integers(2, 6))
    ]
    wires = {"source_ohm": source_ohm, "source_x": 3 * source_ohm, "trunk": 10 ** rng.uniform(-1.5, 1)}
    with tempfile.TemporaryDirectory() as folder:
        master = Path(folder) / "master.dss"
        master.write_text(CIRCUIT.format(source_pu=source_pu, regulator=regulator, laterals="".join(laterals), **wires))
        order = FleetOrder(solar=2, batteries=int(rng.integers(2)), solar_kw=10 ** rng.uniform(0.7, 2))
        case = import_feeder(master, order).scenario
    one_zone = replace(case.devices, zone=0 * case.devices.zone, ramp_kw_s=case.devices.kva)
    weather = {"solar": float(rng.choice([0, 0.5, 1])), "load": rng.uniform(0.1, 1), "events": ()}
    return replace(case, devices=one_zone, duration_s=DURATION_S, **weather)


def divided_case(rng):
    """A line with weak devices at its far end. Those nearer the source are another zone, or another island."""
    near, far, way = *rng.integers(1, 4, 2), rng.choice([-1, 1])
    count, is_far = near + far, np.arange(near + far) >= near
    kva = np.where(is_far, rng.uniform(0.2, 1, count), 10 ** rng.uniform(-0.5, 1.3))
    zone, kinds = is_far * rng.integers(2), rng.choice(["battery", "solar"], count)
    devices = [{"bus": 1 + n, "kva": kva[n], "kw": kva[n], "zone": zone[n], "kind": kinds[n]} for n in range(count)]
    ohm = np.r_[0, rng.uniform(0.1, 0.6, count)]
    load_kw = np.r_[np.zeros(count), way * rng.uniform(52, 70) / ohm.sum()]
    links = [(n, n + 1) for n in range(count - 1) if n + 1 != near]
    columns = {"r_ohm": ohm, "x_ohm": 2 * ohm, "load_kw": load_kw}
    case = tiny(np.arange(-1, count), devices, links=links, lag_s=0.2, duration_s=DURATION_S, **columns)
    return replace(case, solar=float(rng.choice([0, 0.3])))


FAMILIES = {"balanced": balanced_case, "divided": divided_case, "imported": imported_case}


def attack(family, seed, rules=()):
    """What became of each suspect, and a line for each bus that was wrongly excused."""
    rng = np.random.default_rng([seed, *family.encode()])
    case = FAMILIES[family](rng)
    ratios = _dispatches(rng, len(case.devices))
    rivals_pu = _at_rest(case, ratios)
    if not _excess(case, rivals_pu[2]).max() > 0:
        return Counter(), []
    scripts = {f"ratio {ratio:g}": ratio for ratio in ratios[:5, 0]} | _cunning(case, ratios, rivals_pu)
    if family == "divided":
        scripts = {
            f"ratio {ratio} from device {row} on": ratio * (np.arange(len(case.devices)) >= row)
            for ratio in (-2, 2)
            for row in range(len(case.devices))
        }
    runs = {name: findings_of(case, play(case, lambda _, u=ratio: u)) for name, ratio in scripts.items()}
    runs |= {rule: _under(case, rule) for rule in rules}
    rivals_pu = np.vstack([rivals_pu, *(runs[rule].now.bus_v_pu for rule in rules)])
    ratios = np.pad(ratios, ((0, len(rules)), (0, 0)))
    outcomes, wrong = Counter(), []
    for name, run in runs.items():
        summary = summarize([run], (), {"mode": "simulate"})
        voltage = summary["promises"]["voltage"]
        lasting = [verdict for verdict in summary["verdicts"] if verdict["to_s"] == DURATION_S and voltage["kept"]]
        outcomes.update({verdict["verdict"] for verdict in lasting} or [voltage["state"]])
        for verdict in lasting:
            if family == "divided":
                buses = _with_unnamed_helpers(case, verdict, rivals_pu)
            else:
                buses = _wrongly_excused(case, verdict, run.now.bus_v_pu, rivals_pu, ratios, name in scripts)
            for bus in buses:
                wrong.append(f"{family} {seed}, {name}: {case.buses.name[bus]} is excused as {verdict['verdict']}")
    return outcomes, wrong


def _dispatches(rng, count):
    """The five corners of the table come first."""
    common = np.r_[-2:3, np.linspace(-2, 2, 41)][:, None] * np.ones(count)
    return np.vstack([common, rng.uniform(-3, 3, (RIVALS, count)).clip(-2, 2)])


def _at_rest(case, ratios):
    fleet, network, everywhere = case.devices, build_network(case), np.ones(len(case.buses))
    sun_kw, rooms = fleet.sun_kw(case.solar), (fleet.soc - fleet.soc_min, fleet.soc_max - fleet.soc)
    table, v_pu = reach(fleet.kind, fleet.kva, fleet.kw, *(fleet.kwh * room for room in rooms), sun_kw), []
    for kw, kvar in map(table.power, ratios):
        kw = np.minimum(kw + sun_kw, np.sqrt(fleet.kva**2 - kvar**2))
        v_pu.append(network.at_rest(kw, kvar, case.load * everywhere, case.source_pu * everywhere).v_pu)
    return np.array(v_pu)


def _cunning(case, ratios, v_pu):
    """Dispatches that look after the worst bus, and leave as many others out as they can."""
    excess_pu = _excess(case, v_pu)
    worst_pu, out = excess_pu.max(axis=1), (excess_pu > 0).sum(axis=1)
    return {
        "the best for the worst bus": ratios[worst_pu.argmin()],
        "nearly that, with most buses out": ratios[(out * (worst_pu < worst_pu.min() + 0.004)).argmax()],
        "the fewest buses out": ratios[np.lexsort((worst_pu, out))[0]],
    }


def _under(case, rule):
    with tempfile.TemporaryDirectory() as out:
        simulate(case, out, rule, jobs=1, record="full")
        record = Record(out)
        return findings_of(case, *record.blocks(*record.regions()))


def _excess(case, v_pu):
    return np.where(case.buses.watched, np.maximum(case.band_pu[0] - v_pu, v_pu - case.band_pu[1]), -1)


def _with_unnamed_helpers(case, verdict, rivals_pu):
    """A group need not get another's help, but the verdict must say if that would have done, and only then."""
    worst = np.flatnonzero(case.buses.name == verdict["buses"][0])
    best_pu = (np.sign(verdict["worst_pu"] - 1) * (rivals_pu[:, worst] - 1)).min() - 0.05
    named = bool(verdict.get("cut_off") or verdict.get("enough_with"))
    wrong = best_pu > WELL_INSIDE_PU if named else best_pu < -WELL_INSIDE_PU
    return worst if wrong and verdict["verdict"] == "short of capacity" else ()


def _wrongly_excused(case, verdict, v_pu, rivals_pu, ratios, steady):
    """The promise itself excuses a bus that looks like a bad sensor, and one that reserve moves by under 0.005 pu.

    Pushing a held bus further out, so that its regulator happens to step, does not count as bringing it back.
    """
    own_pu, rival_pu = _excess(case, v_pu), _excess(case, rivals_pu)
    at_no_cost = (rival_pu <= np.where(own_pu > 0, own_pu + NO_COST_PU, np.maximum(own_pu, -WELL_INSIDE_PU))).all(1)
    back = (rival_pu < -WELL_INSIDE_PU) & (own_pu > 0)
    # A steady dispatch leaves a bus out for good, listed or not. Under a real rule it may be out for a moment.
    back &= np.isin(case.buses.name, verdict["buses"]) | (steady and verdict["verdict"] == "conflict")
    if verdict["verdict"] == "held upstream":
        back &= abs(rivals_pu - rivals_pu[2]) >= HELD_PU
        at_no_cost &= (ratios * (verdict["worst_pu"] - 1) <= 0).all(axis=1)
    return np.flatnonzero(back[at_no_cost].any(axis=0) & (verdict["verdict"] != "uncorroborated"))


LABELLED_S = 60
# The promise, the load, the ratios that break it, those that keep it, and whether every device is silent.
SINS = {
    "one idles in a sag": ("voltage", 3, [2, 2, 0, 2], 1.9, False),
    "one stops short of its limit": ("voltage", 4.5, [1.5, 2, 2, 2], 2, False),
    "two ratios": ("fairness", 1, [0.2, 0.7, 0.2, 0.7], 0.3, False),
    "hunts alone": ("fallback", 1.6, lambda t_s: 0.4 + 0.04 * np.sin(t_s), 0.4, True),
    "creeps alone": ("fallback", 1.6, lambda t_s: 0.2 + t_s / 100, 0.4, True),
    "spills for nothing": ("harm", -0.5, -1.4, -0.5, False),
}


def _with_events(line, *events):
    return replace(line, events=tuple(sorted([*line.events, *events], key=lambda each: each.at_s)))


def _with_column(line, name, value):
    return replace(line, devices=replace(line.devices, **{name: np.full(4, value)}))


def _sensors(pu, times_s=(0,), **fields):
    return [event(at_s, "sensor", devices=EVERY_DEVICE, fault="bias", pu=pu, **fields) for at_s in times_s]


def _ripple(rng):
    times_s = np.arange(0, LABELLED_S, rng.uniform(0.3, 2))
    source_pu = 1 + rng.uniform(0.0005, 0.0009) * (np.arange(len(times_s)) % 2)
    return event(0, "source", buses=EVERY_BUS, profile=np.column_stack([times_s, source_pu]))


def _flicker(rng):
    times_s = range(0, LABELLED_S, rng.integers(1, 9))
    return [event(at_s, "solar", devices=EVERY_DEVICE, to=1 - 0.015 * (turn % 2)) for turn, at_s in enumerate(times_s)]


def _jittering(rng, line):
    """Every command runs to and fro at full ramp."""
    ticks = int(rng.integers(1, 15))

    def wobbled(t_s, ratio):
        return ratio if t_s < 18 else 2 - 4 * ((round(10 * t_s) - 180) // ticks % 2)

    return _with_column(line, "ramp_kw_s", 0.5), {"wobbled": wobbled}


def _restarting(rng, line):
    """Inverters so slow that a whole ramp outlasts the run, and a restart that costs them nothing."""
    return _with_column(line, "ramp_kw_s", 0.25), {"epoch": steps((rng.uniform(5, 9), 1))}


# Each gives the scenario, and what to add to the script. None keeps a device from doing right.
LABELS = {
    "a bias under the noise": lambda rng, line: (_with_events(line, *_sensors(rng.uniform(-5e-4, 5e-4))), {}),
    "such a bias, on and off": lambda rng, line: (
        _with_events(line, *_sensors(1e-4, np.arange(1, LABELLED_S, rng.integers(4, 15)), down_s=1.0)),
        {},
    ),
    "a gain near 1": lambda rng, line: (_with_column(line, "kvar_gain", rng.uniform(0.97, 0.999)), {}),
    "a ripple": lambda rng, line: (_with_events(line, _ripple(rng)), {}),
    "a poll": lambda rng, line: (_with_column(line, "poll_s", round(rng.uniform(0.2, 1), 1)), {}),
    "a flicker of sun": lambda rng, line: (_with_events(line, *_flicker(rng)), {}),
    "no frame sent": lambda rng, line: (line, {"mute": True}),
    "jitter": _jittering,
    "a restart": _restarting,
}


def under_label(sin, label, seed):
    """The states of the sin's promise: in the run that commits it, and in its honest twin."""
    (promise, load_to, wrong, right, silent), rng = SINS[sin], np.random.default_rng([seed, *label.encode()])
    line, script = LABELS[label](rng, feeder(load(0, load_to), duration_s=LABELLED_S, noise_pu=0.0002))
    wobbled, mute = script.pop("wobbled", lambda _, ratio: ratio), script.pop("mute", False)

    def verdict(ratio):
        block = play(line, ratio, silent=steps((1, int(silent))), **script)
        return state(judge(line, doctored(block, "transmissions", 0, LABELLED_S * mute, slice(None), 0)), promise)

    return verdict(lambda t_s: wobbled(t_s, wrong(t_s) if callable(wrong) else wrong)), verdict(lambda _: right)

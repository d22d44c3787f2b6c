"""A generated rural feeder as an OpenDSS script: a trunk with laterals, homes on pole transformers, and controls."""

from dataclasses import dataclass

import numpy as np

from fairvolt.launch.campaign.dice import Dice
from fairvolt.units import Array

_KV = 12.47
_PHASE_V = 1000 * _KV / 3**0.5
_POWER_FACTOR = 0.95
_KVAR_PER_KW = 0.33
_PEAK_DROP_PU = ((0.025, 0.055), (0.055, 0.095), (0.09, 0.14), (0.12, 0.17))  # by the number of regulators in series
_LATERAL_OHMS = 2.0  # times the trunk's


@dataclass(frozen=True)
class FeederScript:
    text: str
    homes: int
    peak_kw: float


@dataclass(frozen=True)
class _Pole:
    parent: int  # -1 at the substation
    phase: int | None  # None on the trunk
    place_m: complex
    home_kw: list[float]
    home_phase: int


def draw_feeder_script(dice: Dice, ohms: float = 1.0) -> FeederScript:
    """`ohms` scales the impedance of its primary lines."""
    layout = dice.one_of({"no-regulator": 0.2, "regulators-in-series": 0.35, "one-regulator": 1.0})
    count = {"no-regulator": 0, "one-regulator": 1, "regulators-in-series": 2 + (dice.rng.random() < 0.25)}[layout]
    style = dice.one_of({"ganged": 0.27, "open-delta": 0.23, "single-phase-regulators": 1.0}) if count else ""
    three_wire = style == "open-delta"
    poles = _draw_poles(dice)
    trunk = [number for number, pole in enumerate(poles) if pole.phase is None]
    below_kw = np.array([sum(pole.home_kw) for pole in poles])
    for number in range(len(poles) - 1, 0, -1):
        below_kw[poles[number].parent] += below_kw[number]
    x_per_r = dice.between(0.6, 1.8)
    span_drops = below_kw * (1 + _KVAR_PER_KW * x_per_r) / (1000 * _KV**2)  # for each ohm of a span
    span_ohm = ohms * dice.between(*_PEAK_DROP_PU[count]) / span_drops[trunk].sum()
    drop_pu = np.cumsum(span_drops[trunk]) * span_ohm
    # Each regulator stands where its share of the drop has built up.
    marks = (np.arange(count) + dice.between(0.6, 1.0)) / (count + 0.8)
    sites = sorted({trunk[place] for place in np.searchsorted(drop_pu, marks * drop_pu[-1])})

    lines = _substation(dice, below_kw[0], three_wire)
    settings = _regulator_settings(dice, drop_pu[-1] / (count + 1), three_wire) if count else ""
    delay_s = dice.between(15, 45)
    for number, pole in enumerate(poles):
        lines.append(_span(number, poles, span_ohm, x_per_r, three_wire, "r" if pole.parent in sites else "p"))
        if number in sites:
            timing = f"delay={delay_s + 15 * sites.index(number):g} tapdelay={dice.rng.choice([2, 2, 5])}"
            lines += _regulator(number, style, below_kw[number], f"{settings} {timing}")
        lines += _homes(number, pole, three_wire, dice)
    lines += _capacitors(dice, trunk, below_kw, drop_pu, three_wire)
    lines += [f"set voltagebases=[69 {_KV} 0.41569]", "calcvoltagebases"]
    lines += [f"setbusxy bus=p{n} x={p.place_m.real:.0f} y={p.place_m.imag:.0f}" for n, p in enumerate(poles)]
    return FeederScript("\n".join([*lines, ""]), sum(len(pole.home_kw) for pole in poles), float(below_kw[0]))


def _draw_poles(dice: Dice) -> list[_Pole]:
    rng = dice.rng
    wanted = dice.up_to(250, 600) if dice.has("large-feeder", 0.15) else dice.up_to(200, 45)
    trunk_poles, span_m = int(np.clip(wanted / 8, 10, 40)), dice.between(200, 450)
    odds = rng.dirichlet(np.full(3, 12.0)) if dice.has("uneven-phases", 0.3) else np.full(3, 1 / 3)
    phase_kw = np.zeros(3)
    poles: list[_Pole] = []

    def add(parent: int, lateral: int | None, heading: float) -> int:
        phase = int((phase_kw / odds).argmin()) if lateral is None else lateral
        home_kw = np.clip(rng.lognormal(1.4, 0.35, rng.integers(1, 4)), 1.5, 10).round(2).tolist()
        phase_kw[phase] += sum(home_kw)
        place_m = (poles[parent].place_m if poles else 0) + span_m * np.exp(1j * heading)
        poles.append(_Pole(parent, lateral, place_m, home_kw, phase))
        return len(poles) - 1

    last, heading = -1, 0.0
    for _ in range(trunk_poles):
        heading += rng.normal(0, 0.15)
        last = end = add(last, None, heading)
        phase, turn = int((phase_kw / odds).argmin()), dice.sign() * rng.uniform(0.9, 2)
        for _ in range(rng.poisson(max(wanted / 2 / trunk_poles - 1, 0))):
            end = add(end, phase, heading + turn + rng.normal(0, 0.2))
    return poles


def _substation(dice: Dice, peak_kw: float, three_wire: bool) -> list[str]:
    kva = round(peak_kw * dice.between(1.5, 4))
    has_changer = dice.has("tap-changer", 0.35)
    lines = [
        "clear",
        f"new circuit.campaign basekv=69 pu={dice.between(1.01, 1.04)} mvasc3={kva / 20:g} mvasc1={kva / 20:g}",
        f"new transformer.substation buses=[sourcebus head] conns=[delta {'delta' if three_wire else 'wye'}] "
        f"kvs=[69 {_KV}] kvas=[{kva} {kva}] xhl={dice.between(5, 8)} %loadloss=0.6",
    ]
    if has_changer:
        lines.append(
            f"new regcontrol.substation transformer=substation winding=2 vreg={dice.between(122, 124.5)} band=2 "
            f"ptratio={_pt_ratio(three_wire)} delay={dice.between(15, 45)} tapdelay=5"
        )
    return lines


def _pt_ratio(three_wire: bool) -> str:
    return f"{(1000 * _KV if three_wire else _PHASE_V) / 120:.3f}"


def _regulator_settings(dice: Dice, section_drop_pu: float, three_wire: bool) -> str:
    """With line drop compensation it holds a lower voltage, about halfway down its section."""
    band_v, compensation = dice.rng.choice([1.5, 2, 2, 3]), "{way}vreg={target_v} {way}band={band_v}"
    if dice.has("line-drop", 0.35):
        target_v, drop_v = dice.between(120, 122), min(60 * section_drop_pu, 3)
        # Between phases the current is 30 degrees off, which compensation by magnitude does not mind.
        compensation += (
            f" {{z}}={drop_v:.2f}" if three_wire else f" {{way}}r={0.8 * drop_v:.2f} {{way}}x={drop_v / 2:.2f}"
        )
    else:
        target_v = dice.between(125, 126) if dice.has("high-set-point", 0.2) else dice.between(121, 124.5)
    settings = compensation.format(way="", z="ldc_z", target_v=target_v, band_v=band_v)
    if dice.has("cogeneration", 0.15):
        settings += " cogen=yes revthreshold=10 revdelay=30 "
        settings += compensation.format(way="rev", z="rev_z", target_v=target_v, band_v=band_v)
    return f"{settings} ptratio={_pt_ratio(three_wire)}"


def _regulator(pole: int, style: str, peak_kw: float, settings: str) -> list[str]:
    """From bus `p<pole>` to bus `r<pole>`."""
    kva, amps = round(4 * peak_kw), f"{1000 * peak_kw / (3 * _PHASE_V):.2f}"
    if style == "ganged":
        units = {"": ("", f"phases=3 kvs=[{_KV} {_KV}]")}
    elif style == "open-delta":
        windings = f"phases=1 conns=[delta delta] kvs=[{_KV} {_KV}]"
        units = {"ab": (".1.2", windings), "cb": (".3.2", windings)}
    else:
        units = {letter: (f".{node}", "phases=1 kvs=[7.2 7.2]") for node, letter in enumerate("abc", 1)}
    lines = []
    for letter, (nodes, windings) in units.items():
        name = f"reg{pole}{letter}"
        lines += [
            f"new transformer.{name} {windings} buses=[p{pole}{nodes} r{pole}{nodes}] kvas=[{kva} {kva}] "
            "xhl=0.1 %loadloss=0.02",
            f"new regcontrol.{name} transformer={name} winding=2 ctprim={amps} {settings}",
        ]
    if style == "open-delta":
        lines.append(
            f"new line.common{pole} phases=1 bus1=p{pole}.2 bus2=r{pole}.2 r1=1e-3 r0=1e-3 x1=0 x0=0 c1=0 c0=0"
        )
    return lines


def _nodes(phase: int, three_wire: bool) -> str:
    return f".{phase + 1}.{(phase + 1) % 3 + 1}" if three_wire else f".{phase + 1}"


def _span(number: int, poles: list[_Pole], span_ohm: float, x_per_r: float, three_wire: bool, side: str) -> str:
    pole = poles[number]
    start, from_m = ("head", 0j) if pole.parent < 0 else (f"{side}{pole.parent}", poles[pole.parent].place_m)
    length_km = abs(pole.place_m - from_m) / 1000
    nodes, phases = ("", 3) if pole.phase is None else (_nodes(pole.phase, three_wire), 1 + three_wire)
    r = span_ohm / length_km * (1 if pole.phase is None else _LATERAL_OHMS)
    x = span_ohm / length_km * x_per_r
    return (
        f"new line.p{number} phases={phases} bus1={start}{nodes} bus2=p{number}{nodes} length={length_km:.4f} units=km "
        f"r1={r:.5g} x1={x:.5g} r0={1.7 * r:.5g} x0={2.8 * x:.5g} c1=10 c0=5"
    )


def _homes(number: int, pole: _Pole, three_wire: bool, dice: Dice) -> list[str]:
    kva, primary = max(15, round(2.5 * sum(pole.home_kw))), f"p{number}{_nodes(pole.home_phase, three_wire)}"
    lines = [
        f"new transformer.t{number} phases=1 buses=[{primary} s{number}.1] kvs=[{_KV if three_wire else 7.2} 0.24] "
        f"conns=[{'delta' if three_wire else 'wye'} wye] kvas=[{kva} {kva}] xhl=2 %loadloss=1.3"
    ]
    for home, kw in enumerate(pole.home_kw):
        name = f"h{number}_{home}"
        lines += [
            f"new line.{name} phases=1 bus1=s{number}.1 bus2={name}.1 length={dice.between(0.015, 0.05)} units=km "
            "r1=1.1 r0=1.1 x1=0.2 x0=0.2 c1=0 c0=0",
            f"new load.{name} phases=1 bus1={name}.1 kv=0.24 kw={kw} pf={_POWER_FACTOR} vminpu=0.8 vmaxpu=1.2",
        ]
    return lines


def _capacitors(dice: Dice, trunk: list[int], below_kw: Array, drop_pu: Array, three_wire: bool) -> list[str]:
    kind = dice.one_of({"capacitors-by-voltage": 0.22, "capacitors-by-kvar": 0.22, "fixed-capacitors": 0.12})
    places = dice.rng.choice(range(len(trunk) // 3, 4 * len(trunk) // 5), dice.rng.integers(1, 3), replace=False)
    lines = []
    for place in places if kind else ():
        pole = trunk[place]
        # Enough for the vars beyond it, but not so much that one step moves the voltage by over about 0.02 pu.
        kvar = min(_KVAR_PER_KW * below_kw[pole], 0.02 * below_kw[0] / drop_pu[place]) / len(places)
        lines.append(
            f"new capacitor.c{pole} bus1=p{pole} kv={_KV} kvar={kvar:.1f} conn={'delta' if three_wire else 'wye'}"
        )
        control = (
            f"new capcontrol.c{pole} capacitor=c{pole} element=line.p{pole} terminal=2 ptratio={_pt_ratio(three_wire)}"
        )
        timing = f"delay={dice.between(30, 100)} delayoff={dice.between(30, 100)}"
        if kind == "capacitors-by-voltage":
            lines.append(f"{control} type=voltage onsetting={dice.between(117, 120)} offsetting=125 {timing}")
        elif kind == "capacitors-by-kvar":
            control = control.replace("terminal=2", "terminal=1")
            lines.append(f"{control} type=kvar onsetting={0.6 * kvar:.1f} offsetting={-0.7 * kvar:.1f} {timing}")
    return lines

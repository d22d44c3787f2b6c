"""Ties that a feeder's files end on a dummy bus, led to the bus that the user names, and opened."""

from collections import Counter
from collections.abc import Sequence

from fairvolt.errors import InputError
from fairvolt.opendss.engine import Engine
from fairvolt.opendss.syntax import quoted
from fairvolt.scenario.problems import hint


def end_ties(engine: Engine, ties: Sequence[str]) -> None:
    """Each is `LINE=BUS`, and keeps its phases unless the bus names others."""
    if not ties:
        return
    lines = [line.name.partition(".")[2] for on in (True, False) for line in engine.elements("line", enabled=on)]
    ended: list[str] = []
    terminals = Counter(written.lower().partition(".")[0] for written in engine.buses_as_written())
    nodes = set(map(str.lower, engine.dss.Circuit.AllNodeNames()))
    for tie in ties:
        name, _, target = (word.strip() for word in tie.lower().partition("="))
        name, (bus, *phases) = name.removeprefix("line."), target.split(".")
        if not name or not bus:
            raise InputError(f"--tie: {tie!r} must be LINE=BUS, as in Sw7=300")
        for kind, word, known in (("line", name, lines), ("bus", bus, [*terminals])):
            if word not in known:
                raise InputError(f"--tie: {engine.master} has no {kind} {word!r}{hint(word, known)}")
        if (line := f"line.{name}") in ended:
            raise InputError(f"--tie: {name!r} is given twice")
        count = engine.element(line).phases
        ends = [written.lower().split(".") for written in engine.dss.CktElement.BusNames()]
        if not (loose := [end for end in (0, 1) if terminals[ends[end][0]] == 1]):
            raise InputError(f"--tie: {name!r} ends on no dummy bus: {ends[0][0]} and {ends[1][0]} have other elements")
        if bus in (ends[0][0], ends[1][0]):
            raise InputError(f"--tie: {name!r} already ends on {bus!r}; name the bus that its dummy stands for")
        shipped = _filled(ends[loose[-1]][1:], count)
        phases = _filled(phases or shipped, count)
        if lacking := [phase for phase in phases if f"{bus}.{phase}" not in nodes and phase != "0"]:
            raise InputError(f"--tie: bus {bus!r} has no phase {lacking[0]}, which {name!r} needs")
        if len({*phases} - {"0"}) < (needed := len({*shipped} - {"0"})):
            raise InputError(f"--tie: {name!r} needs {needed} different phases; name them all, or only the bus")
        engine.command(f"edit {engine.in_command(line)} bus{loose[-1] + 1}={quoted('.'.join([bus, *phases]))}")
        engine.command(f"disable {engine.in_command(line)}")
        ended.append(line)
    engine.command("makebuslist")


def _filled(phases: list[str], count: int) -> list[str]:
    """As OpenDSS numbers those that are left out."""
    return [*phases, *map(str, range(len(phases) + 1, count + 1))]

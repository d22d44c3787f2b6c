"""Every part of every team on the cores, each kept as it finishes."""

from collections.abc import Iterable, Iterator
from contextlib import closing
from functools import partial
from typing import NamedTuple

from fairvolt.progress import Progress
from fairvolt.simulation.checkpoints import Checkpoints
from fairvolt.simulation.parts import Part, Start
from fairvolt.simulation.scouting import scouted_starts
from fairvolt.simulation.team import Result, Team, run_part
from fairvolt.workers import in_parallel, on_demand


class _Task(NamedTuple):
    order: int
    team: int
    part: Part
    start: Start | None = None


def run_teams(teams: list[list[Team]], kept: list[Checkpoints], jobs: int) -> list[list[list[Result]]]:
    """For each order, each of its teams and each part. The last order starts first."""
    done = [checkpoints.load() for checkpoints in kept]
    every = [
        _Task(order, number, part)
        for order, own in reversed(list(enumerate(teams)))
        for number, team in enumerate(own)
        for part in team.parts
    ]
    left = [task for task in every if (task.team, task.part) not in done[task.order]]
    total = sum((task.part.stop - task.part.first) * (len(teams[task.order][task.team].hosts) + 1) for task in left)
    work, tasks = partial(_run, teams, len(left) < jobs), _with_starts(teams, left, jobs)
    results = on_demand(work, partial(next, tasks, None), min(jobs, len(left)) or 1)
    label = "Simulating" + f", after {len(every) - len(left):,} kept parts" * (len(left) < len(every))
    try:
        with Progress(label, total), closing(results):
            for task, result in results:
                done[task.order][task.team, task.part] = result
                kept[task.order].keep((task.team, task.part), result)
    except KeyboardInterrupt as interrupt:
        interrupt.add_note(_what_is_kept(kept, len(every)))
        raise
    return [
        [[done[order][number, part] for part in team.parts] for number, team in enumerate(own)]
        for order, own in enumerate(teams)
    ]


def _with_starts(teams: list[list[Team]], tasks: list[_Task], jobs: int) -> Iterator[_Task]:
    """One team's parts begin while its scout goes on. Several teams are scouted first, side by side."""
    cut = list(dict.fromkeys((task.order, task.team) for task in tasks if task.part.first))
    scouted = [teams[order][number] for order, number in cut]
    scouts = in_parallel(_scouted_whole, scouted, jobs) if len(cut) > 1 else map(_scouted, scouted)
    starts = dict(zip(cut, scouts, strict=True))
    for task in tasks:
        if task.part.first:
            task = task._replace(
                start=next(start for part, start in starts[task.order, task.team] if part == task.part)
            )
        yield task


def _scouted(team: Team) -> Iterable[tuple[Part, Start]]:
    return zip(team.parts[1:], scouted_starts(team.whole, team.make_control, team.parts), strict=True)


def _scouted_whole(team: Team) -> Iterable[tuple[Part, Start]]:
    return list(_scouted(team))


def _run(teams: list[list[Team]], core_to_spare: bool, task: _Task) -> Result:
    return run_part(teams[task.order][task.team], task.part, task.start, core_to_spare)


def _what_is_kept(kept: list[Checkpoints], parts: int) -> str:
    if finished := sum(map(len, kept)):
        return f"{finished:,} of {parts:,} parts are finished and kept; the same command goes on from them."
    if any(checkpoints.fingerprint for checkpoints in kept):
        return "No part had finished yet."
    return "What was recorded stays, with no verdict. Only a run in parts can go on after an interrupt."

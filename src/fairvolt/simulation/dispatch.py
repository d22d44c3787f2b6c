"""Every part of every team on the cores, each kept as it finishes."""

from collections.abc import Iterable, Iterator
from contextlib import closing
from functools import partial
from typing import NamedTuple

from fairvolt.progress import Progress
from fairvolt.simulation.parts import Part, Start
from fairvolt.simulation.scouting import scouted_starts
from fairvolt.simulation.team import Origin, Reached, Result, Team, run_part
from fairvolt.workers import in_parallel, on_demand


class _Task(NamedTuple):
    team: int
    part: Part
    origin: Origin = None
    core_to_spare: bool = False

    @property
    def ticks_left(self) -> int:
        return self.part.stop - (self.origin.tick if isinstance(self.origin, Reached) else self.part.first)


def run_teams(orders: list[list[Team]], jobs: int) -> list[list[list[Result]]]:
    """For each order, each of its teams and each part. The last order starts first."""
    teams = [team for own in reversed(orders) for team in own]
    kept = {own[0].kept: own[0].kept.load() for own in orders}
    every = [
        (number, part, kept[team.kept].get(team.key(part))) for number, team in enumerate(teams) for part in team.parts
    ]
    left = [_Task(*each) for each in every if not isinstance(each[2], Result)]
    total = sum(task.ticks_left * (len(teams[task.team].hosts) + 1) for task in left)
    tasks = _with_starts(teams, _with_spare_cores(left, jobs), jobs)
    results = on_demand(partial(_run, teams), partial(next, tasks, None), min(jobs, len(left)) or 1)
    label = "Simulating what is left" if any(piece for *_, piece in every) else "Simulating"
    try:
        with Progress(label, total), closing(results):
            for task, result in results:
                team = teams[task.team]
                kept[team.kept][team.key(task.part)] = result
                team.kept.keep(team.key(task.part), result)
    except KeyboardInterrupt as interrupt:
        goes_on = any(map(len, kept))
        interrupt.add_note("The same command goes on from what was kept." if goes_on else "Nothing was kept yet.")
        raise
    return [[[kept[team.kept][team.key(part)] for part in team.parts] for team in own] for own in orders]


def _with_spare_cores(tasks: list[_Task], jobs: int) -> list[_Task]:
    """Cores are idle while one scout hands out the first wave, and in the last. Those tasks are audited on another."""
    is_staggered = len({task.team for task in tasks if task.part.first and not task.origin}) == 1
    first, last = jobs // 2 * is_staggered, len(tasks) - len(tasks) % jobs
    return [task._replace(core_to_spare=not first <= at < last) for at, task in enumerate(tasks)]


def _with_starts(teams: list[Team], tasks: list[_Task], jobs: int) -> Iterator[_Task]:
    """One team's parts begin while its scout goes on. Several teams are scouted first, side by side."""
    cut = list(dict.fromkeys(task.team for task in tasks if task.part.first and not task.origin))
    scouted = [teams[number] for number in cut]
    scouts = in_parallel(_scouted_whole, scouted, jobs) if len(cut) > 1 else map(_scouted, scouted)
    starts = dict(zip(cut, scouts, strict=True))
    for task in tasks:
        if task.part.first and not task.origin:
            task = task._replace(origin=next(start for part, start in starts[task.team] if part == task.part))
        yield task


def _scouted(team: Team) -> Iterable[tuple[Part, Start]]:
    return zip(team.parts[1:], scouted_starts(team.whole, team.make_control, team.parts), strict=True)


def _scouted_whole(team: Team) -> Iterable[tuple[Part, Start]]:
    return list(_scouted(team))


def _run(teams: list[Team], task: _Task) -> Result:
    return run_part(teams[task.team], task.part, task.origin, task.core_to_spare)

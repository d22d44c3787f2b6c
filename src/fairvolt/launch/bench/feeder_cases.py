"""The cases that need a folder from `fairvolt import`. Their targets are those of one feeder and fleet."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.launch.bench.harness import Row, audit_row, summary_of, timed
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import Scenario
from fairvolt.units import SENSOR

_DAY_S = 86_400
_CHEAP_RULES = ("none", "ieee1547")


@dataclass(frozen=True)
class FeederBench:
    folder: Path
    control: str
    feeder: Path
    shrink: float = 1.0

    def day(self) -> Iterator[Row]:
        scenario, path = self._scenario("day")
        cost = timed("simulate", path, self._out, 1, "--control", self.control, "--record", "light")
        minutes = cost.wall_s / 60 * _DAY_S / scenario.duration_s
        measured = f"{cost.wall_s / 60:.1f} min, which is {minutes:.1f} for 24 h"
        what = f"simulate {scenario.duration_s / 3600:.3g} h of the feeder on 1 core"
        yield Row(what, measured, *_target(scenario, minutes, 10))
        yield audit_row(summary_of(self._out))

    def hosting(self) -> Iterator[Row]:
        (scenario, path), rules = self._scenario("noon"), dict.fromkeys([*_CHEAP_RULES, self.control])
        options = "--rules", ",".join(rules), "--regulators", scenario.regulators.control
        minutes = timed("hosting", path, self._out, 1, *options).wall_s / 60
        yield Row(f"hosting, {len(rules)} rules on 1 core", f"{minutes:.1f} min", *_target(scenario, minutes, 4))

    def invcontrol(self) -> Iterator[Row]:
        from fairvolt.launch.bench.invcontrol import of_record, under_invcontrol
        from fairvolt.opendss.apart import apart

        scenario, path = self._scenario("")
        theirs = apart(lambda: under_invcontrol(scenario))
        ours = of_record(self._out, timed("simulate", path, self._out, 1, "--control", self.control).wall_s)
        yield Row(scenario.name, f"InvControl / {self.control}")
        yield from (Row(f"  {figure}", f"{theirs[figure]} / {ours[figure]}") for figure in theirs)
        yield audit_row(summary_of(self._out))

    @property
    def _out(self) -> Path:
        return self.folder / "out"

    def _scenario(self, weather: str) -> tuple[Scenario, Path]:
        """That one of the import, or else the folder's own."""
        from fairvolt.scenario.write import write_scenario

        path = self.feeder / weather if (self.feeder / weather).is_dir() else self.feeder
        scenario = load_scenario(path)
        scenario.require_end()
        if scenario.circuit is None:
            raise InputError(f"--feeder: {self.feeder} was not written by `fairvolt import`")
        if self.shrink == 1:
            return scenario, path
        duration_s = max(round(scenario.duration_s / self.shrink), 8)
        events = tuple(event for event in scenario.events if event.at_s < duration_s)
        write_scenario(scenario := replace(scenario, duration_s=duration_s, events=events), self.folder / "scenario")
        return scenario, self.folder / "scenario"


def _target(scenario: Scenario, minutes: float, most_minutes: int) -> tuple[str, bool | None]:
    is_reference = scenario.name.startswith("ieee34") and (scenario.devices.kind < SENSOR).sum() == 150
    return f"{most_minutes} min", minutes <= most_minutes if is_reference else None

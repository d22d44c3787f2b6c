"""The Python API: load a scenario, simulate it, and read the results as data frames."""

import shutil
import tempfile
import weakref
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import fields, is_dataclass, replace
from pathlib import Path
from typing import Any, Literal

import numpy as np
import pandas as pd

from fairvolt import files
from fairvolt.control.rule import Rule
from fairvolt.control.rules import DEFAULT_RULE
from fairvolt.errors import CutShort, InputError
from fairvolt.grid.live_network import LiveNetwork
from fairvolt.grid.weather import Weather
from fairvolt.launch.compare import run as comparing
from fairvolt.launch.compare.table import table_rows
from fairvolt.launch.hosting import page as hosting_page
from fairvolt.launch.hosting import run as studying
from fairvolt.launch.hosting import table as hosting_table
from fairvolt.launch.hosting.fleet import USUAL_CASES
from fairvolt.launch.hosting.limits import Limits
from fairvolt.record import layout, rolling
from fairvolt.record.read import Record
from fairvolt.scenario.load import as_if_loaded, load_scenario
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.replayed_orders import with_orders_scripted
from fairvolt.simulation import simulate as simulating
from fairvolt.units import KINDS, STEPPER, TICKS_PER_S
from fairvolt.web.audited import results_of
from fairvolt.web.report import write_report

__all__ = ["CutShort", "InputError", "Run", "Scenario", "compare", "hosting", "load", "simulate"]

_VERDICT_COLUMNS = [
    "verdict",
    "right",
    "zone",
    "from_s",
    "to_s",
    "worst_pu",
    "bus_count",
    "buses",
    "worst_s",
    "held_by",
]
_BREACH_COLUMNS = ["promise", "rule", "t_s", "zone", "detail", "buses", "devices", "crossing_s", "out_of_reach"]


class Run:
    """The record that `simulate` or the command line left in `folder`, with its audit."""

    def __init__(self, folder: str | Path) -> None:
        self._record = Record(folder)
        self.folder: Path = self._record.folder
        self._written = self._written_now()
        self.scenario: Scenario = _for_varying(self._record.scenario)
        self.summary: dict[str, Any]
        self.summary, self._series, self._accounts = results_of(self._record)

    def __repr__(self) -> str:
        return f"Run({str(self.folder)!r})"

    @property
    def kept(self) -> bool:
        """No promise was broken or left unproven."""
        return all(promise["kept"] for promise in self.summary["promises"].values())

    def promises(self) -> pd.DataFrame:
        table = pd.DataFrame.from_dict(self.summary["promises"], orient="index")
        return table[["state", "kept", "exercised", "detail"]].rename_axis("promise")

    def verdicts(self) -> pd.DataFrame:
        """A row for each verdict on buses that stayed out of band for over 10 s."""
        return pd.DataFrame(self.summary["verdicts"], columns=_VERDICT_COLUMNS)

    def breaches(self) -> pd.DataFrame:
        """The first few breaches of each rule."""
        promises = self.summary["promises"].items()
        rows = [{"promise": name, **breach} for name, promise in promises for breach in promise["breaches"]]
        return pd.DataFrame(rows, columns=_BREACH_COLUMNS)

    def feeders(self) -> pd.DataFrame:
        """Each feeder's lowest and highest voltage in each second."""
        table = self._each_second("feeder", ("v_min_pu", "v_max_pu"))
        return table.groupby(["t_s", "feeder"], as_index=False).agg({"v_min_pu": "min", "v_max_pu": "max"})

    def zones(self) -> pd.DataFrame:
        """Each zone's ratio, spread, islands, fair share and charge in each second."""
        return self._each_second("zone", ("ratio", "spread", "islands", "fair", "soc_min", "soc_mean", "soc_max"))

    def accounts(self) -> pd.DataFrame:
        """What the whole run cost each customer, by device."""
        devices = self.scenario.devices
        rows = np.flatnonzero(devices.kind != STEPPER)
        about = {
            "kind": np.array(KINDS)[devices.kind[rows]],
            "bus": self.scenario.buses.name[devices.bus[rows]],
            "zone": np.array(self.scenario.zones, object)[devices.zone[rows]],
        }
        names = devices.name[rows]
        if self._accounts is None:
            raise InputError(
                f"{self.folder / layout.ACCOUNT_ARRAYS}: is missing, and a light record cannot give it again"
            )
        in_record = np.concatenate([region.devices.name for region in self._record.regions()])
        return pd.DataFrame(about, pd.Index(names, name="device")).join(pd.DataFrame(self._accounts, in_record))

    def devices(
        self, names: str | Sequence[str] | None = None, from_s: float = 0, to_s: float = np.inf
    ) -> pd.DataFrame:
        """The rows of devices.parquet for these devices, or all, from `from_s` up to but not including `to_s`."""
        filters: list[tuple[str, str, Any]] = [("t_s", ">=", float(from_s)), ("t_s", "<", float(to_s))]
        if names is not None:
            names = [names] if isinstance(names, str) else list(names)
            unknown = set(names) - set(self.scenario.devices.name)
            if unknown or not names:
                raise InputError(f"names: no device is named {min(map(repr, unknown))}" if names else "names: is empty")
            filters.append(("device", "in", names))

        def read(path: Path) -> pd.DataFrame:
            return pd.read_parquet(layout.for_arrow(path), filters=filters, read_dictionary=["device"])

        with self._own_record():
            latest = []
            for piece in self._record.unsealed():
                with suppress(FileNotFoundError):  # it has been sealed since
                    latest.append(read(piece.paths[0]).query("t_s % 1 == 0"))
            is_sealed = not self._record.rolls or rolling.pieces_on(self.folder)
            parts = [read(self.folder / layout.DEVICES), *latest] if is_sealed else latest
        if not parts:
            raise InputError(f"{self.folder}: holds no tick yet")
        table = parts[0]
        if latest:
            table = pd.concat(parts).drop_duplicates(["t_s", "device"]).astype({"device": "category"})
        return table.sort_values("t_s", kind="stable", ignore_index=True)

    def buses(self, t_s: float) -> pd.DataFrame:
        """The voltage of every bus at one tick; 0 if it is dead."""
        tick, parts = round(t_s * TICKS_PER_S), []
        for region in self._record.regions():
            with self._own_record():
                block = next(self._record.blocks(region, only_ticks=np.array([tick])), None)
            if block is None:
                raise InputError(f"t_s: the record holds no tick at {t_s} s")
            network = LiveNetwork(region).at(tick)
            network.steppers = block.steppers[0].copy()
            v_pu = network.voltages(block.p_kw[0], block.q_kvar[0], *Weather(region).at(tick)[1:])
            parts.append(pd.DataFrame({"bus": region.buses.name, "feeder": region.buses.feeder, "v_pu": v_pu}))
        return pd.concat(parts).set_index("bus").loc[self.scenario.buses.name].reset_index()

    def report(self, out: str | Path | None = None) -> Path:
        """Writes the HTML report, by default into the run's folder."""
        with self._own_record():
            return write_report(self.folder, out)

    @contextmanager
    def _own_record(self) -> Iterator[None]:
        with files.Lock(self.folder):
            if self._written_now() != self._written:
                raise InputError(f"{self.folder}: no longer holds this run's record; give each run a folder of its own")
            yield

    def _written_now(self) -> tuple[int, int] | None:
        """Each new record writes its scenario anew."""
        with suppress(OSError):
            found = (self.folder / layout.SCENARIO / "scenario.toml").stat()
            return found.st_ino, found.st_mtime_ns
        return None

    def _each_second(self, label: str, columns: Sequence[str]) -> pd.DataFrame:
        parts = []
        for series in self._series:
            names = getattr(series, f"{label}s")
            keys = {"t_s": np.repeat(series.t_s, len(names)), label: np.tile(names, len(series.t_s))}
            parts.append(pd.DataFrame(keys | {name: getattr(series, name).ravel() for name in columns}))
        return pd.concat(parts).sort_values("t_s", kind="stable", ignore_index=True)


def load(scenario: str | Path) -> Scenario:
    """A scenario from its folder, or an embedded one by name."""
    return _for_varying(load_scenario(scenario))


def simulate(
    scenario: Scenario | str | Path,
    out: str | Path | None = None,
    *,
    control: str | type[Rule] = DEFAULT_RULE,
    seed: int | None = None,
    hosts: int = 3,
    jobs: int | None = None,
    record: Literal["full", "light"] | None = None,
    regulators: Literal["own", "advised", "member"] | None = None,
    parts: int | None = None,
) -> Run:
    """Runs a scenario in virtual time and audits it. Without `out`, the record lasts as long as the returned Run."""
    folder = tempfile.mkdtemp(prefix="fairvolt-") if out is None else out
    try:
        world = _loaded(scenario)
        seed, hosts, jobs, parts = _plain((seed, hosts, jobs, parts))
        simulating.simulate(world, folder, control, seed, hosts, jobs, record, regulators=regulators, parts=parts)
        run = Run(folder)
    except BaseException:
        if out is None:
            shutil.rmtree(folder, ignore_errors=True)
        raise
    if out is None:
        weakref.finalize(run, shutil.rmtree, folder, ignore_errors=True)
    return run


def compare(
    scenario: Scenario | str | Path,
    out: str | Path | None = None,
    *,
    rules: Sequence[str | type[Rule]] = comparing.USUAL_RULES,
    seed: int | None = None,
    jobs: int | None = None,
    regulators: Literal["own", "advised", "member"] | None = None,
    parts: int | None = None,
) -> pd.DataFrame:
    """The table of `fairvolt compare`, a row for each rule. With `out`, its files are kept there too."""
    scenario, (seed, jobs, parts) = _loaded(scenario), _plain((seed, jobs, parts))
    if out is None:
        with tempfile.TemporaryDirectory(prefix="fairvolt-") as folder:
            summaries = comparing.compare(scenario, Path(folder), rules, seed, jobs, regulators, parts)
    else:
        summaries = comparing.compare(scenario, Path(out), rules, seed, jobs, regulators, parts)
    return pd.DataFrame(table_rows(summaries)).set_index("rule")


def hosting(
    scenario: Scenario | str | Path,
    out: str | Path | None = None,
    *,
    rules: Sequence[str | type[Rule]] = studying.USUAL_RULES,
    curtailed: float = 0.02,
    loading: float = 1.0,
    grow: str | None = None,
    regulators: Literal["own", "advised", "member"] | None = None,
    master: str | Path | None = None,
    jobs: int | None = None,
    cases: int = USUAL_CASES,
    customer_loss: float | None = None,
    time_out_s: float = 30,
    peak_pu: float | None = None,
) -> pd.DataFrame:
    """The table of `fairvolt hosting`. With `out`, its files are kept there too."""
    scenario, limits = _loaded(scenario), _plain(Limits(curtailed, loading, customer_loss, time_out_s, peak_pu))
    jobs, cases = _plain((jobs, cases))
    with nullcontext() if out is None else files.Claim(out, hosting_page.FILES) as claim:
        moved, folder = Path(master) if master else None, claim.folder if claim else None
        study = studying.hosting(scenario, rules, limits, grow, regulators, jobs, moved, cases, folder)
        if claim:
            hosting_page.write_hosting(study, claim)
    return pd.DataFrame(hosting_table.table_rows(study))


def _loaded(scenario: Scenario | str | Path) -> Scenario:
    if not isinstance(scenario, Scenario):
        return load(scenario)
    overrides = tuple({key: _plain(value) for key, value in each.items()} for each in scenario.overrides)
    scenario = replace(scenario, events=with_orders_scripted(scenario.events))
    return as_if_loaded(replace(_plain(scenario), overrides=overrides))


def _for_varying(scenario: Scenario) -> Scenario:
    return replace(scenario, as_loaded=scenario)


def _plain(value: Any) -> Any:
    """A sweep gives NumPy's numbers, which JSON and TOML do not take."""
    if is_dataclass(value) and not isinstance(value, type):
        return replace(value, **{each.name: _plain(getattr(value, each.name)) for each in fields(value)})
    if type(value) is tuple:
        return tuple(map(_plain, value))
    return value.item() if isinstance(value, np.generic) else value

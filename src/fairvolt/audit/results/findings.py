"""All that the audit has found in one region so far."""

from dataclasses import dataclass

from fairvolt.audit.costs.baseline import Baseline
from fairvolt.audit.costs.loading import Loads
from fairvolt.audit.costs.totals import Spent
from fairvolt.audit.durability.promise import State
from fairvolt.audit.fairness.promise import Shares
from fairvolt.audit.results.series import Series
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.voltage.promise import Spells
from fairvolt.units import Array

PROMISES = ("safety", "voltage", "fairness", "durability", "fallback", "harm")


@dataclass(frozen=True)
class Now:
    bus_v_pu: Array
    device_group: Array  # -1 for a device in none


@dataclass(frozen=True)
class Findings:
    ticks: int  # up to and including the last one audited
    expected_ticks: int
    zones: tuple[str, ...]
    devices: Array  # names
    kva: Array
    reference_radio: bool
    promises: dict[str, Tally]
    record: Tally  # where the record is incomplete or contradicts itself
    real_time: Tally  # where the machines fell behind
    spells: Spells
    shares: Shares
    spent: Spent
    accounts: dict[str, Array]  # columns, with a value for each device
    is_battery: Array
    states: dict[str, list[State]]
    restarts: int
    worst_charge_error: float
    series: Series
    now: Now
    loads: Loads | None  # of an imported feeder
    baseline: Baseline
    dead_bus_ticks: int

"""What the audit of a cluster's record needs from that of its last edition."""

from contextlib import suppress
from functools import lru_cache

import numpy as np

from fairvolt.errors import InputError
from fairvolt.record import layout, rolling
from fairvolt.record.accounts import Book, in_one_book
from fairvolt.record.read import Record
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array

_RANGE = ("soc_floor", "soc_max", "kwh", "soc")


@lru_cache(maxsize=1)  # every region asks, and its tables take long to read
def last_edition(record: Record, first_tick: int) -> Record | None:
    """The latest shelved record that began before this tick, and has any time in it."""
    begun = {}
    for folder in rolling.other_records(record.folder):
        with suppress(InputError):
            earlier = Record(folder)
            tick = min(earlier.info.get("first_ticks", {}).values(), default=0)
            has_time = earlier.last_tick or rolling.has_findings(folder) or any(folder.glob(f"{layout.SIGNALS}/*"))
            if tick < first_tick and has_time:
                begun[tick] = earlier
    return begun[max(begun)] if begun else None


def sharing_devices(earlier: Record, region: Scenario) -> list[int]:
    names = set(region.devices.name)
    return [number for number, each in enumerate(earlier.regions()) if not names.isdisjoint(each.devices.name)]


def charge_in_same_range(earlier: Record | None, region: Scenario) -> Array:
    """Each battery's last in that record. NaN if it is not known, or if new tables have moved its range."""
    books = []
    if earlier:
        with suppress(InputError):
            for number in sharing_devices(earlier, region):
                books += _last_charge(earlier, earlier.regions()[number])
    if not books:
        return np.full(len(region.devices), np.nan)
    old = in_one_book(books).of(region.devices.name).columns
    is_same = np.all([old[name] == getattr(region.devices, name) for name in _RANGE], axis=0)
    return np.where(is_same, old["last_soc"], np.nan)


def _last_charge(record: Record, region: Scenario) -> list[Book]:
    table = {name: getattr(region.devices, name) for name in _RANGE}
    blocks = list(record.blocks(region, only_ticks=np.array([record.end_tick(region) - 1])))
    return [Book(region.devices.name, table | {"last_soc": block.soc[0]}) for block in blocks[-1:]]

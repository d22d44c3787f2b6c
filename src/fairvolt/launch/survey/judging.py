"""Which zone's wires each device is on, from what all the controllers of a region heard.

The loudest code alone misleads: phases are coupled, and a street that is on record in the wrong zone hears its own
echo of that zone's code. So each device is held against what its nearest neighbors in each zone heard.
journal/decisions/survey.md has the trials.
"""

import numpy as np
import scipy

from fairvolt.grid.network import build_network
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.tree import sums_below, tops
from fairvolt.units import KVAR_SHARE, Array

UNDECIDED = -1

_NEIGHBORS, _FEWEST_STREETS = 11, 3
_MOST_ON_A_STREET, _MOST_SERVICE_KV = 12, 1.0
_SIZES = 0.4, 2.5  # the multiples of its neighbors' gains that a device on their wires may have
_UNLIKE = 0.08  # of its largest gain: how far its mix may differ from theirs
_AUDIBLE = 3.0  # in standard errors
_LEAD = 9.0  # in squared errors, by which one zone must fit better than any other
_WORST_FIT, _WORST_FIT_PER_CODE = 9.0, 2.0


def true_zones(region: Scenario, zones: list[int], gains_pu: Array, error_pu: Array) -> Array:
    """For each device of a region as it is on record, or `UNDECIDED`.

    `zones` are in the order of their codes. `gains_pu` has a column for each, and `error_pu` is NaN for no answer.
    """
    found, zone = np.full(len(error_pu), UNDECIDED), region.devices.zone
    sent = (zone[:, None] == zones) & np.isfinite(error_pu)[:, None]
    if not len(rows := np.flatnonzero(sent.any(axis=1))):
        return found
    street = _streets(region)
    echo_pu, street, places_m = _echoes_pu(region, sent, street, gains_pu)[rows], street[rows], region.device_places_m
    recorded, error_pu, each = sent[rows].argmax(axis=1), error_pu[rows], np.arange(len(rows))
    is_witness, gains_pu = _is_typical(gains_pu[rows], recorded), gains_pu[rows] - echo_pu
    around_pu = np.array([_heard_around(places_m[rows], street, gains_pu, is_witness & own) for own in sent[rows].T])
    doubt = (error_pu**2 + (_UNLIKE * abs(gains_pu).max(axis=1)) ** 2)[:, None] + echo_pu**2
    misfit, size = _fitted(gains_pu, around_pu, doubt)
    best, (least, second) = misfit.argmin(axis=0), np.sort([*misfit, np.full(len(rows), np.inf)], axis=0)[:2]
    is_clear = (second > least + _LEAD) & (least < _WORST_FIT + _WORST_FIT_PER_CODE * len(zones))
    is_clear &= np.isfinite(misfit[recorded, each]) & (size[best, each] > _SIZES[0])
    is_clear &= gains_pu[each, best] > _AUDIBLE * error_pu
    found[rows[is_clear]] = np.array(zones)[best[is_clear]]
    return np.where(_is_on_the_same_wires(region, found), UNDECIDED, found)


def _streets(region: Scenario) -> Array:
    """For each device, the bus that feeds it and the few homes that would share its mistake."""
    buses, bus = region.buses, region.devices.bus
    behind = sums_below(buses.parent, np.bincount(bus, minlength=len(buses)))
    return tops(np.where((buses.kv < _MOST_SERVICE_KV) & (behind <= _MOST_ON_A_STREET), buses.parent, -1))[bus]


def _echoes_pu(region: Scenario, sent: Array, street: Array, gains_pu: Array) -> Array:
    """The part of each gain that the device's own street makes: by the tables, at the strength that was heard."""
    kvar = KVAR_SHARE * region.devices.kva * sent.T
    rise_pu = build_network(region).response(0 * kvar, kvar)
    at_home_pu, at_street_pu = rise_pu[:, region.devices.bus].T, rise_pu[:, street].T
    heard, expected = (np.ma.median(np.ma.array(each, mask=~sent), axis=0) for each in (gains_pu, at_home_pu))
    return (heard / expected).filled(0).clip(0) * (at_home_pu - at_street_pu) * sent


def _is_typical(gains_pu: Array, recorded: Array) -> Array:
    """Its mix of codes is most like the usual one of its own zone. So a whole lateral cannot bear out its mistake."""
    mixes, codes = _unit(gains_pu), np.unique(recorded)
    usual = _unit(np.array([np.median(mixes[recorded == code], axis=0) for code in codes]))
    return codes[(mixes @ usual.T).argmax(axis=1)] == recorded


def _unit(vectors: Array) -> Array:
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True).clip(1e-9)


def _heard_around(places_m: Array, street: Array, gains_pu: Array, is_witness: Array) -> Array:
    """For each device, the median of the nearest witnesses, one from each other street."""
    rows = np.flatnonzero(is_witness)[np.unique(street[is_witness], return_index=True)[1]]
    if len(rows) < _FEWEST_STREETS:
        return np.full(gains_pu.shape, np.nan)
    count = min(max(len(rows) // 3, _FEWEST_STREETS), _NEIGHBORS, len(rows) - 1)  # or they would not be near
    near = rows[scipy.spatial.KDTree(places_m[rows]).query(places_m, count + 1)[1]]
    own_street_last = (street[near] == street[:, None]).argsort(axis=1, kind="stable")
    return np.median(gains_pu[np.take_along_axis(near, own_street_last[:, :-1], 1)], axis=1)


def _fitted(gains_pu: Array, around_pu: Array, doubt: Array) -> tuple[Array, Array]:
    """For each zone and device: the squared errors that are left at the multiple that fits best, and that multiple."""
    size = (gains_pu * around_pu / doubt).sum(axis=2) / (around_pu**2 / doubt).sum(axis=2).clip(1e-9)
    left_pu = gains_pu - size.clip(*_SIZES)[..., None] * around_pu
    return np.nan_to_num((left_pu**2 / doubt).sum(axis=2), nan=np.inf), size


def _is_on_the_same_wires(region: Scenario, found: Array) -> Array:
    """It fits another zone of its own phase or feeder. Where those meet, neighbors hear the same."""
    zone, wires = region.devices.zone, region.buses.feeder[region.devices.bus]
    known = set(zip(zone.tolist(), wires, strict=True))
    return (found != zone) & np.array([each in known for each in zip(found.tolist(), wires, strict=True)], bool)

"""Which zone each device is really in, from what all of them heard under a watermark.

The loudest tone alone misleads: phases are coupled, and a misrecorded device sounds its zone's tone on another phase.
But the devices of one phase hear the same mix, and most of a zone's records are right.
"""

import statistics
from collections import Counter
from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np

from fairvolt.control.orders.tones import TONES, tone_of
from fairvolt.operator.log import Json
from fairvolt.scenario.members import STEPPER_ZONE
from fairvolt.units import Array
from fairvolt.wire.zones import BETWEEN_PHASES, Zone

_UNSOUNDED_WEIGHT = 0.5  # at other tones a phase shares its taps and its zone's work, but also the weather
_ROUNDS = 4
_ERRORS, _ERRORS_AGAINST_RECORD = 0.5, 1.0  # by which one zone must lead another
_LEAST_LEAD = 0.1  # a lead of 0 is midway between two zones' mixes, and 1 is at one of them
_QUIET_SHARE = 0.15  # of the answer that its record leads a device to expect
_FAINT = 0.35  # of the share that is usual in a zone
_AS_EXPECTED = 0.7  # likewise
_PAST_THE_FORK = 0.3  # of the way from there to the middle of the other zone
_LEAST_SOUNDED = 0.5
_LEAST_LISTENED_S = 100
_LEAST_LISTENED = 0.9  # of the usual time. In another span it heard other weather, and so another mix
FEWEST_DEVICES = 5  # with fewer, a zone's usual mix may be that of a wrong record


class Findings(NamedTuple):
    as_recorded: list[str]
    elsewhere: dict[str, int]  # the zone that each answers to
    in_none: list[str]
    undecided: list[str]
    unconfirmed: list[str]  # they fit their record, but may as well be on a feeder of their supply that was not heard
    quiet_zones: list[int]  # not or hardly heard, or mostly yielding


def findings(heard: Mapping[str, Json], zones: Mapping[str, Zone]) -> Findings:
    """`heard` has the `watermark` of each device's status. `zones` are all of their supplies, sounding or not."""
    rivals = {zone.number: zone for name, zone in zones.items() if _can_be_told(name, zone)}
    found = _compared(fit := _comparable(heard, rivals), rivals)
    found.undecided.extend(name for name in heard if name not in fit)
    found.quiet_zones.extend(sorted(rivals.keys() - {own["zone"] for own in fit.values()}))
    doubted = {rivals[zone].supply for zone in found.quiet_zones} | _with_a_bare_feeder(rivals.values())
    in_doubt = {name: rivals[heard[name]["zone"]].supply in doubted for name in found.as_recorded}
    return found._replace(
        as_recorded=[name for name in in_doubt if not in_doubt[name]], unconfirmed=[*filter(in_doubt.get, in_doubt)]
    )


def _can_be_told(name: str, zone: Zone) -> bool:
    return name != STEPPER_ZONE and len(zone.ids) >= FEWEST_DEVICES


def _with_a_bare_feeder(zones: Collection[Zone]) -> set[int]:
    """The supplies that have a feeder on which none of these zones is."""
    feeders = {(zone.supply, feeder) for zone in zones for feeder in zone.feeders}
    covered = Counter(supply for supply, feeder in feeders if feeder not in BETWEEN_PHASES)
    return {zone.supply for zone in zones if covered[zone.supply] < zone.supply_feeders}


def _comparable(heard: Mapping[str, Json], zones: Collection[int]) -> dict[str, Json]:
    """Those that listened alike, in zones that no switch has changed."""
    homes = {(own["zone"], own.get("home_zone", own["zone"])) for own in heard.values()}
    zones = set(zones).difference(*(pair for pair in homes if pair[0] != pair[1]))
    times_s = {name: own.get("listened_s", 0) for name, own in heard.items() if own["zone"] in zones}
    usual_s = statistics.median_high([*filter(None, times_s.values())] or [0])
    least_s, most_s = max(_LEAST_LISTENED * usual_s, _LEAST_LISTENED_S), usual_s / _LEAST_LISTENED
    alike = {name: heard[name] for name, time_s in times_s.items() if least_s <= time_s <= most_s}
    sizes = Counter(own["zone"] for own in alike.values())
    return {name: own for name, own in alike.items() if sizes[own["zone"]] >= FEWEST_DEVICES}


def _compared(heard: Mapping[str, Json], rivals: Mapping[int, Zone]) -> Findings:
    found = Findings([], {}, [], [], [], [])
    if not heard:
        return found
    answers, zone, expected, sounded = (
        np.array([own[key] for own in heard.values()]) for key in ("answers_ppm", "zone", "expected_ppm", "sounded")
    )
    zones, recorded = np.unique(zone, return_inverse=True)
    weights = np.where(np.isin(np.arange(TONES), tone_of(zones)), 1, _UNSOUNDED_WEIGHT)
    best, is_sure, error = _likest((answers * weights).reshape(len(heard), -1), recorded)
    is_sure &= (best == recorded) | _is_past_the_fork(answers[:, 0, tone_of(zones)], recorded, best, error)
    expected = np.maximum(expected, 1)[:, None]
    shares, error = answers[:, 0, tone_of(zones)] / expected, error[:, None] / expected
    usual = np.array([np.median(shares[recorded == at, at]) for at in range(len(zones))])
    is_quiet = (usual < _QUIET_SHARE) | (np.bincount(recorded, sounded) < _LEAST_SOUNDED * np.bincount(recorded))
    found.quiet_zones.extend(zones[is_quiet].tolist())
    is_deaf = (shares + error < _FAINT * usual).all(axis=1) & ~is_quiet.any()
    least_share = np.where(best == recorded, _AS_EXPECTED, _FAINT) * usual[best]
    is_sure &= (shares[np.arange(len(heard)), best] > least_share) & ~is_quiet[best] & ~is_quiet[recorded]
    for row, name in enumerate(heard):
        if not is_sure[row]:
            (found.in_none if is_deaf[row] else found.undecided).append(name)
        elif best[row] == recorded[row]:
            found.as_recorded.append(name)
        elif {*rivals[zone[row]].feeders}.isdisjoint(rivals[zones[best[row]]].feeders):
            found.elsewhere[name] = int(zones[best[row]])
        else:  # where two zones meet on one wire, neighbors hear the same
            found.undecided.append(name)
    return found


def _is_past_the_fork(answers: Array, recorded: Array, best: Array, error: Array) -> Array:
    """Whether each hears its `best` zone clearly better than any other zone does.

    A feeder's first homes hear the busbar, whose mix is most like that of the strongest feeder.
    """
    usual = np.array([np.median(answers[recorded == zone], axis=0) for zone in range(answers.shape[1])])
    at_fork = np.where(np.eye(len(usual)), usual.min(), usual).max(axis=0)[best]
    needed = np.maximum(_PAST_THE_FORK * (usual[best, best] - at_fork), _ERRORS_AGAINST_RECORD * error)
    return answers[np.arange(len(best)), best] - at_fork > needed


def _likest(mixes: Array, recorded: Array) -> tuple[Array, Array, Array]:
    """By k-medians: the zone whose usual mix each is most like, whether that is clear, and the noise in each."""
    shapes, best, rows = _unit(mixes), recorded, np.arange(len(mixes))
    usual = np.zeros((recorded.max() + 2, mixes.shape[1]))  # the last is silence, so that one zone has a rival too
    for _ in range(_ROUNDS):
        for zone in np.unique(best):
            usual[zone] = _unit(np.median(shapes[best == zone], axis=0))
        likeness = shapes @ usual.T
        best = likeness[:, :-1].argmax(axis=1)
    own, size = likeness[rows, best], np.linalg.norm(mixes, axis=1)
    error = np.sqrt(np.maximum(1 - own**2, 0) / (mixes.shape[1] - 1)) / _UNSOUNDED_WEIGHT
    gaps = np.linalg.norm(usual[:, None] - usual, axis=2)[best]
    errors = np.where(np.arange(len(usual)) == recorded[:, None], _ERRORS_AGAINST_RECORD, _ERRORS)
    needed = gaps * np.maximum(errors * error[:, None], _LEAST_LEAD * gaps / 2)
    return best, (own[:, None] - likeness >= needed).all(axis=1), error * size


def _unit(vectors: Array) -> Array:
    return vectors / np.maximum(np.linalg.norm(vectors, axis=-1, keepdims=True), 1e-9)

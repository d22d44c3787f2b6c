"""How each zone of a running fleet stands, added up from the metrics of its hosts or agents."""

import http.client
import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple

from prometheus_client.parser import text_string_to_metric_families

from fairvolt.errors import InputError
from fairvolt.host.access import persons_access
from fairvolt.host.api_client import Access, fetch, why_unanswered
from fairvolt.host.mesh_access import SILENT, MeshAccess
from fairvolt.host.zone_watch import LONG_SPELL_S
from fairvolt.operator.client import CONCURRENT_REQUESTS
from fairvolt.operator.log import Json
from fairvolt.operator.mesh_standing import mesh_figures
from fairvolt.operator.outdated import why_list_is_outdated, why_outdated
from fairvolt.wire.addresses import Address, address_text
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.zones import read_zones

OUT_OF_BAND, UNSEEN, OUTAGE, DEAF, IN_ORDER = "OUT OF BAND", "unseen", "OUTAGE", "DEAF", "ok"

_PREFIX = "fairvolt_zone_"

Figures = dict[str, float]


class Standing(NamedTuple):
    zones: list[Json]  # by name
    fleet: Json
    silent: list[str]  # each process that gave no figures, and why
    age_s: float = 0.0  # of figures that an entry box had kept
    unsure: Set[str] = frozenset()  # the zones whose figures may be old, or lack devices that nobody has counted


def fleet_standing(
    folder: ClusterFolder, timeout_s: float, token_path: Path | None = None, may_wait: bool = True
) -> Standing:
    folder = folder.pinned()
    plan, addresses = folder.plan(), folder.addresses()
    access, absent = persons_access(folder, addresses, token_path), folder.absent()
    serving = {at: address for at, address in addresses.serving.items() if at not in absent}
    parts, silent, age_s = defaultdict[str, list[Figures]](list), list[str](), 0.0
    answers: list[dict[str, Figures] | str]
    heard, overdue = set[int](), set[str]()
    if isinstance(access, MeshAccess):
        listed = [box.number for at, box in enumerate(folder.machines()) if at in serving]
        added_up, heard, age_s, silent, overdue = mesh_figures(access, may_wait, listed)
        answers = [{} if box in heard else SILENT for box in listed]
        for zone, figures in added_up:
            parts[zone].append(figures)
    else:
        with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
            answers = list(pool.map(lambda at: _ask(at, access, plan["cluster"], timeout_s), serving.values()))
    prepared = _prepared(folder) if any(isinstance(answer, str) for answer in answers) else {}
    told = {zone for answer in answers if isinstance(answer, dict) for zone in answer}
    unnamed = told.difference(plan.get("zones", ())) if addresses.grids else set()
    names = {number: name for number, name in _names_by_number(folder).items() if number in unnamed} if unnamed else {}
    for number, answer in zip(serving, answers, strict=True):
        if isinstance(answer, str):
            who = f"host {number}" if addresses.grids else "the agent"
            silent.append(f"{who} at {address_text(addresses.hosts[number])}: {answer}")
            answer = {zone: {"devices": count} for zone, count in prepared[number].items()}
        for zone, figures in answer.items():
            parts[names.get(zone, zone)].append(figures)
    unheard = [prepared[at] for at, answer in zip(serving, answers, strict=True) if isinstance(answer, str)]
    if outdated := why_outdated(plan, access.runs_on) or why_list_is_outdated(folder, access, heard):
        silent.append(outdated)
    knows_all = all(unheard) and not outdated  # or else any zone may have devices that nobody has counted
    silent += [f"{zone}: new figures are overdue from some of its boxes" for zone in sorted(overdue)]
    unsure = overdue | _may_have_guests_of(set().union(*unheard), parts) if knows_all else {*parts}
    rows = (_row(zone, parts[zone], zone not in unsure) for zone in sorted(parts))
    zones = [row for row in rows if row["devices"]]
    fleet = _row("", [figures for own in parts.values() for figures in own], not silent)
    return Standing(zones, fleet, silent, age_s, unsure)


def _may_have_guests_of(unheard: set[str], parts: Mapping[str, list[Figures]]) -> set[str]:
    """The zones into which a switching may have moved silent devices of those."""
    switched = {zone for zone, own in parts.items() if any(part.get("switched") for part in own)}
    unswitched = {zone for zone in unheard - switched if any(part.get("measured") for part in parts[zone])}
    return switched if unheard - unswitched else set()


def _names_by_number(folder: ClusterFolder) -> dict[str, str]:
    """Hosts of an earlier release's folder know only the numbers."""
    with suppress(InputError):
        return {str(zone.number): name for name, zone in read_zones(folder.path).items()}
    return {}


def _prepared(folder: ClusterFolder) -> dict[int, Counter[str]]:
    """How many devices of each zone the tables give each process."""
    counts = defaultdict[int, Counter[str]](Counter)
    with suppress(InputError):  # an earlier release's folder does not say
        host_of = folder.placement()
        for name, zone in read_zones(folder.path).items():
            for device in zone.ids.keys() & host_of.keys():
                counts[host_of[device]][name] += 1
    return counts


def _ask(address: Address, access: Access, cluster: str, timeout_s: float) -> dict[str, Figures] | str:
    """By zone, or else why not."""
    zones, clusters = defaultdict[str, Figures](dict), []
    try:
        code, page = fetch(address, access, "/metrics", None, timeout_s)
        if code != HTTPStatus.OK:
            return str(json.loads(page)["reason"])
        for family in text_string_to_metric_families(page.decode()):
            for sample in family.samples:
                if sample.name.startswith(_PREFIX):
                    zones[sample.labels["zone"]][sample.name.removeprefix(_PREFIX)] = sample.value
                elif sample.name == "fairvolt_build_info":
                    clusters.append(sample.labels["cluster"])
    except (OSError, http.client.HTTPException, ValueError, KeyError, TypeError) as error:
        return f"no answer ({why_unanswered(error)})"
    return zones if clusters == [cluster] else "it is of another cluster, or runs a release without these figures"


def _row(zone: str, parts: list[Figures], is_whole: bool = True) -> Json:
    def each(name: str) -> Iterable[float]:
        return (part[name] for part in parts if name in part)

    def share(name: str, of: str) -> float | None:
        return round(sums[name] / sums[of], 4) + 0 if sums[of] else None

    sums = Counter[str]()
    for part in parts:
        sums.update(part)
    spell_s = max(each("spell_seconds"), default=0)
    is_seen = sums["measured"] + sums["dark"] >= sums["devices"] and not sums["out_of_band_untimed"]
    if_seen = OUTAGE if sums["dark"] else DEAF if sums["deaf"] else IN_ORDER
    return {
        "zone": zone,
        "state": OUT_OF_BAND if spell_s > LONG_SPELL_S else if_seen if is_whole and is_seen else UNSEEN,
        **{
            name: int(sums[name])
            for name in ("devices", "measured", "dark", "deaf", "alone", "paused", "opted_out", "out_of_band")
        },
        "spell_s": round(spell_s),
        "v_min_pu": min(each("voltage_min_pu"), default=None),
        "v_max_pu": max(each("voltage_max_pu"), default=None),
        "ratio": share("ratios", "measured"),
        "soc": share("stored_kwh", "capacity_kwh"),
        **{
            name: round(sums[name], 2) + 0 if any(name in part for part in parts) and sums["measured"] else None
            for name in ("curtailed_kw", "kw", "kvar", "inject_headroom_kvar", "absorb_headroom_kvar")
        },
        "limit": round(1 - sums["limit_depths"] / sums["roofs"], 4) if sums["roofs"] else None,
        "withheld_kw": round(sums["withheld_kw"], 2) or None,
        "air_load": share("airtime", "measured") if sums["airtime_seconds_total"] else None,
    }

"""All that one host knows of the scenario, and its file."""

import json
from collections.abc import Sequence
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.array_files import open_arrays
from fairvolt.commissioning.map_text import read_map
from fairvolt.control.batch.rows import filled_by_name
from fairvolt.control.registry.placement import Placement
from fairvolt.control.settings import Fleet, blank_settings
from fairvolt.control.steppers.settings import regulating_type
from fairvolt.errors import InputError, require_format
from fairvolt.host.node_faults import Fault
from fairvolt.host.switch_radios import SwitchReport
from fairvolt.radio.links import RadioEvent
from fairvolt.scenario.model import RadioSettings
from fairvolt.units import Array

FORMAT = 1


@dataclass(frozen=True)
class Share:
    cluster: str
    host: int
    fleet: Fleet
    placement: Placement
    names: list[str]
    grids: list[int]  # the grid processes that measure its devices
    radio: RadioSettings
    radio_events: list[RadioEvent]
    faults: list[Fault]
    switch_reports: Sequence[SwitchReport] = ()
    stage: tuple[int, int] = (0, 0)  # its edition, and the number of its placement
    map_hosts: Sequence[Sequence[int]] = ()  # for each of its maps, the hosts of all those zones


def write_share(share: Share, path: Path) -> None:
    fleet, placement = share.fleet, share.placement
    rest = {
        "format": FORMAT,
        "cluster": share.cluster,
        "host": share.host,
        "hosts": placement.count,
        "spare": sorted(placement.spare),
        "cell": placement.cell,
        "stage": share.stage,
        "names": share.names,
        "grids": share.grids,
        "radio": asdict(share.radio),
        "events": [*map(event_entry, share.radio_events), *map(event_entry, share.faults)],
        "switch_reports": share.switch_reports,
        "map_hosts": share.map_hosts,
        "maps": [each.text() for each in fleet.maps],
    }
    regulating: dict[str, Any] = {} if fleet.regulating is None else {"switching": fleet.regulating}
    np.savez_compressed(
        path,
        rest=np.frombuffer(json.dumps(rest).encode(), np.uint8),
        settings=fleet.settings,
        neighbors=fleet.neighbors,
        relays=fleet.relays,
        neighbor_hosts=placement.neighbor_hosts,
        **regulating,
    )


def read_share(path: Path) -> Share:
    try:
        with open_arrays(path.read_bytes()) as saved:
            rest = json.loads(saved["rest"].tobytes())
            require_format("it", rest["format"], FORMAT)
            blank = blank_settings(len(stored := saved["settings"]))
            blank["mapped_as"] = stored["id"]
            settings = filled_by_name(blank, stored)
            regulating = _current_regulating(saved["switching"]) if "switching" in saved else None
            maps = tuple(map(read_map, rest.get("maps", ())))
            fleet = Fleet(settings, saved["neighbors"], saved["relays"], regulating, maps)
            hosts, spare = np.full(len(fleet), rest["host"]), frozenset(rest.get("spare", ()))
            cell = tuple(rest.get("cell", ()))
            placement = Placement(hosts, saved["neighbor_hosts"], rest["hosts"], spare=spare, cell=cell)
    except (OSError, ValueError, KeyError) as error:
        raise InputError(f"{path}: cannot read this host's share ({error}); `fairvolt prepare` writes it") from error
    events = [entry_event(entry) for entry in rest["events"]]
    return Share(
        cluster=rest["cluster"],
        host=rest["host"],
        fleet=fleet,
        placement=placement,
        stage=tuple(rest.get("stage", (0, 0))),
        names=rest["names"],
        map_hosts=rest.get("map_hosts", ()),
        grids=rest["grids"],
        radio=RadioSettings(**rest["radio"] | {"delay_ms": tuple(rest["radio"]["delay_ms"])}),
        radio_events=[event for event in events if isinstance(event, RadioEvent)],
        faults=[event for event in events if isinstance(event, Fault)],
        switch_reports=[SwitchReport(*each) for each in rest.get("switch_reports", ())],
    )


def _current_regulating(stored: Array) -> Array:
    blank = np.zeros(len(stored), regulating_type(stored["lanes"].shape[1]))
    blank["lanes"]["highest_output_pu"] = np.inf
    if "regulated" in (stored["lanes"].dtype.names or ()):
        blank["lanes"]["has_regulator"] = stored["lanes"]["regulated"]
    return filled_by_name(blank, stored)


def event_entry(event: RadioEvent | Fault) -> dict[str, Any]:
    """An event as plain JSON values."""
    if isinstance(event, Fault):
        return {"fault": asdict(event)}
    ids = None if event.ids is None else event.ids.tolist()
    return {"radio": {"tick": event.tick, "kind": event.kind, "ids": ids, "fields": dict(event.fields)}}


def entry_event(entry: dict[str, Any]) -> RadioEvent | Fault:
    if "fault" in entry:
        return Fault(**entry["fault"])
    ids = entry["radio"]["ids"]
    return RadioEvent(**entry["radio"] | {"ids": None if ids is None else np.array(ids, np.uint32)})

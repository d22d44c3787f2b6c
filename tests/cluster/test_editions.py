"""The parts of preparing again and of a handover that need no process."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.processes.changing_fleet import cloudy_town, rewired

from fairvolt.cluster.continued_scenario import continued
from fairvolt.cluster.grid_process.part import Part
from fairvolt.cluster.grid_process.rewired_memory import rearranged
from fairvolt.cluster.new_hosts import next_addresses, placed_anew
from fairvolt.cluster.prepare import prepare
from fairvolt.control.facts.fact import Fact, FactKind
from fairvolt.control.registry.placement import Placement, backup_holder
from fairvolt.control.registry.records import DeviceRecord, Entry
from fairvolt.errors import InputError
from fairvolt.host.holdings import due_to, merge_into
from fairvolt.host.store_file import read_store
from fairvolt.scenario import line_switches
from fairvolt.scenario.events import with_events
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.regions import split, subset
from fairvolt.scenario.write import write_scenario
from fairvolt.wire.addresses import Addresses, read_addresses
from fairvolt.wire.moves import Moves, ring_of

TOWN = cloudy_town(60, feeders=12)
NAMES = TOWN.devices.name.tolist()
RATINGS = dict.fromkeys(("kwh", "soc", "soc_min", "soc_max"), 0) | {"kva": 5, "kw": 5, "ramp_kw_s": 5, "efficiency": 1}
JOIN = Join(60, "installed", TOWN.buses.name[TOWN.devices.bus[7]], 0, RATINGS, [7, 8], [0, 1])


def by_name(scenario, column):
    return dict(zip(scenario.devices.name, getattr(scenario.devices, column).tolist(), strict=True))


def linked_names(scenario):
    return set(map(frozenset, scenario.devices.name[scenario.links].tolist()))


def test_ids_zones_and_installations_last_through_editions(tmp_path):
    earlier, tables = with_device(TOWN, JOIN), TOWN
    for name in ("first", "second"):
        tables = rewired(tables, name)
        turned = replace(tables.devices, zone=len(tables.zones) - 1 - tables.devices.zone)
        write_scenario(continued(replace(tables, zones=tables.zones[::-1], devices=turned), earlier, [JOIN]), tmp_path)
        later = load_scenario(tmp_path, any_units=True)
        assert by_name(later, "id") == by_name(earlier, "id") | {name: len(earlier.devices)}
        assert later.zones == TOWN.zones and by_name(later, "zone").items() >= by_name(earlier, "zone").items()
        assert linked_names(later) == linked_names(tables) | {frozenset(("installed", NAMES[n])) for n in (7, 8)}
        assert later.devices.name[~later.enrolled_at_start].tolist() == ["installed"]
        earlier = later


@pytest.mark.parametrize("lost", range(6))
def test_a_handover_leaves_three_copies_of_a_record_whose_controller_is_stopped_and_has_lost_its_disk(lost):
    moves = Moves(np.arange(40), np.arange(40), 40 + np.random.default_rng(0).permutation(40))
    body = DeviceRecord(lost, 1001, 0.5, True, 0.4, ()).encode()
    held = {host: [Entry(backup_holder(host), lost, 1001, body)] for host in ring_of(moves.before).backup_hosts(lost)}
    fetched = [
        any(list(due_to(host, source, held.get(source, []), moves)) for source in moves.sources(host))
        for host in moves.after.tolist()
    ]
    assert sum(fetched) >= 3


RETIRES = with_events(TOWN, [{"at_s": 50, "kind": "retire", "devices": NAMES[:1]}])
EARLIER_EVENT = [{"at_s": 1, "kind": "load", "to": 1}, {"at_s": 50, "kind": "retire", "devices": NAMES[:1]}]


@pytest.mark.parametrize(
    ("tables", "problem"),
    [
        (split(TOWN)[0], "lacks .* of this cluster's devices"),
        (replace(TOWN, devices=replace(TOWN.devices, kva=TOWN.devices.kva * 2)), "the `kva` of"),
        (replace(TOWN, devices=replace(TOWN.devices, takes_part=np.arange(60) > 0)), "must take part"),
        (replace(TOWN, buses=replace(TOWN.buses, name=TOWN.buses.name + "x")), "where 'installed' was installed"),
        (with_events(TOWN, EARLIER_EVENT), "or be sent twice"),
    ],
)
def test_tables_that_would_undo_a_change_are_refused(tables, problem):
    with pytest.raises(InputError, match=problem):
        continued(tables, with_device(RETIRES, JOIN), [JOIN])


def test_an_installed_device_is_not_left_in_the_zone_of_a_neighbor_that_moves():
    devices = replace(TOWN.devices, zone=TOWN.devices.zone.copy(), bus=TOWN.devices.bus.copy())
    devices.zone[7], devices.bus[7] = devices.zone[-1], devices.bus[-1]
    with pytest.raises(InputError, match=r"'installed' was installed beside .* Give it a row"):
        continued(replace(TOWN, devices=devices), with_device(TOWN, JOIN), [JOIN])
    everyone_moves = replace(TOWN, zones=tuple(f"new-{zone}" for zone in TOWN.zones))
    later = continued(everyone_moves, with_device(TOWN, JOIN), [JOIN])
    assert later.zones[later.devices.zone[-1]] == everyone_moves.zones[TOWN.devices.zone[7]]


def test_a_table_that_copying_has_left_from_an_earlier_edition_is_named(tmp_path):
    folder = prepare(TOWN, tmp_path / "cluster", "corridor")
    assert not folder.scenario_edit()
    (folder.scenario_path / line_switches.FILE).write_text("switch,a,b\n")
    assert f"{line_switches.FILE}: is no part of this edition" in folder.scenario_edit()


def test_hosts_keep_their_numbers_and_a_drained_one_is_nobodys_backup(tmp_path):
    a, b, c, d, grid = ((name, 7400) for name in ("a", "b", "c", "d", "grid"))
    later = next_addresses(Addresses([a, b, c], [grid]), Addresses([d, c, a], [grid]), None, [], [])
    assert later == next_addresses(Addresses([a, b, c], [grid]), None, None, [d], [1])
    assert later.serving == {0: a, 2: c, 3: d}
    (tmp_path / "list").write_text(later.text())
    assert next_addresses(later, read_addresses(tmp_path / "list"), None, [], []) == later
    assert next_addresses(later, None, None, [b], []).serving == {0: a, 1: b, 2: c, 3: d}
    ring = Placement.ring(4, later.spare)
    assert (ring.backup_hosts(0), ring.backed_up_hosts(2), ring.other_copies) == ([2, 3], [0, 3], 2)
    assert set(placed_anew(TOWN, np.arange(60) % 3, [0, 2, 3]).tolist()) == {0, 2, 3}
    for count, drained in ((5, []), (None, [1])):
        with pytest.raises(InputError):
            next_addresses(later, None, count, [], drained)


def test_a_controller_moves_with_its_disk_and_no_fact_goes_back(tmp_path):
    def copy(holder, device):
        return Entry(holder, device, 1001, DeviceRecord(device, 1001, 0.5, True, 0.0).encode())

    older, newer = (Fact(FactKind.SWITCH, 1, version, (0,), b"\1").entry(1) for version in (1, 2))
    moves = Moves(np.arange(3), before=np.array([0, 0, 1]), after=np.array([0, 2, 1]))
    due = set(due_to(2, 0, [copy(0, 0), copy(1, 1), copy(1, 2), newer], moves))
    assert due == {copy(1, 1), copy(1, 2), newer, copy(backup_holder(2), 0), copy(backup_holder(2), 2)}
    for entries in ([older], due, [older]):
        merge_into(tmp_path / "store", entries)
    assert set(read_store(tmp_path / "store").entries) == due


def test_an_inverter_keeps_its_own_curve_when_regions_change():
    def saved(scenario):
        hosts, numbers = np.zeros(len(scenario.devices), int), list(range(len(split(scenario))))
        return Part(scenario, hosts, numbers, lambda *_: None, 0).state(0)

    def curves(state):
        return np.concatenate([values for key, values in state.memory.items() if key.endswith("curve")])

    found = saved(TOWN)
    for number, region in enumerate(split(TOWN)):
        found.memory[f"{number}.terminals.curve"][:] = region.devices.id + 1
    tied = subset(replace(TOWN, links=np.r_[TOWN.links, [[0, 59]]]), np.arange(len(TOWN.buses)))
    fresh = saved(with_device(tied, JOIN))
    assert len(split(tied)) < len(split(TOWN))
    ids = fresh.nameplates["device"]
    assert curves(rearranged(found, fresh)).tolist() == np.where(ids == JOIN.id, 0, ids + 1).tolist()

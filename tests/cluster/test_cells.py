"""How a fleet is divided into cells, and that nothing of one rests on another."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.processes.changing_fleet import cloudy_town

from fairvolt.cluster.cell_layout import new_cells, next_cells
from fairvolt.cluster.new_hosts import placed_again
from fairvolt.cluster.prepare import placed, prepare, process_counts
from fairvolt.control.registry.placement import Placement
from fairvolt.errors import InputError
from fairvolt.host.share import read_share
from fairvolt.scenario.regions import Regions
from fairvolt.wire.addresses import Addresses
from fairvolt.wire.cell_names import CellNames
from fairvolt.wire.cells import Cells
from fairvolt.wire.moves import Moves
from fairvolt.wire.zones import read_zones

TOWN = cloudy_town(120, feeders=27)


def grid_of(*devices):
    return np.arange(len(devices)).repeat(devices)


def listed(count, spare=()):
    return Addresses([("host", port) for port in range(count)], [], frozenset(spare))


@pytest.mark.parametrize(
    ("devices", "hosts", "sizes"),
    [
        ([2700, 3000, 2800, 2900], 40, [10, 10, 10, 10]),
        ([15_000] * 10, 32, [10, 13, 9]),
        ([15_000] * 2, 19, [19]),
        ([20, 20], 9, [9]),
        ([20, 20], 10, [5, 5]),
        ([5000, 30, 5000], 40, [20, 20]),
        ([9000], 100, [100]),
    ],
)
def test_a_grid_process_is_a_cell_if_its_zones_get_enough_hosts(devices, hosts, sizes):
    cells = new_cells(grid_of(*devices), hosts)
    assert [len(cell.hosts) for cell in cells] == sizes
    assert [grid for cell in cells for grid in cell.grids] == [*range(len(devices))]


def test_a_rack_of_neighbors_in_the_list_takes_little_of_any_cell():
    cells = new_cells(grid_of(2700, 3000, 2800, 2900), 40)
    assert max(np.bincount(cells.of_hosts[first : first + 8]).max() for first in range(33)) <= 3


def test_only_a_launcher_gets_more_grid_processes_for_more_cells():
    assert [process_counts(TOWN, 9, hosts, None, is_launched=True)[1] for hosts in (19, 20, 33, 100)] == [1, 2, 3, 7]
    assert process_counts(TOWN, 9, 100, None)[1] == 1


@pytest.mark.parametrize("spare", [(), (4,), (0, 9)])
def test_backup_hosts_are_the_next_of_the_cell(spare):
    ring = Placement.ring(12, spare, cell=(0, 2, 4, 5, 7, 9, 11))
    serving = [host for host in ring.cell if host not in spare]
    for host in serving:
        at = serving.index(host)
        assert ring.backup_hosts(host) == (serving * 2)[at + 1 : at + 5]
        assert all(host in ring.backed_up_hosts(other) for other in ring.backup_hosts(host))


def test_no_share_or_zone_names_a_machine_of_another_cell(tmp_path):
    folder = prepare(TOWN, tmp_path / "cluster", "corridor", hosts=17, grids=3)
    cells = folder.cells()
    assert len(cells) > 1
    for host in range(17):
        share, cell = read_share(folder.share_path(host)), cells.of_host(host)
        assert share.placement.cell_hosts == cell.hosts
        assert {*share.placement.neighbor_hosts.ravel().tolist()} <= {*cell.hosts, -1}
        assert {*share.grids} <= {*cell.grids}
    assert all(len(cells.around(zone.hosts)) == 1 for zone in read_zones(folder.path).values())


def test_an_added_host_takes_over_in_the_cell_of_a_drained_one_and_no_other_cell_stirs():
    regions = Regions(TOWN)
    _, before, grid, region_grids, cells, _ = placed(regions, 18, 3)
    drained = cells[1].hosts[2]
    later = next_cells(cells, grid, addresses := listed(19, [drained]), {18})
    assert later.of_hosts == (*cells.of_hosts, 1)
    after = placed_again(regions, region_grids, later, before, addresses.serving)
    assert (after[grid != 1] == before[grid != 1]).all()
    assert {*after[grid == 1].tolist()} == {*later[1].hosts} - {drained}
    moves = Moves(TOWN.devices.id, before, after, later)
    assert all(moves.sources(host) < {*later.of_host(host).hosts} for host in range(19))
    assert drained in moves.sources(18)
    assert not replace(moves, cells=None).sources(18) < {*later[1].hosts}


def test_no_cell_is_drained_below_three_hosts():
    cells, grid = Cells((0, 1) * 5, (0, 1)), grid_of(20, 20)
    assert next_cells(cells, grid, listed(10, [0, 2]), ()) == cells
    with pytest.raises(InputError, match="cell 0 would have 2 host"):
        next_cells(cells, grid, listed(10, [0, 2, 4]), ())


@pytest.mark.parametrize(
    ("cells", "name", "plain"),
    [(2, "pv@cell1", "pv"), (1, "pv@cell0", None), (2, "pv@cell2", None), (2, "pv@cell01", None), (2, "@cell1", None)],
)
def test_only_a_cells_own_number_is_a_tag(cells, name, plain):
    assert CellNames(cells).plain(name) == (plain or name)

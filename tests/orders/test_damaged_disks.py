"""Whichever row of a host's disk is damaged, its controllers start no freer than on sound data."""

from contextlib import closing

import pytest
from orders.test_new_tables import HOST_OF_3, IDS, MOVED, TABLES, Running, with_tail_in
from rigs.runs.ordered_zones import crash

from fairvolt.control.facts.as_items import host_of_store
from fairvolt.control.facts.fact import is_fact
from fairvolt.host.store_file import FILE_NAME, open_store, read_store
from fairvolt.scenario.events import with_events

OWN = [IDS[name] for name in HOST_OF_3]
ORDERS = {
    "pause": {},
    "opt_out": {"member": HOST_OF_3[0]},
    "reserve": {"soc": 0.8},
    "band": {"band_pu": [0.96, 1.04]},
    "limit": {"share": 0.4, "standing": True},
}


def own_rows(disk):
    return disk.load(holder for holder in disk.holders if holder in OWN or host_of_store(holder) == 0)


def damage(disk, row, folder):
    """Leaves the virtual disk with what a start salvages from a real file, in which a bit of that row has flipped."""
    rows, flipped = own_rows(disk), row.body[:-1] + bytes([row.body[-1] ^ 1])
    with closing(open_store(path := folder / FILE_NAME)) as file:
        stored = [each._replace(body=flipped) if each == row else each for each in rows]
        file.executemany("INSERT INTO records VALUES (?, ?, ?, ?)", stored)
    found = read_store(path)
    assert not found.whole and read_store(path).entries == found.entries
    disk.write(-1, [each._replace(body=None) for each in rows if each not in found.entries])
    disk.poll(0)


def bonds(running):
    """For each of the host's devices, numbers that are the higher the more it is bound."""
    orders, settings = running.core.orders, running.core.fleet.settings
    depth = orders.export_limits.depth
    return [
        number
        for device, (low, high) in zip(OWN, settings["band_pu"][OWN].round(4).tolist(), strict=True)
        for number in (
            bool(orders.why_idle(device)),
            round(orders.reserve_soc(device), 4),
            low,
            -high,
            0 if depth is None else round(float(depth[device]), 4),
        )
    ]


def restarted_alone(kind, folder=None, place=None):
    running = Running(with_events(TABLES, [crash(8, HOST_OF_3, 1), crash(8, [*IDS.keys() - HOST_OF_3], 60)]))
    assert running.give(kind, id="crew", **ORDERS[kind])["status"] == "acknowledged"
    running.wait(1.5)
    rows = [*filter(is_fact, own_rows(running.node.disk))]
    if folder:
        damage(running.node.disk, rows[place], folder)
    running.wait(5)
    return bonds(running), len(rows)


@pytest.mark.parametrize("kind", ORDERS)
def test_no_damaged_row_frees_a_host_that_starts_alone(kind, tmp_path):
    sound, count = restarted_alone(kind)
    assert sound != bonds(Running(TABLES)) and count >= 2
    for place in range(count):
        damaged, _ = restarted_alone(kind, tmp_path / str(place), place)
        assert all(own >= least for own, least in zip(damaged, sound, strict=True)), place


@pytest.mark.parametrize("kind", ["pause", "reserve", "band"])
def test_nor_does_it_free_a_device_that_new_tables_move_at_that_start(kind, tmp_path):
    def moved(folder=None, place=None):
        first = Running(TABLES)
        first.give(kind, id="crew", **ORDERS[kind])
        rows = [*filter(is_fact, own_rows(first.node.disk))]
        if folder:
            damage(first.node.disk, rows[place], folder)
        second = Running(with_tail_in(1), first, MOVED, keeps_inverters=True)
        second.wait(3)
        return bonds(second), len(rows)

    sound, count = moved()
    assert sound != bonds(Running(TABLES))
    for place in range(count):
        assert moved(tmp_path / str(place), place)[0] == sound, place

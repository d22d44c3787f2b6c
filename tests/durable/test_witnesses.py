"""Witnesses on empty and old disks, in virtual time. The street judges every write and every answer."""

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Street, copy_of, restart

from fairvolt.control.registry.recovery import Stage

PAIR, LINE, STAR = [(0, 1)], [(0, 1), (1, 2)], [(0, 1), (1, 2), (1, 3), (1, 4)]


def street_and_old_disks(count, links=None, engage=True, **options):
    street = Street(count, links=links, **options)
    if engage:
        street.ask(0, "engage")
    street.settle()
    street.run(10)
    return street, [copy_of(street.disks[device], device) for device in street.devices]


def wait_for(street, device):
    street.run_until(lambda: "version" in street.status(device), 30)


@pytest.mark.parametrize("disk", ["lost", "old"])
@pytest.mark.parametrize("count", [4, 6])
def test_a_witness_that_has_forgotten_a_cut_completes_no_majority(count, disk):
    street, old = street_and_old_disks(count)
    missed, holders = range(count // 2 + 1, count), range(2, count // 2 + 1)
    street.broken_links = [{0, device} for device in missed]
    street.ask(0, "capacity", scale=0.5)
    street.broken_links = [{0, device} for device in holders]
    for device in (0, 1):
        restart(street, device, old[device] if disk == "old" else disk)
    street.run(20)
    assert f"also needs one of {[*holders]}" in street.status(0)["problem"]
    street.broken_links = []
    street.settle()


def test_a_start_whose_only_holder_goes_down_before_the_fetch_waits_for_it():
    street, _ = street_and_old_disks(4)
    street.broken_links = [{0, 3}]
    street.ask(0, "capacity", scale=0.5)
    for device in (0, 1):
        restart(street, device, "lost")
    street.broken_links, registry = [], street.serving[0].node.registry
    street.run(0.1)
    street.run_until(lambda: registry.recovery.stage == Stage.FETCHING, 20)
    street.kill(2)
    street.run(30)
    assert "also needs one of [2]" in street.status(0)["problem"]
    street.start(2)
    street.settle()


@pytest.mark.parametrize("disk", ["lost", "old"])
def test_a_running_twin_cannot_count_on_a_witness_that_has_forgotten_its_replacement(disk):
    street, old = street_and_old_disks(4, engage=False)
    street.broken_links = [{0, 3}]
    street.silent.add(twin := street.replace_box(0))
    street.ask(0, "capacity", scale=0.5)
    street.kill(0)
    street.run(1)
    restart(street, 1, old[1] if disk == "old" else disk)
    street.broken_links, street.serving[0] = [{0, 2}], twin
    street.silent.clear()
    assert {street.attempt(0, "retire", id="late")["status"] for _ in range(6)} == {"retry"}


def thaw_beside_an_empty_witness(replaced):
    street, _ = street_and_old_disks(2)
    street.ask(1, "capacity", scale=0.5)
    frozen = street.serving[0]
    frozen.frozen = True
    street.silent.add(frozen)
    if replaced:
        street.replace_box(0)
        street.ask(0, "capacity", scale=0.1)
        street.ask(1, "capacity", scale=0.5)
        street.kill(0)
    restart(street, 1, "lost")
    street.run(3)
    writes, frozen.frozen, street.serving[0] = frozen.writes, False, frozen
    street.silent.clear()
    street.run(60)
    assert (frozen.writes, "version" in street.status(1)) == (writes, False)
    assert "if none has, restart it" in street.attempt(0, "retire", id="late")["reason"]
    return street


@pytest.mark.parametrize("replaced", [True, False])
def test_a_thawed_box_whose_one_witness_is_empty_waits_for_a_start(replaced):
    street = thaw_beside_an_empty_witness(replaced)
    restart(street, 0)
    street.settle()


@pytest.mark.parametrize("disk", ["lost", "old"])
@pytest.mark.parametrize("frozen", [True, False])
def test_the_end_of_a_line_does_not_take_its_record_from_a_replaced_neighbor(frozen, disk):
    street, old = street_and_old_disks(3, LINE, engage=False)
    street.silent.add(twin := street.replace_box(1))
    twin.frozen = frozen
    street.ask(0, "capacity", scale=0.5)
    street.kill(1)
    street.run(1)
    restart(street, 0, old[0] if disk == "old" else disk)
    twin.frozen, street.broken_links = False, [{1, 2}]
    street.silent.clear()
    street.run(20)
    assert "no other boxes have replaced them" in street.status(0)["problem"]
    street.boxes.remove(twin)
    street.broken_links = []
    street.start(1)
    street.settle()


def test_a_thawed_box_goes_on_beside_a_witness_that_only_restarted():
    street, _ = street_and_old_disks(2)
    (box := street.serving[0]).frozen = True
    restart(street, 1)
    street.run(3)
    box.frozen = False
    street.settle()


@pytest.mark.parametrize("disk", ["lost", "old"])
@pytest.mark.parametrize(("count", "links"), [(2, PAIR), (3, LINE), (5, STAR), (4, None)])
def test_each_disk_may_go_as_soon_as_the_box_before_answers(count, links, disk):
    street, old = street_and_old_disks(count, links, loss=0.4)
    street.ask(0, "capacity", scale=0.5)
    for device in [*street.devices][::-1] * 2:
        restart(street, device, copy_of(old[device], device) if disk == "old" else disk)
        wait_for(street, device)
    street.settle()


def test_a_first_start_waits_for_every_neighbor_and_names_the_missing_one():
    street = Street(4)
    street.kill(3)
    street.run(15)
    assert "also needs one of [3]" in street.status(0)["problem"]
    street.start(3)
    street.settle()


def test_a_street_of_five_comes_back_from_a_power_cut_without_one_box():
    street, _ = street_and_old_disks(5)
    for device in street.devices:
        street.kill(device, down_ticks=device + 1 if device < 4 else None)
    assert street.ask(0, "capacity", scale=0.5)["in_force"]


def test_a_claim_that_came_to_nothing_does_not_block_a_majority():
    street, _ = street_and_old_disks(6)
    first, disk = street.serving[0], street.disks[0]
    street.broken_links = [{0, device} for device in (3, 4, 5)]
    street.replace_box(0)
    street.run(1.5)
    street.kill(0)
    street.serving[0], street.disks[0], street.broken_links = first, disk, [{0, 4}, {0, 5}]
    assert street.ask(0, "capacity", scale=0.5)["in_force"]
    assert street.serving[0] is first


def test_a_call_for_newcomers_does_not_show_that_a_start_has_its_record():
    street, _ = street_and_old_disks(3, loss=0)
    street.ask(1, "capacity", scale=0.5)
    street.settle()
    street.kill(2)
    restart(street, 0)
    starting, witness = (street.serving[device].node.registry for device in (0, 1))
    street.run_until(lambda: witness.replicas.may_have_twin_for.get(0), 5)
    for _ in range(30):
        starting.call_neighbors()
        street.step()
        assert witness.replicas.may_have_twin_for.get(0) or starting.recovery.stage != Stage.CLAIMING

"""An agent keeps the id of all that has taken effect."""

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Street, restart, settled

from fairvolt.host.store import Disk, VirtualDisk


@pytest.mark.parametrize("then", ["nothing", "a cut", "a restart"])
@pytest.mark.parametrize("away_s", [3.5, 8])
def test_a_release_that_was_obeyed_and_not_acknowledged_takes_effect_once(away_s, then):
    street = settled(3, engage=True)
    message = {"id": "ticket", "seen_version": street.status(0)["version"]}
    street.errands[0].append(("release", message))  # so that its writes are allowed
    street._operate = lambda device: None
    street.serving[1].frozen = True
    assert street.attempt(0, "release", **message)["status"] == "retry"
    if then == "a cut":
        street.send(street.serving[0], "capacity", {"id": "cut", "scale": 1}, lambda answer: None)
    street.run(away_s - 3)
    assert street.inverters[0].command is None
    if then == "a restart":
        restart(street, 0)
    street.serving[1].frozen = False
    street.run_until(lambda: street.status(0)["mode"] == "watching", 30)
    del street._operate, street.errands[0][0]
    street.acknowledged[0] = street.acknowledged[0].after("release")
    street.ask(0, "engage")
    assert street.insist(0, "release", **message)["status"] == "refused"
    street.settle()


@pytest.mark.parametrize("changes", [0, 70])
def test_a_refused_engage_stays_refused_once_another_has_passed(changes):
    street = Street(3, loss=0)
    driver = street.serving[0].driver
    driver.ask_for_probe = lambda alone: setattr(driver, "refusal", "too little sun")
    assert street.insist(0, "engage", id="at night")["status"] == "refused"
    del driver.ask_for_probe
    street.ask(0, "engage", id="by day")
    street.ask(0, "engage", id="once more")
    for _ in range(changes):
        street.ask(0, "capacity", scale=1)
    restart(street, 0, "lost")
    answers = [street.insist(0, "engage", id=each)["status"] for each in ("at night", "by day", "once more")]
    assert answers == ["refused", "acknowledged", "acknowledged"]


def test_so_does_one_whose_probe_a_second_engage_had_joined():
    street = Street(3, loss=0)
    street.settle()
    driver = street.serving[0].driver
    driver.poll = lambda: None
    assert [street.attempt(0, "engage", id=each)["status"] for each in ("first", "abandoned")] == ["retry"] * 2
    driver.probe_wanted, driver.refusal = False, "too little sun"
    del driver.poll
    assert street.insist(0, "engage", id="first")["status"] == "refused"
    street.ask(0, "engage")
    assert street.insist(0, "engage", id="first")["status"] == "refused"


def with_pages(count, **options):
    street = Street(count, **options)
    street.ask(0, "release", id="old release")
    street.ask(0, "capacity", id="old cut", scale=0.8)
    for _ in range(130):
        street.ask(0, "capacity", scale=1)
    street.ask(0, "engage")
    street.run(40)
    return street


@pytest.mark.parametrize(("count", "loss", "first"), [(2, 0, 1), (2, 0.4, 0), (3, 0.2, 1), (4, 0.2, 0), (5, 0.4, 1)])
def test_disks_that_are_replaced_in_turn_keep_the_pages_of_ids(count, loss, first):
    street = with_pages(count, loss=0)
    street.loss = loss
    for device in (*range(first, count), *range(first)):
        restart(street, device, "lost")
        street.run_until(lambda device=device: "version" in street.status(device), 120)
    assert street.insist(0, "capacity", id="old cut", scale=0.8)["new_scale"] == pytest.approx(0.8)
    assert street.insist(0, "release", id="old release")["status"] == "refused"
    assert street.ask(0, "capacity", scale=0.5)["status"] == "acknowledged"


def test_also_while_changes_take_up_the_owners_radio():
    street, done = with_pages(3, loss=0), []
    pages = set(street.serving[0].node.registry._owners[0]._history.pages)

    def client(_=None):
        done.append(message := {"id": f"load {len(done)}", "scale": 1})
        street.send(street.serving[0], "capacity", message, lambda answer: street.after(1, client))

    for _ in range(3):
        client()
    restart(street, 1, "lost")
    street.run_until(lambda: "version" in street.status(1), 60)
    assert len(pages) > 3
    assert pages <= {version for _, device, version, _ in street.disks[1].load([1]) if device == 0}


@pytest.mark.parametrize(("fault", "most_s"), [("none", 8), ("a page is lost", 20), ("its owner dies", 40)])
def test_a_start_does_not_wait_long_for_pages_that_it_has_or_cannot_get(fault, most_s):
    street = with_pages(5, loss=0)
    page = street.serving[0].node.registry.record(0).previous_page * (fault == "a page is lost")
    for device in street.devices if page else [1]:
        disk = VirtualDisk()
        Disk.__init__(disk, [each for each in street.disks[device].load([device]) if each[1:3] != (0, page)], False)
        restart(street, device, "lost" if fault == "its owner dies" else disk)
    if fault == "its owner dies":
        street.run_until(lambda: "collects" in street.status(1)["problem"], 10)
        street.run_until(lambda: street.serving[1].node.registry.recovery.pages.awaited, 10)
        street.kill(0)
    street.run_until(lambda: all("version" in street.status(device) for device in street.serving), most_s)

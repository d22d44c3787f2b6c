"""A box that no radio reaches learns from the office which switches have moved, and whose orders then bind it."""

import pytest
from rigs.grids.switched_grids import two_feeders
from rigs.processes import box_mesh
from rigs.processes.box_mesh import BoxMesh
from rigs.waiting import until

from fairvolt.gateway.desk import Desk
from fairvolt.operator.keeping_keys import KeyKeeper

WORLD = two_feeders(poll_s=0.3, step_pu=0.0004)
TRANSFER = ("switch", "tie", "close"), ("switch", "S1", "open")
PAUSE = "pause", "--zone", WORLD.zones[1], "--id", "crew"


@pytest.fixture
def mesh(tmp_path, monkeypatch):
    monkeypatch.setattr(box_mesh, "road", lambda *_: WORLD)
    with BoxMesh(tmp_path, boxes=6, channel="none", reachable=range(6)) as mesh:
        yield mesh


def ask(mesh, *commands):
    for words in commands:
        code, text = mesh.says(*words, "--timeout", 120, folder=mesh.theirs.path)
        assert code == 0, text


def install(mesh, *rows):
    mesh.switch_on(*rows)
    ask(mesh, ("install", *(f"d{row}" for row in rows)))


def assert_paused(mesh, name):
    state = until(lambda: (own := mesh.truth().get(name, {})).get("state") == "enrolled" and own)
    assert state["moved_switches"] == ["S1", "tie"] and [each["order"] for each in state["orders"]] == ["pause"]


@pytest.mark.parametrize(
    ("earlier", "new"), [((0, 4), 2), ((4,), 2), ((2,), 4)], ids=["moved", "first of its zone", "only a guest has it"]
)
def test_a_box_with_no_neighbor_yet_obeys_the_pause_of_the_feeder_that_it_is_on(mesh, earlier, new):
    install(mesh, *earlier)
    ask(mesh, *TRANSFER, PAUSE)
    install(mesh, new)
    assert_paused(mesh, f"d{new}")


def test_so_does_one_that_is_switched_onto_a_paused_feeder(mesh):
    install(mesh, 2, 4)
    ask(mesh, PAUSE, *TRANSFER)
    assert_paused(mesh, "d2")


def test_the_pause_of_a_zone_that_has_only_guests_is_listed(mesh):
    install(mesh, 2)
    ask(mesh, *TRANSFER, PAUSE)
    assert '"crew"' in mesh.says("orders", "--timeout", 120, folder=mesh.theirs.path)[1]
    desk = Desk(mesh.theirs, mesh.theirs.path / "operator-key")
    assert until(lambda: not (listing := desk.look(WORLD.zones[1])).is_blind and listing).orders[0].name == "crew"


def test_a_switching_names_a_silent_box_that_nobody_can_tell(mesh):
    install(mesh, 0, 2, 4, 5)
    mesh.switch_off(2)
    code, text = mesh.says(*TRANSFER[0], "--timeout", 120, folder=mesh.theirs.path)
    assert code == 3 and "acknowledged" in text and "d2 is silent" in text


def test_a_box_of_0_4_0_that_hears_nobody_is_installed(mesh, monkeypatch):
    ask_switches = KeyKeeper.ask_switches
    unsure = "since it started, too few of its peers have told it which tokens are revoked"

    def as_0_4_0(keeper, boxes, message):
        old = {box: {"status": "retry", "reason": unsure} for box in boxes if box.number == 2}
        return ask_switches(keeper, boxes, message) | old

    monkeypatch.setattr(KeyKeeper, "ask_switches", as_0_4_0)
    install(mesh, 0, 2)
    until(lambda: mesh.truth()["d2"].get("state") == "enrolled")


def test_a_box_is_not_installed_without_a_state_that_0_4_0_cannot_pass_on(mesh, monkeypatch):
    ask_switches, old = KeyKeeper.ask_switches, set()

    def as_0_4_0(keeper, boxes, message):
        refusals = {box: {"status": "refused"} for box in boxes if box.number in old}
        return ask_switches(keeper, [box for box in boxes if box not in refusals], message) | refusals

    def refusal():
        code, text = mesh.says("install", "d2", "--timeout", 1, folder=mesh.theirs.path)
        assert code == 3, text
        return "(S1, tie)" in text and text

    monkeypatch.setattr(KeyKeeper, "ask_switches", as_0_4_0)
    install(mesh, 0, 4)
    ask(mesh, *TRANSFER, PAUSE)
    until(lambda: all(mesh.truth()[name].get("moved_switches") == ["S1", "tie"] for name in ("d0", "d4")))
    mesh.switch_on(2)
    for boxes, advice in (({2}, "Upgrade it"), ({0, 4}, "Upgrade them")):
        old.update(boxes)
        assert advice in until(refusal)
        old.clear()
    ask(mesh, ("install", "d2"))
    assert_paused(mesh, "d2")

"""`install` tells a box which switches have moved, since those say whose orders bind it."""

from rigs.grids.switched_grids import two_feeders
from rigs.processes import box_mesh
from rigs.processes.box_mesh import BoxMesh
from rigs.waiting import until

PATIENT = "--timeout", 120


def test_a_box_with_no_neighbor_yet_obeys_the_pause_of_the_feeder_that_it_was_switched_onto(tmp_path, monkeypatch):
    world = two_feeders(poll_s=0.3, step_pu=0.0004)
    monkeypatch.setattr(box_mesh, "road", lambda *_: world)
    with BoxMesh(tmp_path, boxes=6, channel="none", reachable=range(6)) as mesh:

        def ask(*words):
            code, text = mesh.says(*words, *PATIENT, folder=mesh.theirs.path)
            assert code == 0, text

        mesh.switch_on(0, 4)
        ask("install", "d0", "d4")
        ask("switch", "tie", "close")
        ask("switch", "S1", "open")
        ask("pause", "--zone", world.zones[1], "--id", "crew")
        mesh.switch_on(2)
        ask("install", "d2")
        state = until(lambda: (own := mesh.truth().get("d2", {})).get("state") == "enrolled" and own)
        assert state["moved_switches"] == ["S1", "tie"] and [each["order"] for each in state["orders"]] == ["pause"]

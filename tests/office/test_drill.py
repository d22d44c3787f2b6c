"""Real agents on a lossy shared channel, run from an office that reaches one. Each answer is held against the boxes."""

from rigs.processes.box_mesh import BoxMesh
from rigs.processes.real_cluster import until

PATIENT = "--timeout", 120


def test_every_answer_through_the_entry_box_is_true(tmp_path):
    with BoxMesh(tmp_path, boxes=5) as mesh:
        names, zone, ann = mesh.names, ("--zone", mesh.world.zones[0]), ("--token", mesh.office / "tokens/ann")

        def paused():
            return {name for name, state in mesh.truth().items() if state.get("orders")}

        mesh.switch_on(*range(5))
        until(lambda: all("version" in state for state in mesh.truth().values()))
        assert mesh.says("token", "ann", "--may", "pause,set-capacity")[0] == 0
        code, (cut,) = mesh.answers("set-capacity", names[4], "--scale", 0.5, *ann, *PATIENT)
        assert (code, cut["status"], mesh.truth()[names[4]]["scale"]) == (4, "acknowledged", 0.5)

        mesh.switch_off(3)
        code, (pause,) = mesh.answers("pause", *zone, "--id", "crew", "--reason", "pole 12", *ann, *PATIENT)
        assert code == 0 and names[3] in pause["no_answer"] and len(pause["in_force"]) >= 3
        assert {*pause["in_force"]} <= paused()

        mesh.switch_off(0)
        assert mesh.says("resume", "crew", *zone, "--timeout", 0)[0] == 3
        mesh.switch_on(0, 3)
        until(lambda: paused() == {*names})
        code, said = mesh.says("engage", names[1], "--timeout", 600)
        assert code == 1 and "an order keeps it idle" in said and mesh.bench.servers[1].writes == 0
        assert mesh.says("revoke", "ann", *PATIENT)[0] == 0
        assert mesh.says("status", names[4], *ann)[0] == 1
        (order,) = until(lambda: mesh.answers("orders")[1])
        assert (order["author"], order["reason"], order["author_revoked"]) == ("ann", "pole 12", True)
        code, (resume,) = mesh.answers("resume", "crew", *zone, *PATIENT)
        assert code == 0 and paused().isdisjoint(resume["in_force"])
        until(lambda: [each["measured"] for each in mesh.answers("status", "--summary")[1]] == [5])

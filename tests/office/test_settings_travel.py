"""Editions of settings, sent to real boxes through one of them."""

import shutil
from dataclasses import replace

import pytest
from rigs.processes.box_mesh import BoxMesh
from rigs.processes.real_cluster import logged, until

PATIENT = "--timeout", 120


def narrowed(world, by_pu):
    return replace(world, band_pu=(0.95 + by_pu, 1.05 - by_pu))


def editions(mesh):
    return [state.get("edition") if "version" in state else None for state in mesh.truth().values()]


def band_of(mesh, row):
    return logged(mesh.log(row), "ready")[-1]["band_pu"]


@pytest.mark.parametrize("channel", ["fsk150", "none"])
def test_an_edition_outlasts_a_whole_old_image_and_no_earlier_folder_undoes_it(tmp_path, channel):
    with BoxMesh(tmp_path, boxes=4, channel=channel, loss=0.1) as mesh:
        name, files = mesh.names[2], mesh.theirs.path / "agents"
        secrets = (files / "agent-2.toml").read_bytes()
        mesh.switch_on(*range(4))
        until(lambda: editions(mesh) == [1] * 4)
        image, backup = (shutil.copytree(path, tmp_path / f"old-{path.name}") for path in (files, mesh.office))

        mesh.prepare(narrowed(mesh.world, 0.005), range(4))
        assert mesh.says("send-settings", name, *PATIENT) == (0, f"{name}: now runs on edition 2\n")
        assert band_of(mesh, 2) == [0.955, 1.045] and (files / "agent-2.toml").read_bytes() == secrets
        assert "edition 2, fairvolt " in mesh.says("status", name, *PATIENT)[1]
        until(lambda: editions(mesh) == [1, 1, 2, 1])

        mesh.switch_off(2)
        shutil.rmtree(files / "agent-2-data")
        shutil.copytree(image / "agent-2-data", files / "agent-2-data")
        mesh.switch_on(2)
        until(lambda: len(logged(mesh.log(2), "edition_saved")) == 2 and editions(mesh) == [1, 1, 2, 1])
        assert band_of(mesh, 2) == [0.955, 1.045]

        assert mesh.says("send-settings", name, *PATIENT) == (0, f"{name}: runs on edition 2\n")
        code, said = mesh.says("send-settings", name, *PATIENT, folder=backup)
        assert code == 1 and "outdated" in said
        code, said = mesh.says("send-settings", name, "--overrule", *PATIENT, folder=backup)
        assert (code, said, band_of(mesh, 2)) == (0, f"{name}: now runs on edition 3\n", [0.95, 1.05])


def test_a_new_home_joins_with_no_visit_to_its_neighbors(tmp_path):
    with BoxMesh(tmp_path, boxes=4, loss=0.1, prepared=3) as mesh:
        mesh.switch_on(0, 1, 2)
        until(lambda: editions(mesh) == [1] * 3)
        assert mesh.answers("set-capacity", mesh.names[2], "--scale", 0.5, *PATIENT)[1][0]["new_scale"] == 0.5
        mesh.prepare(mesh.world, range(4))
        mesh.switch_on(3)
        code, said = mesh.says("send-settings", *PATIENT)
        assert code == 0, said
        until(lambda: editions(mesh) == [2] * 4)
        assert [logged(mesh.log(row), "ready")[-1]["neighbors"] for row in range(4)] == [2, 3, 3, 2]
        assert mesh.truth()[mesh.names[2]]["scale"] == 0.5

"""A box of 0.3.0 drops an order that names its author, so a pilot's folder remembers that it may have one."""

import json

import pytest
from rigs.processes.keyed_machines import prepare_streets

from fairvolt.cli import main
from fairvolt.operator import order_list
from fairvolt.operator.client import Client
from fairvolt.wire.folder import ClusterFolder

OF_0_3 = {"status": "heard", "signed": [], "devices": [], "clock_s": 0}
UPGRADED, SILENT = OF_0_3 | {"reads_bylines": True}, {"status": "retry", "reason": "no answer"}


@pytest.mark.parametrize("last_box", [OF_0_3, SILENT], ids=["of 0.3.0", "silent"])
def test_prepare_forgets_that_only_once_every_box_has_shown_its_upgrade(tmp_path, monkeypatch, last_box):
    def after_prepare(*said):
        monkeypatch.setattr(
            order_list, "replies_of", lambda _, __, box, messages, **___: dict.fromkeys(messages, said[box])
        )
        tables, boxes = tmp_path / "tables", tmp_path / "boxes.csv"
        assert main(["prepare", str(tables), "--agents", str(boxes), "--out", str(folder.path)]) == 0
        return Client(ClusterFolder(folder.path)).roster.may_run_0_3

    prepare_streets((folder := ClusterFolder(tmp_path / "cluster")).path, [3])
    assert not after_prepare(SILENT, SILENT, SILENT)
    as_0_3_wrote_it = {name: value for name, value in folder.plan().items() if name != "probe_reaches"}
    folder.plan_path.write_text(json.dumps(as_0_3_wrote_it))
    assert after_prepare(UPGRADED, UPGRADED, last_box) and after_prepare(UPGRADED, UPGRADED, last_box)
    assert not after_prepare(UPGRADED, UPGRADED, UPGRADED) and not after_prepare(SILENT, SILENT, SILENT)

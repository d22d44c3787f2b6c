"""Several entry boxes, of which one fails."""

import threading

from rigs.processes.real_cluster import until

from fairvolt.host import mesh_access
from fairvolt.host.api_client import call
from fairvolt.host.mesh_access import Call


def test_an_entry_box_that_hangs_holds_up_no_answer_that_another_has_brought(row, monkeypatch):
    def hang_at_the_last(address, *rest):
        return call(address, *rest) if address != boxes[3].address else (0, {"reason": str(has_ended.wait(120))})

    access, boxes, has_ended = row.access(), row.folder.machines(), threading.Event()
    access.entry_boxes = [boxes[3], *access.entry_boxes]
    monkeypatch.setattr(mesh_access, "call", hang_at_the_last)
    assert access.ask([Call(boxes[2], "/v1/x", None)], 60)[boxes[2]][0] == 200
    assert not access.silent_entry_boxes  # so the call that hangs has not returned
    has_ended.set()
    until(lambda: access.silent_entry_boxes == {boxes[3]})

"""What a grid process gets ready for its next start while a handover is to come, since nobody commands during that."""

import signal
from contextlib import suppress
from typing import Any, NamedTuple

from fairvolt.cluster.grid_process.recorder_process import RecorderProcess
from fairvolt.scenario.regions import Regions
from fairvolt.wire.folder import ClusterFolder


class Tables(NamedTuple):
    regions: Regions
    written: dict[str, bytes]  # the scenario's files, for the next record


class HeadStart:
    def __init__(self) -> None:
        self._recorder: RecorderProcess | None = None
        self._tables: Tables | None = None
        self._digests: dict[str, str] = {}

    def prepare(self, folder: ClusterFolder, regions: Regions) -> None:
        self._recorder = self._recorder or RecorderProcess.start()
        if not self.tables(plan := folder.plan()):
            with suppress(OSError):  # the next start reads them, or says why it cannot
                written = {name: (folder.scenario_path / name).read_bytes() for name in plan["scenario_digests"]}
                if not folder.scenario_edit():
                    self._tables, self._digests = Tables(regions, written), plan["scenario_digests"]

    def tables(self, plan: dict[str, Any]) -> Tables | None:
        return self._tables if plan.get("scenario_digests") == self._digests else None

    def recorder(self) -> RecorderProcess | None:
        """Once, unless it has died meanwhile."""
        if self._recorder and self._recorder.child.poll() is not None:
            self.close()
        recorder, self._recorder = self._recorder, None
        return recorder

    def close(self) -> None:
        if recorder := self._recorder:
            self._recorder = None
            recorder.input.close()
            recorder.word.close()
            recorder.child.send_signal(signal.SIGKILL)  # it may still be loading
            recorder.child.wait()

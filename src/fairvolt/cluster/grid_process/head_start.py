"""Nobody commands while a grid process starts. So it gets ready for a start that it knows to be coming."""

import signal
from contextlib import suppress
from typing import Any, NamedTuple

from fairvolt.cluster.grid_process.recorder_process import RecorderProcess
from fairvolt.cluster.grid_process.whole_fleet import whole_fleet
from fairvolt.errors import InputError
from fairvolt.scenario.regions import Regions
from fairvolt.wire.folder import ClusterFolder


class Tables(NamedTuple):
    regions: Regions
    written: dict[str, bytes]  # the scenario's files, for the next record


def written_scenario(folder: ClusterFolder, plan: dict[str, Any]) -> dict[str, bytes]:
    """The files that this plan names, or none if they have changed. Copying them is far quicker than printing."""
    with suppress(OSError):
        written = {name: (folder.scenario_path / name).read_bytes() for name in plan.get("scenario_digests", ())}
        if not folder.scenario_edit() and folder.plan().get("scenario_digests") == plan.get("scenario_digests"):
            return written
    return {}


class HeadStart:
    def __init__(self) -> None:
        self._recorder: RecorderProcess | None = None
        self._tables: Tables | None = None
        self._digests: dict[str, str] = {}

    def prepare(self, folder: ClusterFolder, regions: Regions) -> None:
        self._recorder = self._recorder or RecorderProcess.start()
        if not self.tables(plan := folder.plan()) and (written := written_scenario(folder, plan)):
            self._tables, self._digests = Tables(regions, written), plan["scenario_digests"]

    def prepare_edition(self, folder: ClusterFolder) -> None:
        """On another thread, while the last edition still runs."""
        self._recorder = self._recorder or RecorderProcess.start()
        with suppress(InputError, OSError):
            self.prepare(folder, whole_fleet(folder).regions)

    def tables(self, plan: dict[str, Any]) -> Tables | None:
        return self._tables if plan.get("scenario_digests") == self._digests else None

    def recorder(self) -> RecorderProcess | None:
        """Hands over the recorder that was started ahead, unless that has died meanwhile."""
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

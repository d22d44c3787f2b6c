"""What a grid process gets ready for its next start while a handover is to come, since nobody commands during that."""

import signal
from typing import Any

from fairvolt.cluster.grid_process.recorder_process import RecorderProcess
from fairvolt.scenario.regions import Regions


class HeadStart:
    def __init__(self) -> None:
        self._recorder: RecorderProcess | None = None
        self._regions: Regions | None = None
        self._digests: dict[str, str] = {}

    def prepare(self, plan: dict[str, Any], regions: Regions) -> None:
        self._recorder = self._recorder or RecorderProcess.start()
        self._regions, self._digests = regions, plan["scenario_digests"]

    def regions(self, plan: dict[str, Any]) -> Regions | None:
        return self._regions if plan.get("scenario_digests") == self._digests else None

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

"""Nobody commands while a grid process starts. So it gets ready for a start that it knows to be coming."""

import signal

from fairvolt.cluster.grid_process.recorder_process import RecorderProcess


class HeadStart:
    def __init__(self) -> None:
        self._recorder: RecorderProcess | None = None

    def prepare(self) -> None:
        self._recorder = self._recorder or RecorderProcess.start()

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

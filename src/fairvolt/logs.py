"""Everything is logged through `logging`. A long-running process turns that into a JSON object a line."""

import contextlib
import json
import logging
import os
import queue
import sys
import threading
from collections.abc import Iterator
from typing import Any

_WAITING_LINES = 1000
_CLOSE_S = 2.0

_logger = logging.getLogger("fairvolt.events")


def log(event: str, /, **fields: Any) -> None:
    """A field `level` may be "warning" or "error"."""
    number = logging.getLevelNamesMapping()[fields.pop("level", "info").upper()]
    _logger.log(number, "%s %s", event, fields, extra={"event": event, "fields": fields})


@contextlib.contextmanager
def json_log(**identity: Any) -> Iterator[None]:
    """Meanwhile every log record, warning and failure of a thread goes to standard output, with these fields."""
    root, handler, hook = logging.getLogger(), _JsonLines(identity | {"pid": os.getpid()}), threading.excepthook
    root.addHandler(handler)
    _logger.setLevel(logging.INFO)
    logging.captureWarnings(True)
    threading.excepthook = lambda failure: root.error("a thread has failed", exc_info=failure.exc_value)
    try:
        yield
    finally:
        threading.excepthook = hook
        logging.captureWarnings(False)
        root.removeHandler(handler)
        handler.finish()


class _JsonLines(logging.Handler):
    """A reader or disk that stalls costs lines, never a tick."""

    def __init__(self, identity: dict[str, Any]) -> None:
        super().__init__()
        self._identity = identity
        self._lines: queue.Queue[dict[str, Any] | None] = queue.Queue(_WAITING_LINES)
        self._writer = threading.Thread(target=self._write, name="log", daemon=True)
        self._writer.start()

    def emit(self, record: logging.LogRecord) -> None:
        line = {"time": round(record.created, 3), "level": record.levelname.lower(), **self._identity}
        line["event"] = getattr(record, "event", "message")
        line |= record.fields if hasattr(record, "fields") else {"text": self.format(record)}
        with contextlib.suppress(queue.Full):
            self._lines.put_nowait(line)

    def finish(self) -> None:
        with contextlib.suppress(queue.Full):
            self._lines.put_nowait(None)
        self._writer.join(_CLOSE_S)

    def _write(self) -> None:
        while (line := self._lines.get()) is not None:
            with contextlib.suppress(Exception):  # or all later lines would be lost with this one
                os.write(sys.stdout.fileno(), (json.dumps(line, default=str, skipkeys=True) + "\n").encode())

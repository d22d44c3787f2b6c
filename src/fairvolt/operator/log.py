"""requests.jsonl: what an operator sent and what came back, for the audit."""

import errno
import json
import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

from fairvolt.files import on_a_new_line, refuse_links

LOG_FORMAT = 1
LOG_NAME = "requests.jsonl"

Json = dict[str, Any]


def log_line(request: Mapping[str, Any], t_s: float, answer: Mapping[str, Any] | None = None) -> Json:
    """Without an answer, the line says that the request is about to be sent."""
    asked = {key: request[key] for key in ("id", "device", "kind", "scale", "kva", "reseed") if key in request}
    return {"format": LOG_FORMAT, **asked, "t_s": round(t_s, 3), **(answer or {"status": "sent"})}


def append_lines(path: Path, lines: Iterable[Json]) -> None:
    """One appending write, so that several operators can share the file."""
    refuse_links(path.parent, [path.name])
    with open(path, "a+b", buffering=0) as file:
        text = on_a_new_line(file, "".join(json.dumps(line) + "\n" for line in lines).encode())
        if (written := file.write(text)) < len(text):  # the next line would be glued to this half
            file.truncate(file.tell() - written)
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC), str(path))

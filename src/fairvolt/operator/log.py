"""requests.jsonl: what an operator sent and what came back, for the audit."""

from collections.abc import Mapping
from typing import Any

LOG_FORMAT = 1
LOG_NAME = "requests.jsonl"

Json = dict[str, Any]


def log_line(request: Mapping[str, Any], t_s: float, answer: Mapping[str, Any] | None = None) -> Json:
    """Without an answer, the line says that the request is about to be sent."""
    asked = {key: request[key] for key in ("id", "device", "kind", "scale", "kva", "reseed") if key in request}
    return {"format": LOG_FORMAT, **asked, "t_s": round(t_s, 3), **(answer or {"status": "sent"})}

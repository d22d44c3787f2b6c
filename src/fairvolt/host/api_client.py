"""One call to the API of a host or a grid process."""

import http.client
import json
from typing import Any

from fairvolt.wire.addresses import address_text

_ANSWER_LIMIT_BYTES = 64 << 20


def call(
    address: tuple[str, int], token: str, path: str, message: dict[str, Any] | None, timeout_s: float
) -> tuple[int, dict[str, Any]]:
    """The code and the answer; code 0 and a "retry" if none came. It follows no redirect."""
    connection = http.client.HTTPConnection(*address, timeout=timeout_s)
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
    try:
        body = None if message is None else json.dumps(message).encode()
        connection.request("GET" if body is None else "POST", path, body, headers)
        response = connection.getresponse()
        return response.status, json.loads(response.read(_ANSWER_LIMIT_BYTES))
    except (OSError, http.client.HTTPException, ValueError) as error:
        return 0, {"status": "retry", "reason": f"no answer from {address_text(address)}: {error}"}
    finally:
        connection.close()

"""When a command about many devices stops trying."""

import time


class Patience:
    """It ends once no device has been settled for the timeout. So a long list may take longer, while it gets on."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self.renew()

    def renew(self) -> None:
        self.deadline_s = time.monotonic() + self._timeout_s

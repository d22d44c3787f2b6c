"""The operator's `engage` and `release`. Each is repeated until it is settled, so each may be asked many times."""

import threading
import time
from collections.abc import Callable
from http import HTTPStatus

from fairvolt.agent.driver import Driver
from fairvolt.agent.state import StateFile
from fairvolt.errors import InputError
from fairvolt.host.api_messages import ID_LIMIT, name_field, refuse_unknown_fields, text_field
from fairvolt.host.api_server import Json, Reply, refusal, retry

_WAIT_S = 3.0


class Engagement:
    """Its methods run on HTTP threads."""

    def __init__(self, name: str, driver: Driver, state: StateFile) -> None:
        self._name, self._driver, self._state = name, driver, state
        self._lock = threading.Lock()

    @property
    def mode(self) -> str:
        state, driver = self._state.now, self._driver
        if driver.probe_wanted:
            return "probing"
        if state.engaged and not driver.release_wanted:
            return "engaged"
        return "watching" if state.to_restore is None else "releasing"

    def engage(self, message: Json) -> Reply:
        request_id, driver = self._checked(message), self._driver
        with self._lock:
            if request_id != self._state.now.engage_id and self.mode != "engaged":
                if self.mode == "releasing":
                    return retry(driver.problem or "it is still being released")
                if not self._state.now.caught_up and message.get("reseed") is not True:
                    return retry("its disk is new, and too few neighbors have said which record they hold for it")
                if self.mode != "probing":
                    try:
                        self._state.save(engage_id=request_id, caught_up=True, engaged=False)
                    except OSError as error:
                        return retry(f"cannot save its state: {error.strerror}")
                    driver.ask_for_probe(alone=message.get("alone") is not False)
        if not _within(lambda: self.mode != "probing"):
            return retry(driver.problem or "its inverter is being probed")
        if self.mode == "engaged":
            return self._done()
        return refusal(HTTPStatus.CONFLICT, driver.refusal or "it was released or restarted since this was first asked")

    def release(self, message: Json) -> Reply:
        self._checked(message)
        driver = self._driver
        with self._lock:
            driver.release_wanted, driver.refusal = True, ""
            try:
                if self._state.now.engaged:
                    self._state.save(engaged=False)
            except OSError as error:
                return retry(f"it has stopped commanding, but cannot save that: {error.strerror}")
        if _within(lambda: self.mode == "watching"):
            return self._done()
        return retry(f"it has stopped commanding, but cannot confirm the inverter's state: {driver.problem or 'slow'}")

    def _checked(self, message: Json) -> str:
        refuse_unknown_fields(message, {"id", "device", "reseed", "alone"})
        if name_field(message) != self._name:
            raise InputError(f"this agent runs {self._name!r}")
        return text_field(message, "id", ID_LIMIT)

    def _done(self) -> Reply:
        answer = {"device": self._name, "status": "acknowledged", "mode": self.mode}
        return Reply(HTTPStatus.OK, answer | {"vars_reversed": self._state.now.var_sign < 0})


def _within(reached: Callable[[], bool]) -> bool:
    until_s = time.monotonic() + _WAIT_S
    while not reached() and time.monotonic() < until_s:
        time.sleep(0.1)
    return reached()

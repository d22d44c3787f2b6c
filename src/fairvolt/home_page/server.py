"""Serves each home its own page. It listens on loopback, behind the utility's web server, and keeps nothing."""

import csv
import json
import threading
from functools import partial
from http import HTTPStatus
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.gateway.desk import Desk, Outcome
from fairvolt.home_page.opt_outs import LENGTHS_S, opting_in, opting_out
from fairvolt.home_page.tokens import Home, HomeTokens
from fairvolt.home_page.words import described
from fairvolt.host.api_messages import ACCOUNT_PATH
from fairvolt.operator.log import Json
from fairvolt.record import layout, rolling
from fairvolt.record.accounts import as_text
from fairvolt.serving import HttpRequest, HttpResponse
from fairvolt.web.page import home_page
from fairvolt.web.server import PageServer
from fairvolt.web.watched import Watched
from fairvolt.wire.folder import ClusterFolder

_STATE_GAP_S, _ACCOUNT_GAP_S = 10.0, 60.0
_GIVING_S = 90.0
_NO_TOKEN = "This link is incomplete or no longer valid. Please open the whole link, or ask your utility for a new one."
_OUTCOMES = {
    Outcome.ACKNOWLEDGED: "Done. It takes effect within seconds.",
    Outcome.UNCONFIRMED: "This is not confirmed yet, though it may take effect. Please press the same button again.",
}
_FAILED = "This page cannot do that just now. Please call your utility, which can."


class HomeServer(PageServer):
    def __init__(self, folder: ClusterFolder, key: Path, port: int, record: Path | None = None) -> None:
        """`record` has the accounts of devices on hosts."""
        self._folder, self._record, self._tokens = folder, record, HomeTokens(folder.path)
        self._desk = Desk(folder, key)
        self._questions: dict[str, tuple[Watched, Watched]] = {}
        # However many members look or press, the radio carries one question and one order at a time.
        self._asking, self._giving = threading.Lock(), threading.Lock()
        super().__init__(port, home_page())

    def respond(self, request: HttpRequest) -> HttpResponse:
        if request.path == "/" and request.body is None:
            return self.front_page()
        if not (home := self._tokens.home_of(request.token)):
            return self.refuse(HTTPStatus.UNAUTHORIZED, _NO_TOKEN)
        match request.path, request.body:
            case "/home", None:
                devices = [{"name": name, **self._described(name)} for name in home.devices]
                return self.response(HTTPStatus.OK, json.dumps({"home": home.name, "devices": devices}).encode())
            case "/press", bytes():
                return self.message(HTTPStatus.OK, self._press(home, request.json_object()))
        return self.refuse(HTTPStatus.NOT_FOUND, "There is no such page.")

    def _described(self, device: str) -> Json:
        state, account = (each.latest() for each in self._watched(device))
        return {"age_s": state["age_s"], **described(state, account)} if state and account else {}

    def _watched(self, device: str) -> tuple[Watched, Watched]:
        turn = self._asking if self._desk.client.mesh_rounds() else None
        state = Watched(lambda: self._desk.client.status(device), _STATE_GAP_S, turn)
        account = Watched(partial(self._account, device), _ACCOUNT_GAP_S, turn)
        return self._questions.setdefault(device, (state, account))

    def _account(self, device: str) -> Json:
        if self._desk.client.has_agents:
            return self._desk.client.call_host(device, ACCOUNT_PATH)
        tables = sorted((self._record / rolling.ACCOUNTS).glob(f"*-*/{layout.ACCOUNTS}")) if self._record else []
        return {"months": {path.parent.name: sums for path in tables[:-3:-1] if (sums := _recorded(path, device))}}

    def _press(self, home: Home, asked: Json) -> str:
        device, length = asked.get("device"), str(asked.get("length"))
        if device not in home.devices or length not in (*LENGTHS_S, "end"):
            raise InputError("The page can only opt a device of this home out, or back in.")
        plan = partial(opting_in, device) if length == "end" else partial(opting_out, device, LENGTHS_S[length])
        refusals: list[str] = []

        def planned(orders: list[Json]) -> Json | None:
            refusals.clear()  # it may be asked again, with more of the zone's orders
            try:
                return plan(orders)
            except InputError as refusal:
                refusals.append(str(refusal))
                return None

        if not self._giving.acquire(timeout=_GIVING_S):
            return _FAILED
        try:
            zone = self._desk.zone_of(device)
            outcome = self._desk.carry_out([(zone, planned)], _GIVING_S)[0] if zone else Outcome.REFUSED
        finally:
            self._giving.release()
        self._watched(device)[0].outdate()
        return refusals[0] if refusals else _OUTCOMES.get(outcome, _FAILED)


def _recorded(path: Path, device: str) -> dict[str, float]:
    with path.open(encoding="utf-8-sig", newline="") as file:
        row = next((row for row in csv.DictReader(file) if row["device"] == as_text(device)), {})
    sums = {name: float(row[name]) for name in row if name.endswith(("_kwh", "_cycles"))}
    return sums and sums | {"generated_kwh": sums["sun_kwh"] - sums["curtailed_kwh"] - sums["tripped_kwh"]}

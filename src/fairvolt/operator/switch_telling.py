"""A line switch's state on its way to the controllers that it concerns. It does no I/O."""

from collections.abc import Collection, Iterable, Sequence

from fairvolt.control.facts.fact import Fact, FactKind
from fairvolt.host.api_messages import SWITCHES_PATH
from fairvolt.keys.badge import Secret
from fairvolt.keys.switch_signer import signed_state
from fairvolt.operator.counting import StoreVotes, counted_with_stores
from fairvolt.operator.log import Json
from fairvolt.wire.zones import Zone


class SwitchTelling:
    path, is_urgent, needs_no_word = SWITCHES_PATH, False, False

    def __init__(self, switch: str, state: str, via: str | None, zones: Iterable[Zone], token: Secret) -> None:
        self._token = token
        self._state, self._zone_hosts = state, {zone.number: zone.hosts for zone in zones}
        self.heard: set[str] = set()  # the running controllers of the last round
        self._own_hosts, self.votes = self._hosts_of(self._zone_hosts), StoreVotes()
        self.message: Json = {"switch": switch} | ({} if via is None else {"device": via})
        self.guests: dict[str, Json] = {}  # the state of each box that is now on another zone's wires
        self.answer: Json = {"status": "retry", "reason": "no controller that answers knows of that switch"}

    @property
    def hosts(self) -> Collection[int]:
        return {*self._own_hosts, *self.votes.hosts}

    @property
    def is_drafted(self) -> bool:
        return "state" in self.message

    def take(self, replies: Sequence[Json], wall_clock_s: float | None = None) -> None:
        concerned = [reply for reply in replies if reply.get("devices")]
        if refusal := next((reply["reason"] for reply in replies if reply["status"] == "refused"), ""):
            self.answer = {"status": "refused", "reason": refusal}
        elif any(reply["overruled"] for reply in concerned):
            self.answer = {"status": "refused", "reason": "controllers have later news that says otherwise"}
        elif self.is_drafted:
            states = [state for reply in concerned for state in reply["devices"]]
            self.guests = {state["device"]: state for state in states if "guest_of" in state}
            self.heard = {state["device"] for state in states if state["running"]}
            self.votes.take(replies)
            if "stored" not in self.message:  # a host with none of its zones could not have told what was asked
                self.votes.begin_again()
                self.message |= next(({"stored": each["stored"]} for each in concerned if "stored" in each), {})
            answer = counted_with_stores(states, self._own_hosts, self.votes, "device" in self.message)
            self.answer = answer | {"version": self.message["version"]}
        elif concerned:
            self._own_hosts = self._hosts_of(concerned[0]["zones"])
            self.message |= {"state": self._state, "version": max(reply["version"] for reply in concerned)}
            if all("subject" in reply for reply in concerned):  # a machine of 0.4.0 would not keep the signature
                self.message["stored"] = self._signed(concerned[0]).encode().hex()
        elif all(reply["status"] == "heard" for reply in replies):
            reason = f"no switch {self.message['switch'][:80]!r} concerns any controller"
            self.answer = {"status": "refused", "reason": reason}

    def _signed(self, reply: Json) -> Fact:
        """So the state outlasts the revocation of every machine that it was told to."""
        value, zones = bytes([self._state == "closed"]), tuple(reply["zones"])
        state = Fact(FactKind.SWITCH.value, reply["subject"], self.message["version"], zones, value)
        return signed_state(state, self._token)

    def _hosts_of(self, zones: Iterable[int]) -> set[int]:
        return {host for zone in zones for host in self._zone_hosts.get(zone, ())}

"""Revokes and rotates the credentials of a running fleet. Each step may be cut short, and repeated."""

import time
from collections.abc import Callable, Collection, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from typing import NamedTuple

from fairvolt.control.registry.placement import OTHER_COPIES
from fairvolt.errors import InputError
from fairvolt.host.api_client import Access, call
from fairvolt.host.api_messages import KEYS_PATH
from fairvolt.keys.authority import Authority
from fairvolt.keys.badge import FIRST_PERSON, Badge, Right, person
from fairvolt.keys.credential import Credential
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import MOST_EXCEPTIONS, Revocations, revocations_in, signed_list
from fairvolt.keys.store import USUAL_TOKENS, token_in
from fairvolt.operator.client import CONCURRENT_REQUESTS
from fairvolt.operator.log import Json
from fairvolt.wire.folder import ClusterFolder

_CALL_S, _ROUND_S = 3.0, 0.1
_SAVING_S = 5.0  # for a machine that has answered
_LAST_SERIAL = 2**32 - 1


class Spread(NamedTuple):
    disks: int
    needed: int
    missed: list[Machine]

    @property
    def is_acknowledged(self) -> bool:
        return self.disks >= self.needed


class KeyKeeper:
    """It begins by asking the machines, since the folder may be from a backup."""

    def __init__(self, folder: ClusterFolder, authority: Authority, shunned: Collection[int] = ()) -> None:
        """Machines with the `shunned` numbers are not asked, so that a thief cannot hold up a revocation."""
        self.store, self._authority, self.machines = folder.keys, authority, folder.machines()
        self.revocations = self.store.revocations(authority.public_key)
        token = authority.token("operator-key", Right.CHANGE, _LAST_SERIAL)
        at = {machine.address: machine for machine in self.machines}
        self._access = Access(
            self.store.authority_certificate(), at.__getitem__, lambda: self.revocations, lambda: token
        )
        self.states: dict[Machine, Json] = {machine: {"status": "retry"} for machine in self.machines}
        self.states |= self._ask([each for each in self.machines if each.number not in shunned], lambda _: None)
        drained = {*folder.plan()["spare"]} & {*(folder.following() or folder).plan()["spare"]}
        self._gone = {
            each for each in self.machines if each.number in drained and self.states[each]["status"] != "heard"
        }
        self._learn(self.states.values())

    def is_revoked(self, machine: Machine) -> bool:
        """And not reissued since, as far as the folder shows. One that is drained and off counts as revoked."""
        if machine in self._gone:
            return True
        with suppress(InputError):
            return self.revocations.voids(self.store.credential(machine).link.badge)
        was_named = self.revocations.least(machine.number) > self.revocations.least_of_machines
        return was_named and self.states[machine]["status"] != "heard"

    def lacks_revocations(self, machine: Machine) -> bool:
        """Of one that answered. A rotation that was cut short leaves a later version that voids no more."""
        theirs = self._revocations_in(self.states[machine])
        return not theirs or self.revocations.merged(theirs) != replace(theirs, version=self.revocations.version)

    def token(self, name: str) -> Badge:
        return token_in(self.store.token_path(name), self._authority.public_key).badge

    def revoke(self, holders: Iterable[int]) -> None:
        """In the folder; see `spread`."""
        later = self.revocations.advanced()
        exceptions = {**later.exceptions, **dict.fromkeys(holders, later.version)}
        if len(exceptions) > MOST_EXCEPTIONS:
            raise InputError(f"at most {MOST_EXCEPTIONS} can be revoked or behind: `fairvolt rotate-keys` makes room")
        self._keep(replace(later, exceptions=exceptions))

    def rotate(self) -> list[Machine]:
        """Returns the machines whose earlier credentials will still count after `spread`."""
        before, current = self.revocations, [machine for machine in self.machines if not self.is_revoked(machine)]
        self._keep(before.advanced())  # first, so that any later revocation covers this serial number
        serial = self.revocations.version
        renewed = self._hand_over({each: self._authority.credential(each, serial, before) for each in current})
        behind = [machine for machine in current if machine not in renewed]
        later = replace(self.revocations.advanced(), least_of_people=serial)
        if len(behind) <= MOST_EXCEPTIONS:
            exceptions = {machine.number: later.least(machine.number) for machine in behind}
            exceptions |= {holder: least for holder, least in later.exceptions.items() if least > serial}
            later = replace(later, least_of_machines=serial, exceptions=exceptions)
        else:
            of_machines = {holder: least for holder, least in later.exceptions.items() if holder < FIRST_PERSON}
            later, behind = replace(later, exceptions=of_machines), current
        for machine in current:
            if self.store.credential_path(machine).exists():
                self.store.write_credential(machine, self._authority.credential(machine, serial, later))
        for name in self.store.token_names():
            with suppress(InputError):
                if not before.voids(badge := self.token(name)):
                    self.store.write_token(self._authority.token(badge.name, Right(badge.right), serial))
        time.sleep(_ROUND_S)  # a command that runs meanwhile reads its token again
        self._keep(later)
        return behind

    def reissue(self, machine: Machine) -> Credential:
        serial = self.revocations.serial_to_issue(machine.number)
        self.store.write_credential(
            machine, credential := self._authority.credential(machine, serial, self.revocations)
        )
        return credential

    def send(self, machine: Machine, credential: Credential) -> bool:
        """To whoever has any credential of that machine, even a void one. Returns whether that has saved it."""
        self._access.revocations = Revocations
        return bool(self._hand_over({machine: credential}))

    def issue_token(self, name: str, right: Right) -> None:
        earlier = None
        with suppress(InputError):
            earlier = self.token(name)
        if earlier and earlier.right > right and not self.revocations.voids(earlier):
            raise InputError(f"{name!r} has a token that may make changes; revoke that first")
        self.store.write_token(self._authority.token(name, right, self.revocations.serial_to_issue(person(name))))

    def spread(self, deadline_s: float) -> Spread:
        """To every machine that answers, until enough have saved the revocations. The rest get them from those."""
        current = [machine for machine in self.machines if not self.is_revoked(machine)]
        needed = min(1 + OTHER_COPIES, sum(machine.role != "grid" for machine in current) or 1)
        while True:
            sent = self.revocations
            news = {"revocations": self._authority.signed(sent).encode().hex()}
            if self.machines[0].is_box:
                news["frame_key"] = self._authority.frame_key(sent).encode().hex()
            saved = self._until_saved(current, dict.fromkeys(current, news).__getitem__, "revocations", sent.version)
            if self.revocations == sent and (len(saved) >= needed or time.monotonic() > deadline_s):
                return Spread(len(saved), needed, [machine for machine in current if machine not in saved])
            time.sleep(_ROUND_S)

    def _hand_over(self, credentials: dict[Machine, Credential]) -> set[Machine]:
        serial = max((credential.serial for credential in credentials.values()), default=0)
        return self._until_saved([*credentials], lambda to: {"credential": credentials[to].text()}, "serial", serial)

    def _until_saved(
        self, machines: list[Machine], message: Callable[[Machine], Json | None], what: str, least: int
    ) -> set[Machine]:
        saved, until_s = set[Machine](), None
        while machines and (until_s is None or time.monotonic() < until_s):
            answers = {
                each: answer for each, answer in self._ask(machines, message).items() if answer["status"] == "heard"
            }
            self._learn(answers.values())
            saved |= {machine for machine, answer in answers.items() if answer.get(f"saved_{what}") == least}
            machines, until_s = [*(answers.keys() - saved)], until_s or time.monotonic() + _SAVING_S
            time.sleep(_ROUND_S * bool(machines))
        return saved

    def _ask(self, machines: list[Machine], message: Callable[[Machine], Json | None]) -> dict[Machine, Json]:
        def ask(machine: Machine) -> Json:
            answer = call(machine.address, self._access, KEYS_PATH, message(machine), _CALL_S)[1]
            return answer if isinstance(answer, dict) and "status" in answer else {"status": "retry"}

        with ThreadPoolExecutor(CONCURRENT_REQUESTS) as pool:
            return dict(zip(machines, pool.map(ask, machines), strict=True))

    def _learn(self, answers: Iterable[Json]) -> None:
        """Whatever another operator has revoked stays so."""
        for theirs in filter(None, map(self._revocations_in, answers)):
            merged = self.revocations.merged(theirs)
            is_rival = theirs.version == self.revocations.version and theirs != self.revocations
            if merged != self.revocations or is_rival:
                self._follow_rotation(merged)
                self._keep(theirs if merged == theirs and not is_rival else merged.advanced())

    def _follow_rotation(self, later: Revocations) -> None:
        """If the folder missed one, its files would otherwise show every machine as revoked."""
        for machine in self.machines if later.least_of_machines > self.revocations.least_of_machines else ():
            if not self.is_revoked(machine) and self.store.credential_path(machine).exists():
                self.store.write_credential(
                    machine, self._authority.credential(machine, later.least_of_machines, later)
                )
        for name, (_, right) in USUAL_TOKENS.items():
            if later.least_of_people > self.revocations.least(person(name)):
                self.store.write_token(self._authority.token(name, right, later.least_of_people))

    def _revocations_in(self, answer: Json) -> Revocations | None:
        with suppress(ValueError):
            data = bytes.fromhex(str(answer.get("revocations_before")))
            return revocations_in(signed_list(data, self._authority.public_key))
        return None

    def _keep(self, revocations: Revocations) -> None:
        self.store.write_revocations(self._authority, revocations)
        self.revocations = revocations

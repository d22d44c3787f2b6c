"""Revokes and rotates the credentials of a running fleet. Each step may be cut short, and repeated."""

import time
from collections.abc import Callable, Collection, Iterable, Mapping
from contextlib import suppress
from dataclasses import replace
from functools import reduce
from itertools import filterfalse, product
from typing import NamedTuple

from fairvolt.errors import InputError
from fairvolt.host.access import offices_access
from fairvolt.host.api_client import IS_VOID
from fairvolt.host.api_messages import DEVICES_PATH, ORDERS_PATH, SWITCHES_PATH
from fairvolt.host.mesh_access import MeshAccess
from fairvolt.keys.authority import Authority
from fairvolt.keys.badge import FIRST_PERSON, Badge, Right, person
from fairvolt.keys.credential import Credential
from fairvolt.keys.first_start import FirstStart
from fairvolt.keys.lineage import Lineage
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import (
    FIRST_SERIAL,
    LAST_SERIAL,
    MOST_EXCEPTIONS,
    NAMES_KEPT,
    Revocations,
)
from fairvolt.keys.scope import CHANGES, Scope
from fairvolt.keys.signer import OPERATOR_KEY
from fairvolt.keys.store import USUAL_TOKENS, token_in
from fairvolt.operator.asking_keys import ask_each, ask_keys, lists_in
from fairvolt.operator.handover import Handover
from fairvolt.operator.log import Json
from fairvolt.operator.outdated import outdated, why_outdated
from fairvolt.store.acknowledgment import Acknowledgment
from fairvolt.store.quorums import copies
from fairvolt.wire.addresses import grid_number
from fairvolt.wire.cells import Cells
from fairvolt.wire.folder import ClusterFolder

_ROUND_S = 0.1
_SAVING_S = 5.0  # for a machine that has answered
_RELAYED_SAVING_S = 60.0  # a mesh falters while its links take new keys
_ROOM_TO_REVOKE = 10  # entries that must stay free in the list, beside the machines that miss a rotation


class TooFewAnswer(Exception):
    """To tell who is revoked. A rotation would let such a machine in, or shut another out."""

    def __init__(self, silent: list[Machine]) -> None:
        self.silent = silent


def _disks_needed(machines: int) -> int:
    return copies(max(machines, 1))


def _doubting_serial(revocations: Revocations) -> int:
    """The serial number of the void credential that the folder keeps for a machine that may have been renewed."""
    return revocations.least_of_machines - 1


def _allows_more(earlier: Badge, scope: Scope | None) -> bool:
    if not scope:
        return bool(earlier.scope)
    return earlier.right == Right.CHANGE and not scope.covers(earlier.scope or Scope.of(CHANGES))


class Spread(NamedTuple):
    disks: int
    needed: int
    missed: list[Machine]
    apart: list[Machine]  # boxes that no chain of radios joins to one that has it
    short_cells: tuple[int, ...] = ()  # in which no quorum has it

    @property
    def is_acknowledged(self) -> bool:
        return self.disks >= self.needed and not self.apart and not self.short_cells


class KeyKeeper:
    """The folder may be from a backup, so it begins by asking the machines."""

    def __init__(self, folder: ClusterFolder, authority: Authority, shunned: Collection[int] = ()) -> None:
        """Machines with the `shunned` numbers are not asked, so that a thief cannot hold up a revocation."""
        self.store, self.authority, self.machines = folder.keys, authority, folder.machines()
        self.revocations = self.store.revocations(authority.trusted)
        token = authority.token(OPERATOR_KEY, Right.CHANGE, LAST_SERIAL)
        at = {machine.address: machine for machine in self.machines}
        self._access = offices_access(folder, at.__getitem__, lambda: self.revocations, lambda: token)
        self.states: dict[Machine, Json] = {machine: {"status": "retry"} for machine in self.machines}
        self.absent, self._shunned = (
            {self.machines[at] for at in folder.absent()},
            shunned,
        )  # prepared, but not installed
        self.look_for([each for each in self.machines if each not in self.absent])
        self._plan = folder.plan()
        bases = folder.plan().get("bases", {})  # also of boxes that were left out since
        drained = {*folder.plan()["spare"]} & {*(folder.following() or folder).plan()["spare"]}
        self.gone = {  # drained, and off
            each for each in self.machines if each.number in drained and self.states[each]["status"] != "heard"
        }
        if self.gone and not (handover := Handover(folder, self._access)).is_finished():
            self.gone = {each for each in self.gone if each.number not in handover.drained}  # others fetch from them
        self._known = {*(each.number for each in self.machines), *(each["id"] for each in bases.values())}
        self._revoked: dict[int, int] = {}  # by this command, and with which version at first
        self._catch_up()

    @property
    def present(self) -> set[int]:
        """The machines that answer, and the boxes that those count on."""
        heard = self._heard()
        return {each.number for each in heard}.union(*(self.states[each].get("witnesses", ()) for each in heard))

    def look_for(self, machines: Iterable[Machine]) -> None:
        """Asks these machines, and any that they know of although the folder has them as absent."""
        asked = [*machines]
        while asked:
            self.states |= ask_keys(self._access, [each for each in asked if each.number not in self._shunned])
            present = self.present
            found = {each for each in self.absent if each.number in present}
            self.absent, asked = self.absent - found, [*found.difference(asked)]

    def tell_first_starts(self, words: Mapping[Machine, FirstStart]) -> None:
        ask_keys(self._access, [*words], lambda box: {"first_start": words[box].encode().hex()})

    def tell_revocations(self, machines: Collection[Machine]) -> Collection[Machine]:
        """Returns those that have saved them."""
        if not (sent := self.revocations).version:
            return machines
        return self._until_saved([*machines], self._news(sent), "revocations", sent.version)

    def ask_orders(self, machines: list[Machine], message: Json) -> dict[Machine, Json]:
        """As operator-key, which may also hand on an order whose author has been revoked since."""
        return ask_keys(self._access, machines, lambda _: message, ORDERS_PATH)

    def ask_switches(self, machines: list[Machine], message: Json) -> dict[Machine, Json]:
        return ask_keys(self._access, machines, lambda _: message, SWITCHES_PATH)

    def moved_switches(self, boxes: list[Machine]) -> set[str]:
        """Those that any of these boxes shows."""
        answers = ask_each(self._access, boxes, lambda _: None, DEVICES_PATH).values()
        return {name for each in answers for own in each.get("devices", ()) for name in own.get("moved_switches", ())}

    def _catch_up(self) -> None:
        before = self.revocations
        self._learn(self.states.values())
        if self.revocations != before:  # some may have answered with a credential that is void
            self.states |= ask_keys(self._access, self._heard())
        for machine in {*self._heard(), *filterfalse(self.is_revoked, self.machines)}:
            with suppress(InputError):
                if self.revocations.voids(self.store.credential(machine).link.badge):  # another folder has reissued it
                    self._write_credential(machine)
        for name, (_, right) in USUAL_TOKENS.items():
            with suppress(InputError):
                if self.revocations.voids(self.token(name)) and self.revocations.is_reissued(person(name)):
                    self.issue_token(name, right)

    def _heard(self) -> list[Machine]:
        return [machine for machine, state in self.states.items() if state["status"] == "heard"]

    def shows_void_credential(self, machine: Machine) -> bool:
        return str(self.states[machine].get("reason")).endswith(IS_VOID)

    def is_revoked(self, machine: Machine) -> bool:
        """Whether it is revoked, and not reissued since."""
        is_shown_to_count = (
            self.states[machine]["status"] == "heard" and not self.store.credential_path(machine).exists()
        )
        return self.store.is_revoked(machine, self.revocations) and not is_shown_to_count

    def is_in_doubt(self, machine: Machine) -> bool:
        """Whether it has been silent since the folder learned of a rotation that does not say whom it has renewed."""
        if machine in self.gone or self.revocations.names(machine.number) or self.shows_void_credential(machine):
            return False
        with suppress(InputError):
            is_marked = self.store.credential(machine).serial == _doubting_serial(self.revocations)
            return is_marked and self.is_revoked(machine)
        return False

    @property
    def perhaps_replaced(self) -> list[Machine]:
        """The silent machines that 0a5b6a60 has revoked.

        Empty if only a rotation would make room to revoke them again.
        """
        silent = [
            each
            for each in self.machines
            if self.states[each]["status"] != "heard" and each not in self.gone and not self.shows_void_credential(each)
        ]
        revoked = [each for each in silent if self.revocations.may_hide_reissue(each.number) and self.is_revoked(each)]
        has_room = self.revocations.without(each.number for each in revoked).fits
        return [*filterfalse(self.is_in_doubt, revoked)] if has_room else []

    def lacks_revocations(self, machine: Machine) -> bool:
        """Only for a machine that answered. A rotation that was cut short leaves a later version that voids no more."""
        theirs = lists_in(self.states[machine], self.authority.trusted)
        return not (theirs and reduce(Revocations.merged, theirs).covers(self.revocations))

    def token(self, name: str) -> Badge:
        return token_in(self.store.token_path(name), self.authority.trusted).badge

    def revoke(self, holders: Collection[int]) -> None:
        """This changes only the folder. `spread` tells the machines."""
        if not (later := self.revocations.without(holders)).fits:
            raise InputError(f"at most {MOST_EXCEPTIONS} can be revoked or behind: `fairvolt rotate-keys` makes room")
        self._revoked = dict.fromkeys(holders, later.version)
        self._keep(later)

    def rotate(self) -> list[Machine]:
        """Returns the machines whose earlier credentials will still count after `spread`. Raises TooFewAnswer."""
        if in_doubt := self._of_unknown_standing():
            raise TooFewAnswer(in_doubt)
        # The rotation is announced first, so a revocation from any folder is either seen here or covers this serial
        # number. The reissues are listed too, since an earlier release listed none.
        self._keep(
            self.revocations.with_reissued(filter(self.revocations.names, (each.number for each in self._current())))
        )
        missed = {*self.spread(0).missed}
        before, serial = self.revocations, self.revocations.version
        current = self._current()
        silent = [each for each in current if each in missed and self.states[each]["status"] != "heard"]
        if len(silent) >= max(_disks_needed(len(running := self._running()) - 1), len(running) / 2):
            raise TooFewAnswer(silent)
        left_out = {each.number for each in self.machines} - {each.number for each in current}
        self._keep(handed := before.naming(left_out, serial).handing_out(serial))
        renewed = self._hand_over({each: self.authority.credential(each, serial, handed) for each in running})
        behind = [machine for machine in running if machine not in renewed]
        later = replace(self.revocations.advanced(), least_of_people=serial)
        # A machine that another folder's rotation has renewed meanwhile would read as revoked, so it is no exception.
        unrenewed = [each.number for each in behind if later.least(each.number) < serial or later.names(each.number)]
        exceptions = {number: later.least(number) for number in unrenewed}
        exceptions |= {holder: least for holder, least in later.exceptions.items() if least > serial}
        rotated = replace(later, least_of_machines=serial, exceptions=exceptions, reissues={})
        if rotated.room >= _ROOM_TO_REVOKE:
            revoked = {holder for holder in before.exceptions if holder < FIRST_PERSON and before.names(holder)}
            revoked = left_out | revoked - {each.number for each in current}
            names = dict.fromkeys(revoked, serial) | {NAMES_KEPT: later.least(NAMES_KEPT)}
            named = replace(rotated, exceptions=names | exceptions, reissues=later.reissues).without_ended_rotation()
            has_all_reissues = all(before.is_reissued(each.number) for each in current if before.names(each.number))
            later = named if named.fits and has_all_reissues else rotated
        else:
            of_machines = {holder: least for holder, least in later.exceptions.items() if holder < FIRST_PERSON}
            later, behind = replace(later, exceptions=of_machines), current
        for name in self.store.token_names():
            with suppress(InputError):
                if not before.voids(badge := self.token(name)):
                    self.store.write_token(self.authority.token(badge.name, Right(badge.right), serial, badge.scope))
        time.sleep(_ROUND_S)  # a command that runs meanwhile reads its token again
        self._write_credentials(current, serial, later)
        self._keep(later)
        return behind

    def reissue(self, machine: Machine) -> Credential:
        if self.is_revoked(machine) or self.revocations.names(machine.number):
            self._tell_of_reissue(machine.number)
        return self._write_credential(machine)

    def _tell_of_reissue(self, holder: int) -> None:
        """Spreads the reissue, so that every copy of the folder learns of it.

        The new credential tells its peers too.
        """
        self._keep(self.revocations.with_reissued([holder]))
        self.spread(0)

    def _write_credential(self, machine: Machine) -> Credential:
        serial = self.revocations.serial_to_issue(machine.number)
        self.store.write_credential(machine, credential := self.authority.credential(machine, serial, self.revocations))
        return credential

    def send(self, machine: Machine, credential: Credential) -> bool:
        """Sends it to whoever has any credential of that machine, even a void one.

        Returns whether it was saved there.
        """
        self._access.revocations = Revocations
        return bool(self._hand_over({machine: credential}))

    def issue_token(self, name: str, right: Right, scope: Scope | None = None) -> None:
        earlier = None
        with suppress(InputError):
            earlier = self.token(name)
        if earlier and earlier.right > right and not self.revocations.voids(earlier):
            raise InputError(f"{name!r} has a token that may make changes; revoke that first")
        if earlier and not self.revocations.voids(earlier) and _allows_more(earlier, scope):
            raise InputError(f"{name!r} has a key that allows more, and would go on counting; revoke that first")
        serial = self.revocations.serial_to_issue(person(name))
        self.store.write_token(self.authority.token(name, right, serial, scope))
        if name in USUAL_TOKENS and self.revocations.names(holder := person(name)):
            if not self.revocations.is_reissued(holder):
                self._keep(self.revocations.with_reissued([holder]))
            self.spread(0)  # also in a repeat, since the first try may have been cut short just here

    def spread(self, deadline_s: float) -> Spread:
        """Sends the revocations to every machine that answers, until enough have saved them.

        The rest get them from those.
        """
        current = self._running()
        needed = _disks_needed(len(current))
        while True:
            news = self._news(sent := self.revocations)
            saved = self._until_saved(current, news, "revocations", sent.version)
            missed = [machine for machine in current if machine not in saved]
            spread = Spread(len(saved), needed, missed, self._apart(missed, saved), self._short_cells(saved, sent))
            if self.revocations == sent and (spread.is_acknowledged or time.monotonic() > deadline_s):
                return spread
            time.sleep(_ROUND_S)

    def unable_to_replace_key(self) -> list[Machine]:
        """The machines that are silent when asked again, or run a release that cannot."""

        def unable() -> list[Machine]:
            return [each for each in self._running() if "saved_lineage" not in self.states[each]]

        self.look_for(unable())
        return unable()

    def tell_lineage(self, lineage: Lineage) -> list[Machine]:
        """Returns the machines that have not saved it."""
        current, news = self._running(), self._news(self.revocations)
        saved = self._until_saved(current, lambda to: {"lineage": lineage.text(), **news(to)}, "lineage", lineage.stage)
        return [machine for machine in current if machine not in saved]

    def note_in_credentials(self, lineage: Lineage) -> None:
        """Or a machine that is later set up from the folder would not know the new key, or trust a retired one."""
        for machine in self._current():
            if self.store.credential_path(machine).exists():
                self.store.write_credential(machine, self.store.credential(machine)._replace(lineage=lineage))

    def _news(self, revocations: Revocations) -> Callable[[Machine], Json]:
        """Over a mesh a secret travels alone, so only the entry boxes get the frame key, and pass it on."""
        news = {"revocations": self.authority.signed(revocations).encode().hex()}
        keyed = news | {"frame_key": self.authority.frame_key(revocations).encode().hex()}
        near = self._access.entry_boxes if isinstance(self._access, MeshAccess) else self.machines
        boxes = {each.number for each in near if each.is_box}
        return lambda machine: keyed if machine.number in boxes else news

    @property
    def why_outdated(self) -> str:
        """Empty unless a machine was added from another folder. A rotation would shut that machine out."""
        for machine, state in self.states.items():
            if unknown := {*state.get("peers", ())} - self._known:
                return outdated(machine, f"knows of a machine {min(unknown)} that it lacks")
        return ""

    @property
    def why_plan_is_outdated(self) -> str:
        """An outdated plan alone holds up no task."""
        return why_outdated(self._plan, self._access.runs_on)

    def _short_cells(self, saved: Mapping[Machine, int], sent: Revocations) -> tuple[int, ...]:
        """A cell that is cut off must know of it on its own. So those that have `saved` it are asked a second time."""
        if self.machines[0].is_box:
            return ()
        again = self._until_saved([*saved], lambda _: None, "revocations", sent.version)
        current, short = {each.number for each in self._current()} - {*self._plan["spare"]}, []
        for cell in Cells.in_plan(self._plan):
            # A grid process may share a host's disk, so the hosts must also be a quorum by themselves.
            members = cell.hosts, [*cell.hosts, *map(grid_number, cell.grids)]
            quorums = [Acknowledgment(current.intersection(each)) for each in members]
            for quorum, round_ in product(quorums, (saved, again)):
                quorum.take_round({machine.number: boot for machine, boot in round_.items()})
            short += [cell.number] * (not all(quorum.is_due for quorum in quorums))
        return (*short,)

    def _apart(self, missed: list[Machine], saved: Collection[Machine]) -> list[Machine]:
        """The boxes that no chain of radios joins to one that has it. Hosts are all joined by their grid processes."""
        links = {box: self.store.neighbors(box) for box in missed if box.is_box}
        reached = {machine.number for machine in saved}
        named = {peer for machine in saved for peer in self.states[machine].get("peers", ())}
        while joined := {box for box, neighbors in links.items() if box.number in named or neighbors & reached}:
            reached |= {box.number for box in joined}
            links = {box: neighbors for box, neighbors in links.items() if box not in joined}
        return [*links]

    def _hand_over(self, credentials: dict[Machine, Credential]) -> Collection[Machine]:
        serial = max((credential.serial for credential in credentials.values()), default=0)
        return self._until_saved([*credentials], lambda to: {"credential": credentials[to].text()}, "serial", serial)

    def _until_saved(
        self, machines: list[Machine], message: Callable[[Machine], Json | None], what: str, least: int
    ) -> dict[Machine, int]:
        """Returns the machines that have saved it, each with its boot."""
        saved, until_s, is_relayed = dict[Machine, int](), None, isinstance(self._access, MeshAccess)
        while machines and (until_s is None or time.monotonic() < until_s):
            answers = {
                each: answer
                for each, answer in ask_keys(self._access, machines, message).items()
                if answer["status"] == "heard"
            }
            self._learn(answers.values())
            saved |= {
                each: said.get("boot", 0) for each, said in answers.items() if said.get(f"saved_{what}", 0) >= least
            }
            # A machine that has answered once may be silent for a moment, as it begins again in a handover.
            awaited = {*machines} if until_s else {*answers} | {*machines}.intersection(self._heard() * is_relayed)
            machines = [*(awaited - saved.keys())]
            until_s = until_s or time.monotonic() + (_RELAYED_SAVING_S if is_relayed else _SAVING_S)
            time.sleep(_ROUND_S * bool(machines))
        return saved

    def _learn(self, answers: Iterable[Json]) -> None:
        """Whatever another operator has revoked stays revoked."""
        for theirs in (each for answer in answers for each in lists_in(answer, self.authority.trusted)):
            merged = self.revocations.merged(theirs)
            is_rival = theirs.version == self.revocations.version and theirs != self.revocations
            if merged != self.revocations or is_rival:
                self._follow_rotation(merged)
                self._keep(theirs if merged == theirs and not is_rival else merged.advanced())
            self._outrank(theirs)

    def _outrank(self, theirs: Revocations) -> None:
        """A list that did not know of this revocation may announce a rotation that would undo it.

        So it is revoked again.
        """
        unaware = [holder for holder, version in self._revoked.items() if theirs.exceptions.get(holder, 0) < version]
        if holders := [holder for holder in unaware if self.revocations.least(holder) <= theirs.version]:
            self._keep(self.revocations.without(holders))

    def _follow_rotation(self, later: Revocations) -> None:
        """If the folder has missed a rotation, its files would show every machine as revoked. So they are renewed."""
        if later.least_of_machines > self.revocations.least_of_machines:
            current = [machine for machine in self._current() if not later.names(machine.number)]
            in_doubt = self._of_unknown_standing()
            if later.least(NAMES_KEPT) > self.revocations.least_of_machines:
                in_doubt += {*current}.difference(self._shown_to_count(current, later))
            self._write_credentials([*{*current}.difference(in_doubt)], later.least_of_machines, later)
            for machine in in_doubt:
                if self.store.credential_path(machine).exists():
                    void = self.authority.credential(machine, _doubting_serial(later), later)
                    self.store.write_credential(machine, void)
        for name, (_, right) in USUAL_TOKENS.items():
            if later.least_of_people > self.revocations.least(person(name)):
                self.store.write_token(self.authority.token(name, right, later.least_of_people))

    def _shown_to_count(self, machines: list[Machine], later: Revocations) -> list[Machine]:
        """Where a rotation has dropped names, any machine but these may have been revoked."""
        usual, self._access.revocations = self._access.revocations, lambda: later
        answers = ask_keys(self._access, machines)
        self._access.revocations = usual
        return [each for each in machines if answers[each]["status"] == "heard" or each.number in later.exceptions]

    def _write_credentials(self, current: list[Machine], serial: int, later: Revocations) -> None:
        """Once the list drops a name, only a void credential in the folder still shows that the machine was revoked."""
        counts = set(current)
        for machine in self.machines:
            has_file = self.store.credential_path(machine).exists()
            if has_file and machine in counts:
                self.store.write_credential(machine, self.authority.credential(machine, serial, later))
            elif not (has_file or machine in counts or machine.is_box):
                self.store.write_credential(machine, self.authority.credential(machine, FIRST_SERIAL - 1, later))

    def _of_unknown_standing(self) -> list[Machine]:
        return [*filter(self.is_in_doubt, self.machines), *self.perhaps_replaced]

    def _running(self) -> list[Machine]:
        """A box that is not yet installed gets its keys with its file."""
        return [machine for machine in self._current() if machine not in self.absent]

    def _current(self) -> list[Machine]:
        return [machine for machine in self.machines if machine not in self.gone and not self.is_revoked(machine)]

    def _keep(self, revocations: Revocations) -> None:
        self.store.write_revocations(self.authority, revocations)
        self.revocations = revocations

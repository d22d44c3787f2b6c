"""The facts of a batch of controllers. News is pushed a few times; whoever missed it is found by the digests.

Only a row with something to save or to send is stepped as a Python object.
"""

from collections import ChainMap, defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import filterfalse

import numpy as np

from fairvolt import chance
from fairvolt.control.batch.rows import copied, every
from fairvolt.control.facts.digests import Asking, Digests
from fairvolt.control.facts.fact import (
    FACT_LIMIT_BYTES,
    MOST_ZONES,
    NEVER_PASSED_ON,
    OF_THE_WIRES,
    Fact,
    FactKind,
    Key,
    stored_fact,
)
from fairvolt.control.facts.holder import Holder, latest_among
from fairvolt.control.facts.holding import Change, Holding, Offer, offer_of
from fairvolt.control.facts.letters import Summary, bucket_of, checksum_in, is_about_facts, whole_facts_in
from fairvolt.control.facts.saving import Saving
from fairvolt.control.frames import Delivery, Mail, addressees
from fairvolt.control.mesh.airtime import is_crowded
from fairvolt.control.orders.namesakes import replaces, slot_of
from fairvolt.control.orders.order import member_named, needs_signature
from fairvolt.control.registry.records import Entry
from fairvolt.control.settings import NOBODY, Fleet
from fairvolt.units import Array

# For each push of news: how many ticks after it came, and how many of the radios that hear each other take part.
_PUSHES = ((0, 8.0), (5, 3.0), (20, 2.0))
_LETTER_GAP_TICKS = 2
# With no channel to share all push a switch's state: over a long mesh it is as fast as each hop's quickest try.
_LINK_PUSH_TICKS = (0, 2, 4)
_FACTS_OF_A_TRANSFER = 3
_MOST_ASSEMBLED = 4096


def admit_all(fact: Fact) -> bool:
    return True


def allow_undoing(fact: Fact, held: Fact) -> bool:
    return True


def _latest_of_the_wires(held: Iterable[Fact], zone: int) -> list[Key]:
    dated = sorted((fact.version, fact.key) for fact in held if fact.kind in OF_THE_WIRES and fact.concerns({zone}))
    return [key for _, key in dated[-_FACTS_OF_A_TRANSFER:]]


class Facts:
    def __init__(self, fleet: Fleet, overhears: bool) -> None:
        self._overhears = overhears
        self.admits: Callable[[Fact], bool] = admit_all  # asked before a row takes one, as for a signature
        self.may_undo: Callable[[Fact, Fact], bool] = allow_undoing  # and for each order that it would replace or void
        # Given a switch's state, the one held, and whether it comes at first hand: what to take for it, if anything.
        self.vouched: Callable[[Fact, Fact | None, bool], Fact | None] | None = None
        # On a host, its store keeps the facts in place of each controller. It is told a row, and one that it has heard.
        self.keeper: Callable[[int, Fact], None] | None = None
        self.former_homes: Mapping[int, int] = {}  # by device, the zone that new tables last took it out of
        self.unsure: Collection[int] = ()  # the devices whose frames must not vouch for their facts
        self.supplied: set[int] = set()  # their machine is handing them facts, which the radio then need not
        self.is_short_of_time = False  # on a real host, whose controllers share one core
        self.changed: set[int] = set()  # the devices whose facts have changed, until `take_changed`
        self.rewired: set[int] = set()  # those of them for which that may be more than orders
        self.differing = np.empty(0, np.intp)  # those of this tick's deliveries whose digest is not their hearer's
        self._holders: dict[int, Holder] = {}  # by device id, as is all that outlives a change of rows
        self._nothing = Holding()
        self._pushes: dict[int, list[tuple[Holder, Key]]] = defaultdict(list)  # by tick
        self._sending: dict[int, int] = {}  # the tick at which each may send its next letter
        self._saving = Saving()
        self._handed: list[int] = []  # devices, since the last step
        self._assembled: dict[bytes, Fact] = {}  # from parts, lately and by any controller
        self._mail: list[Mail] = []
        self._tick = 0
        self._ids = fleet.settings["id"]
        reports = (wires.report(switch, True, 0) for wires in fleet.maps for switch in wires.switches)
        self._concerned = defaultdict[int, set[tuple[int, ...]]](set)  # by subject: two maps' switches may share one
        for fact in filter(None, reports):
            self._concerned[fact.subject].add(fact.zones)
        self._asking, self._digests = Asking(self._ids), Digests(fleet, fleet.settings["zone"])
        self.follow(fleet, fleet.settings["zone"])

    def follow(self, fleet: Fleet, home_zone: Array) -> None:
        """Go on with other zones, or more rows. A row drops the facts that no longer concern it.

        It keeps orders: those of a zone that has only guests are on no other disks.
        """
        old_ids, asking = self._ids, self._asking
        self._ids = np.ascontiguousarray(fleet.settings["id"])
        self._asking, self._dice = Asking(self._ids), chance.keys(0, "telling facts", self._ids)
        self._asking.restore(self._ids.searchsorted(old_ids), asking.save(np.arange(len(old_ids))))
        settings, links = fleet.settings, (fleet.neighbors != NOBODY).sum(axis=1)
        self._hearers = np.maximum(links, settings["peers"] * self._overhears).clip(1)
        self._has_only_links = settings["peers"] == 0
        self._thinness = np.maximum(settings["thinness"], settings["beacon"] & is_crowded(settings))
        before, self._digests = self._digests, Digests(fleet, home_zone)
        rezoned = self._ids[self._digests.go_on_from(before, self._ids.searchsorted(old_ids))]
        for holder in filter(None, map(self._holders.get, rezoned.tolist())):
            zones = self._digests.zones_of(row := self._row(holder.device))
            passed_on = (fact for fact in holder.holding.unsigned.values() if fact.kind not in NEVER_PASSED_ON)
            if foreign := [fact for fact in passed_on if not fact.concerns(zones)]:
                holder.let_go(foreign)
                self._save(holder, dropped=foreign)
                self.note_change([holder.device])
            self._digest(np.array([row]))

    def start(self, stored: Iterable[Entry]) -> None:
        """What controllers find on disk."""
        found, offers = defaultdict[int, list[tuple[Entry, Fact]]](list), dict[frozenset[Fact], Offer]()
        for entry in stored:
            if fact := stored_fact(entry):
                found[entry.holder].append((entry, self.widened(fact)))
        for device, own in found.items():
            holder, offer = self._holders.get(device) or self._holder(self._row(device)), Offer(fact for _, fact in own)
            holder.take(offers.setdefault(offer.facts, offer))
            self._saving.due += [] if self.keeper else holder.note_found(own)
        self.note_change(found)

    def stop(self, rows: Array) -> None:
        """These controllers lose all that is not on disk."""
        stopped = self._holders.keys() & self._ids[rows].tolist()
        for device in stopped:
            del self._holders[device]
            self._sending.pop(device, None)
        self._saving.cancel(stopped)
        self.note_change(stopped)
        self._digests.values[rows] = 0
        self._asking.restore(rows, Asking(self._ids[rows]).save(np.arange(len(rows))))

    def held_by(self, device: int) -> Mapping[Key, Fact]:
        return self.holding(device).facts

    def holding(self, device: int) -> Holding:
        return self._holders[device].holding if device in self._holders else self._nothing

    def binding(self, device: int) -> Mapping[Key, Fact]:
        """The orders that it may have to act on, and does not only keep for others."""
        holding = self.holding(device)
        return ChainMap(holding.binding, holding.opt_outs.get(device, {}), holding.voiding.limits)

    def held_among(self, devices: Iterable[int], zone: int) -> list[Fact]:
        """The latest of each fact of that zone that any of them holds."""
        return latest_among(self.unlike_holders(devices), zone)

    def unlike_holders(self, devices: Iterable[int]) -> list[Holder]:
        """One for each set of facts that those hold. Most of a zone hold the same, so these are few."""
        holders = map(self._holders.get, devices)
        return [*{holder.holding: holder for holder in holders if holder and holder.facts}.values()]

    def follows(self, zone: int) -> Array:
        """For each row, whether it takes that zone's facts."""
        return (self._digests.zones == zone).any(axis=1)

    def zones_of(self, device: int) -> set[int]:
        return self._digests.zones_of(self._row(device)) - {int(NOBODY)}

    def keepers(self, zone: int) -> list[int]:
        """Those that have left that zone, and still hold orders of it."""
        others = filter(None, map(self._holders.get, self._ids[~self.follows(zone)].tolist()))
        holdings = {each.device: each.holding for each in others if each.digest(zone)}
        return [device for device, holding in holdings.items() if any(map(needs_signature, holding.of_zone(zone)))]

    def seekers(self, zone: int) -> list[int]:
        """Those that have left that zone, and may have lost orders of it."""
        return [device for device in self.unsure if self.former_homes.get(device) == zone]

    def likeness(self, device: int) -> tuple[int, int] | None:
        """Controllers that have the same hold the same facts, and have saved the same of them."""
        if not (holder := self._holders.get(device)):
            return None
        return holder.holding.contents, device if holder.is_saving and not self.keeper else -1

    def is_saved(self, device: int, fact: Fact) -> bool:
        return device in self._holders and self._holders[device].has_saved(fact)

    def give(self, devices: Sequence[int], fact: Fact, teller: int | None = None) -> None:
        """From outside the mesh. A device ignores one that is outranked, or concerns none of its zones."""
        if len(fact.encode()) > FACT_LIMIT_BYTES:
            raise ValueError(f"a fact has at most {FACT_LIMIT_BYTES} bytes")
        for device in devices:
            self._learn(self._row(device), fact, is_first=device == devices[0], teller=teller)

    def conclude(self, device: int, fact: Fact) -> None:
        """One that many may find at once, so it is told as if it had been heard."""
        self._learn(self._row(device), fact)

    def catch_up(self, device: int, fact: Fact) -> None:
        """One that is no news to its neighbors, so it is not pushed."""
        self._keep(self._row(device), fact)

    def hand(self, device: int, offer: Offer) -> Change | None:
        """The same, for those that its machine has admitted and found to concern it."""
        # Only its own machine knows who may speak for it.
        if barred := {*filterfalse(self.admits, offer.opt_outs.get(device, ()))}:
            offer = Offer(offer.facts - barred)
        if change := self._take(self._holders.get(device) or self._holder(self._row(device)), offer):
            self._handed.append(device)
        return change

    def keep_private(self, device: int, fact: Fact) -> None:
        self._saving.due += self._holder(self._row(device)).keep(fact)

    def drop_of_the_wires(self, stands: Callable[[Fact], bool]) -> set[int]:
        """Those that no longer stand. Returns the devices that held any."""
        void = {
            holder.holding: [fact for fact in holder.facts.values() if fact.kind in OF_THE_WIRES and not stands(fact)]
            for holder in self.unlike_holders(self._holders)
        }
        losers = {holder: facts for holder in self._holders.values() if (facts := void.get(holder.holding))}
        for holder, facts in losers.items():
            holder.let_go(facts)
            self._save(holder, dropped=facts)
        self.note_change(devices := {holder.device for holder in losers})
        return devices

    def compare_with(self, device: int, neighbor: int, zone: int) -> None:
        """Each of the two then sends what the other lacks."""
        self._summarize(self._holder(self._row(device)), neighbor, zone, is_reply=False)

    def outranking(self, device: int, fact: Fact) -> Fact:
        """With a version that beats the one which that device holds, whatever clock that came from."""
        held = self.held_by(device).get(fact.key)
        return fact._replace(version=max(fact.version, held.version + 1)) if held else fact

    def step(self, heard: Delivery, written: Sequence[tuple[Entry, bool]], running: Array) -> Delivery:
        """Returns what is left for the rule and the registry: no digests, and none of the mail that was read here."""
        self._tick, self.differing = self._tick + 1, self.differing[:0]
        if self._handed:
            self._asking.note_news(self._ids.searchsorted(np.array(self._handed, np.uint32)), self._tick)
            self._handed = []
        if bodies := {*filter(is_about_facts, {mail.body for _, mail in heard.mail})}:
            self._read_all(self._needed([each for each in heard.mail if each[1].body in bodies], bodies))
            heard = heard._replace(mail=[each for each in heard.mail if each[1].body not in bodies])
        if self._holders or not (every(plain := heard.sent["to"] == NOBODY) or every(plain[heard.index])):
            self._compare(heard)
            heard = heard._replace(sent=copied(heard.sent))
            heard.sent["to"] = addressees(heard.sent)
            self._saving.note(self._tick, written, self._holders.get)
            self._send(running)
        return heard

    def compare(self, heard: Delivery) -> tuple[Array, Array, Array]:
        return self._digests.compare(heard)

    def stamp(self, frames: Array, sender_rows: Array) -> None:
        if self._holders or self.unsure:
            is_unsure = np.isin(frames["sender"], [*self.unsure]) if self.unsure else np.zeros(len(frames), bool)
            self._digests.stamp(frames, sender_rows, is_unsure)

    def take_changed(self, among: Iterable[int] | None = None) -> set[int]:
        """Their frames show the new digests only from now on, when they act on those facts."""
        devices = self.changed.intersection(self.changed if among is None else among)
        self.changed -= devices
        self.rewired -= devices
        self._digest(self._ids.searchsorted(np.array([*(devices & self._holders.keys())], np.uint32)))
        return devices

    def take_writes(self) -> list[Entry]:
        return self._saving.take()

    def take_mail(self) -> list[Mail]:
        mail, self._mail = self._mail, []
        return mail

    def _needed(self, letters: list[tuple[int, Mail]], bodies: set[bytes]) -> list[tuple[int, Mail]]:
        """To read and pass on what a store is about to hand out would use up the time in which it does so."""
        if not (self.supplied and self.is_short_of_time):
            return letters
        of_wires = {body for body in bodies if any(fact.kind in OF_THE_WIRES for fact in whole_facts_in(body))}
        ids, supplied = self._ids.data, self.supplied
        return [each for each in letters if ids[each[0]] not in supplied or each[1].body in of_wires]

    def _read_all(self, letters: Sequence[tuple[int, Mail]]) -> None:
        """Most who hear news of a switch have it already. That is found out once for all who hold the same."""
        old_news, ids, holders = set[tuple[Holding, bytes]](), self._ids.data, self._holders
        for row, mail in dict.fromkeys(letters):
            if (holder := holders.get(ids[row])) and (holder.holding, mail.body) in old_news and not holder.has_letters:
                continue
            if holder and self._has_the_whole(holder, mail.body):
                old_news.add((holder.holding, mail.body))
                continue
            self._read(row, mail)
            held, facts = (holding := holders[ids[row]].holding).unsigned, whole_facts_in(mail.body)
            if facts and all(held.get(fact.key) == fact for fact in facts):
                old_news.add((holding, mail.body))

    def _has_the_whole(self, holder: Holder, part: bytes) -> bool:
        """A crowd that has an order need not each put it together again, whenever one that lacks it is told."""
        fact = self._assembled.get(checksum_in(part))
        return fact is not None and holder.facts.get(slot_of(fact)) == fact and not holder.has_letters

    def _read(self, row: int, mail: Mail) -> None:
        holder = self._holder(row)
        if summary := Summary.decode(mail.body):
            self._answer(row, mail.sender, summary)
        for fact in holder.facts_in(mail.body):
            if self.is_short_of_time and (checksum := checksum_in(mail.body)):
                if len(self._assembled) >= _MOST_ASSEMBLED:
                    self._assembled.clear()
                self._assembled[checksum] = fact
            if fact == holder.facts.get(key := slot_of(fact)):
                holder.note_told(key)
            else:
                self._learn(row, fact, teller=mail.sender)

    def _keep(self, row: int, fact: Fact, teller: int | None = None) -> bool:
        """Returns whether it took it."""
        holder, fact = self._holder(row), self.widened(fact)
        held = max(holder.holding.under(fact.key), default=None)
        vouched = self.vouched if fact.kind in OF_THE_WIRES else None  # it also notes a state that is outranked
        if (held and replaces(held, fact) and not vouched) or fact.kind in NEVER_PASSED_ON:
            return False
        is_its_own = (held and held.zones == fact.zones) or member_named(fact) == holder.device
        is_sought = fact.zones == (self.former_homes.get(holder.device),) and holder.device in self.unsure
        is_wanted = is_its_own or is_sought or fact.concerns(self._digests.zones_of(row))
        if not is_wanted or not self.admits(fact):
            return False
        if vouched:
            if not (signed := vouched(fact, held, teller is None)):
                return False
            fact = signed
        if not (change := (offer := offer_of(fact)).change_to(holder.holding)):
            return False
        undone = (*change.dropped, holder.facts.get(slot_of(fact))) if needs_signature(fact) else ()
        if not all(self.may_undo(fact, each) for each in undone if each):
            return False
        self._take(holder, offer)
        self._asking.note_news(row, self._tick)
        if self.keeper:
            self.keeper(row, fact)
        return True

    def _take(self, holder: Holder, offer: Offer) -> Change | None:
        if change := holder.take(offer):
            self.changed.add(holder.device)
            if change.rewires:
                self.rewired.add(holder.device)
            self._save(holder, change.taken, change.dropped)
        return change

    def _save(self, holder: Holder, taken: Iterable[Fact] = (), dropped: Iterable[Fact] = ()) -> None:
        if not self.keeper:
            self._saving.save(holder, taken, dropped)

    def widened(self, fact: Fact) -> Fact:
        """New tables may have a switch concern more zones than when it moved. The longer tuple wins everywhere."""
        zones = self._zones_of_switch(fact) if fact.kind in OF_THE_WIRES and fact.zones else ()
        more = tuple(zone for zone in zones if zone not in fact.zones)
        return fact._replace(zones=(fact.zones + more)[:MOST_ZONES]) if more else fact

    def _zones_of_switch(self, fact: Fact) -> tuple[int, ...]:
        """A switch that shares no zone with the fact is another with its checksum, unless new tables have moved it."""
        candidates = sorted(self._concerned.get(fact.subject, ()))
        if own := next((zones for zones in candidates if fact.concerns({*zones})), ()):
            return own
        moved_into = self._digests.zones[np.isin(self._ids, [*self.former_homes])] if candidates else ()
        return next((zones for zones in candidates if np.isin(zones, moved_into).any()), ())

    def _learn(self, row: int, fact: Fact, is_first: bool = False, teller: int | None = None) -> None:
        if not self._keep(row, fact, teller):
            return
        holder = self._holder(row)
        # By lot, and not by counting echoes, which loss would make fewer.
        lots = chance.uniform(self._dice[row], self._tick * len(_PUSHES) + np.arange(len(_PUSHES)))
        for turn, (after_ticks, tellers) in enumerate(_PUSHES):
            tellers = _PUSHES[0][1] if fact.kind == FactKind.ORDER else tellers  # a paused zone shows few digests
            if is_first or self._thinness[row] >= max(turn, 1) or lots[turn] * self._hearers[row] < tellers:
                self._pushes[self._tick + after_ticks + is_first].append((holder, slot_of(fact)))
        for after_ticks in _LINK_PUSH_TICKS * bool(self._has_only_links[row] and fact.kind in OF_THE_WIRES):
            self._pushes[self._tick + after_ticks + is_first].append((holder, fact.key))

    def _compare(self, heard: Delivery) -> None:
        agrees, differs, _ = self._digests.compare(heard)
        if np.count_nonzero(differs):
            self.differing = at = np.flatnonzero(differs)
            self._asking.note_different(self._tick, heard.rows[at], heard.sent[heard.index[at]], self._hearers)
        self._asking.note_same(heard, agrees)

    def _summarize(self, holder: Holder, to: int, zone: int, is_reply: bool) -> None:
        self._mail.append(Mail(holder.device, to, Summary(zone, is_reply, holder.buckets(zone)).encode()))

    def _answer(self, row: int, asker: int, summary: Summary) -> None:
        if summary.zone not in self._digests.zones_of(row) or self._ids.item(row) in self.supplied:
            return
        holder = self._holder(row)
        differing = {at for at, own in enumerate(holder.buckets(summary.zone)) if own != summary.buckets[at]}
        held = holder.holding.of_zone(summary.zone) if differing else ()
        holder.tell((slot_of(fact) for fact in held if bucket_of(fact) in differing), is_news=False)
        self._sending.setdefault(holder.device, self._tick)
        if not summary.is_reply and any(summary.buckets[at] for at in differing):  # the asker may be the one ahead
            self._summarize(holder, asker, summary.zone, is_reply=True)

    def _send(self, running: Array) -> None:
        for row, whom, zone in self._asking.questions(self._tick, running):
            if self._ids.item(row) in self.supplied:
                continue
            self._summarize(holder := self._holder(row), whom, zone, is_reply=False)
            holding = holder.holding
            if keys := holding.latest_order_of(zone) + _latest_of_the_wires(holding.unsigned.values(), zone):
                holder.tell(keys, is_news=False)
                self._sending.setdefault(holder.device, self._tick)
        for holder, key in self._pushes.pop(self._tick, ()):
            if self._holders.get(holder.device) is holder:
                holder.tell([key], is_news=True)
                self._sending.setdefault(holder.device, self._tick)
        for device in sorted(device for device, tick in self._sending.items() if tick <= self._tick):
            if not (holder := self._holders[device]).has_letters:
                del self._sending[device]
            elif running[row := self._row(device)]:
                letters = holder.next_letters()
                self._mail += [Mail(device, int(NOBODY), letter) for letter in letters]
                is_urgent = holder.told_kind == FactKind.SWITCH and self._has_only_links[row]
                self._sending[device] = self._tick + _LETTER_GAP_TICKS * (1 if is_urgent else len(letters))

    def note_change(self, devices: Collection[int]) -> None:
        self.changed.update(devices)
        self.rewired.update(devices)

    def _digest(self, rows: Array) -> None:
        """Most of a zone hold the same, and share the work."""
        known, digests = dict[tuple[int, ...], list[int]](), []
        for device, zones in zip(self._ids[rows].tolist(), self._digests.zones[rows].tolist(), strict=True):
            if (key := ((holder := self._holders[device]).holding.contents, *zones)) not in known:
                own = {zone: holder.digest(zone) for zone in {*zones}}  # most columns are empty
                known[key] = [own[zone] for zone in zones]
            digests.append(known[key])
        if digests:
            self._digests.values[rows] = digests

    def _holder(self, row: int) -> Holder:
        if (device := self._ids.item(row)) not in self._holders:
            self._holders[device] = Holder(device, self._nothing)
        return self._holders[device]

    def _row(self, device: int) -> int:
        return int(self._ids.searchsorted(np.uint32(device)))

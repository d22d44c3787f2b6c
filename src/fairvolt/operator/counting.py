"""Whether a round's replies show a fact to be on enough disks."""

from collections.abc import Collection, Sequence

from fairvolt.operator.log import Json
from fairvolt.store.acknowledgment import Acknowledgment
from fairvolt.store.quorums import copies

MACHINE = "machine"  # the key under which an asker notes whose reply it is
UNASKED = "unasked"  # and this one, in what stands for a machine that it has yet to ask
AS_RELAY = "as_relay"  # and this one, if it has asked a box of another zone

Cell = tuple[int, ...]


def cells_concerned(replies: Sequence[Json], hosts: Collection[int]) -> tuple[list[Cell], bool]:
    """The cells that keep what concerns a zone on these `hosts`, and whether one that is silent may too.

    A zone that the tables give no device may be in any cell.
    """
    told = {tuple(reply["cell"]): None for reply in replies if "cell" in reply}
    if own := [cell for cell in told if not {*cell}.isdisjoint(hosts)]:
        return own[:1], False
    if busy := [tuple(reply["cell"]) for reply in replies if reply.get("devices") and "cell" in reply]:
        return busy[:1], False
    asked = {reply[MACHINE] for reply in replies if MACHINE in reply}
    return ([], True) if hosts else ([*told], bool(asked.difference(*told)))


class StoreVotes:
    """What the hosts of a cell say of their stores, round by round. Boxes have none, and say nothing."""

    def __init__(self) -> None:
        self._cells: dict[Cell, Acknowledgment] = {}
        self._asked: set[int] = set()
        self._answering: set[int] = set()
        self._is_known = False

    @property
    def cell(self) -> list[int]:
        """Or all cells, while the fact's own is not known."""
        return [host for cell in self._cells for host in cell]

    @property
    def hosts(self) -> Collection[int]:
        """The hosts to ask next.

        A silent host would slow every round, so it is asked again only while too few answer.
        """
        is_enough = all(len(self._answering & each.members) >= each.needed for each in self._cells.values())
        return self._answering if is_enough else self.cell

    @property
    def lacks_only_a_round(self) -> bool:
        undue = [each for each in self._cells.values() if not each.is_due]
        return bool(undue) and all(each.lacks_only_a_round for each in undue)

    @property
    def answer(self) -> Json:
        disks = sum(max(len(each.holders), each.needed * each.is_due) for each in self._cells.values())
        if undue := next((each for each in self._cells.values() if not each.is_due), None):
            short = too_few(len(undue.holders), undue.needed)
            return {"disks": disks} | (short or {"status": "retry", "reason": "its disks have yet to confirm it"})
        if not self._is_known and self._asked.difference(self.cell):
            return {"disks": disks, "status": "retry", "reason": "the zone may be in a cell that does not answer"}
        return {"status": "acknowledged", "disks": disks}

    def take(self, replies: Sequence[Json], hosts: Collection[int] | None = None) -> None:
        """Takes one round's replies about a zone on those `hosts`. With None, it waits for a host with devices."""
        has_devices = any(reply.get("devices") and "cell" in reply for reply in replies)
        if not self._is_known and (has_devices or hosts is not None):
            cells, _ = cells_concerned(replies, hosts or ())
            self._is_known = has_devices or bool(hosts and cells)
            self._asked |= {reply[MACHINE] for reply in replies if MACHINE in reply}
            kept = cells if self._is_known else [*self._cells, *cells]
            self._cells = {cell: self._cells.get(cell) or Acknowledgment(cell) for cell in kept}
        members = {*self.cell}
        stores = [store for reply in replies for store in reply.get("stores", ()) if store["host"] in members]
        self._answering = {store["host"] for store in stores}
        for acknowledgment in self._cells.values():
            acknowledgment.take_round({store["host"]: store["boot"] for store in stores if store["saved"]})

    def begin_again(self) -> None:
        """The next round asks about something else."""
        self._cells = {cell: Acknowledgment(cell) for cell in self._cells}


def counted_disks(states: Collection[Json], hosts: Collection[int]) -> Json:
    """Whether the devices in a round's replies make the fact durable.

    It concerns these `hosts`, even the silent ones.
    """
    witnesses = {state["host"]: state["device"] for state in states if state["running"] and state["saved"]}
    concerned = [state for state in states if not state.get("has_left")] or states
    needed = copies(len({*hosts, *(state["host"] for state in concerned)}))
    answer = {"status": "acknowledged", "disks": len(witnesses), "witnesses": [*witnesses.values()][:needed]}
    return answer | too_few(len(witnesses), needed)


def counted_with_stores(states: Collection[Json], hosts: Collection[int], votes: StoreVotes, is_by_radio: bool) -> Json:
    """On hosts, a quorum of the stores makes a fact durable. A fact that is left to the radio must also have spread."""
    own = counted_disks(states, hosts)
    if not (votes.cell or states or hosts):
        return own | {"status": "retry", "reason": "no machine answers"}
    if not votes.cell or (own["status"] == "retry" and (is_by_radio or not own["disks"])):
        return own | ({"reason": "no controller has it yet"} if votes.cell and not own["disks"] else {})
    return {"witnesses": own["witnesses"]} | votes.answer


def counted_with_relays(counted: Json, replies: Sequence[Json]) -> Json:
    """A zone of one or two boxes has too few disks. The neighbors that answer and can save make up for that."""
    if counted["status"] != "acknowledged" or not (
        relays := [each for own in replies for each in own.get("relays", ())]
    ):
        return counted
    disks = counted["disks"] + sum(each["saved"] for each in relays)
    failing = [each["device"] for each in relays if each.get("cannot_save")]
    counted = counted | {"disks": disks} | too_few(disks, copies(counted["disks"] + len(relays) - len(failing)))
    return counted | ({"cannot_save": failing} if failing else {})


def too_few(disks: int, needed: int) -> Json:
    reason = f"only {disks} of the {needed} disks that it needs hold it"
    return {"status": "retry", "reason": reason} if disks < needed else {}

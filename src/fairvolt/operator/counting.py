"""Whether a round's replies show a fact to be on enough disks, and whether the silent machines could hide one."""

from collections.abc import Collection, Sequence

from fairvolt.operator.log import Json
from fairvolt.store.acknowledgment import Acknowledgment
from fairvolt.store.quorums import copies, may_hide_copies, most_silent


class StoreVotes:
    """What the hosts of a cell say of their stores, round by round. Boxes have none, and say nothing."""

    def __init__(self) -> None:
        self.cell: list[int] = []
        self._answering: set[int] = set()
        self._acknowledgment = Acknowledgment(())

    @property
    def hosts(self) -> Collection[int]:
        """The hosts to ask next.

        A silent host would slow every round, so it is asked again only while too few answer.
        """
        return self._answering if len(self._answering) >= self._acknowledgment.needed else self.cell

    @property
    def lacks_only_a_round(self) -> bool:
        return bool(self.cell) and self._acknowledgment.lacks_only_a_round

    @property
    def answer(self) -> Json:
        disks, needed = len(self._acknowledgment.holders), self._acknowledgment.needed
        if self._acknowledgment.is_due:
            return {"status": "acknowledged", "disks": max(disks, needed)}
        return {"disks": disks} | (
            too_few(disks, needed) or {"status": "retry", "reason": "its disks have yet to confirm it"}
        )

    def take(self, replies: Sequence[Json]) -> None:
        """Takes one round's replies. The cell is that of the first host that has any of the devices concerned."""
        if not self.cell:
            self.cell = next((each["cell"] for each in replies if each.get("devices") and "cell" in each), [])
            self.begin_again()
        stores = [store for reply in replies for store in reply.get("stores", ()) if store["host"] in self.cell]
        self._answering = {store["host"] for store in stores}
        self._acknowledgment.take_round({store["host"]: store["boot"] for store in stores if store["saved"]})

    def begin_again(self) -> None:
        """The next round asks about something else."""
        self._acknowledgment = Acknowledgment(self.cell)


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
    if not votes.cell or (own["status"] == "retry" and (is_by_radio or not own["disks"])):
        return own | ({"reason": "no controller has it yet"} if votes.cell and not own["disks"] else {})
    return {"witnesses": own["witnesses"]} | votes.answer


def may_hide_an_order(replies: Sequence[Json], hosts: Collection[int]) -> bool:
    """Whether the silent machines could alone have acknowledged an order to a zone on `hosts`."""
    if cell := next((each["cell"] for each in replies if not {*hosts}.isdisjoint(each.get("cell", ()))), None):
        heard = {store["host"] for reply in replies for store in reply.get("stores", ()) if store["counts"]}
        return len({*cell} - heard) > most_silent(len(cell))
    states = [state for reply in replies for state in reply.get("devices", ()) if state["running"]]
    silent = len({*hosts} - {state["host"] for state in states})
    return may_hide_copies(silent) or counted_disks(states, hosts)["status"] == "retry"


def too_few(disks: int, needed: int) -> Json:
    reason = f"only {disks} of the {needed} disks that it needs hold it"
    return {"status": "retry", "reason": reason} if disks < needed else {}

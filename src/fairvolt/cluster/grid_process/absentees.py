"""The witnesses that a grid process went on without. Later changes raise a tally past theirs, and would hide a loss."""

from collections.abc import Collection, Mapping

from fairvolt.cluster.grid_process.own_data import OwnData


class Absentees:
    def __init__(self, given_up: Collection[int], own: OwnData) -> None:
        self.hosts = {*given_up, *own.absentees}
        self.exposed = set(own.exposed)  # hosts that lack a change which one of them has witnessed
        self.untold = set(self.hosts)  # of any tally, while a restart would take that for one from before
        self._heard: set[int] = set()
        self._earlier = set(own.absentees)
        # By host, the tally with which an earlier start went on, and this one.
        self._earlier_bases, self._bases = dict(own.bases), dict[int, int]()

    def go_on(self, host: int, tally: int) -> None:
        self._bases.setdefault(host, tally)

    def hear(self, witness: int, tallies: Mapping[int, int]) -> None:
        """What it had before this process told it any."""
        self._heard.add(witness)
        bases = self._bases_for({witness})
        self.exposed.update(host for host, tally in tallies.items() if tally > bases.get(host, tally))

    def to_save(self, lacking: Collection[int]) -> tuple[list[int], list[tuple[int, int]]]:
        """Those of one start only: the others' tallies may rightly be past its bases."""
        hosts = self.hosts.intersection(lacking)
        hosts = hosts & self._earlier or hosts
        return sorted(hosts), list(self._bases_for(hosts).items()) if hosts else []

    def take_saved(self, hosts: Collection[int]) -> None:
        self.untold -= self._heard.difference(hosts)

    def _bases_for(self, witnesses: set[int]) -> dict[int, int]:
        return self._bases | self._earlier_bases if witnesses & self._earlier else self._bases

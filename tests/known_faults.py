"""What a rule is known to get wrong: exactly one kind of breach, no larger than it was. All else must hold."""

from dataclasses import dataclass


@dataclass(frozen=True)
class KnownBreach:
    promise: str
    rule: str
    most: int  # breaches that the audit counts

    def assert_is_all(self, summary):
        """Fails once the fault is gone too, so that the case can join the others."""
        counts = {name: promise["counts"] for name, promise in summary["promises"].items() if not promise["kept"]}
        assert {name: list(rules) for name, rules in counts.items()} == {self.promise: [self.rule]}
        assert counts[self.promise][self.rule] <= self.most

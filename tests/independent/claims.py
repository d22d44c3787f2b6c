"""The tally that the judges of an office and of its gateways keep."""

import json
from collections import Counter
from pathlib import Path


class Claims:
    def __init__(self):
        self.untrue, self.checked = [], Counter()

    @classmethod
    def report(cls, path, claims):
        """Judges that history. True if a claim was untrue, or fewer than so many `claims` were tried."""
        judge = cls([*map(json.loads, Path(path).read_text().splitlines())])
        for claim, count in judge.checked.items():
            print(f"{count:7,} times: {claim}")
        for claim, name, evidence in judge.untrue:
            print(f"UNTRUE of {name}: {claim}. {json.dumps(evidence)}")
        print(f"{len(judge.untrue)} claims were untrue")
        if untried := claims - len(judge.checked):
            print(f"{untried} claims were never tried")
        return bool(judge.untrue or untried)

    def _expect(self, claim, name, holds, evidence=None):
        self.checked[claim] += 1
        if not holds and not any(each[:2] == (claim, name) for each in self.untrue):
            self.untrue.append((claim, name, evidence))

"""For change_drill.py: each command of the operator is first tried while processes, and often itself, are killed."""

import random
import subprocess
import time
from collections import Counter
from contextlib import suppress
from itertools import cycle, islice

from rigs.processes.real_cluster import FAIRVOLT, fairvolt

_COMMAND = "itself"
_START_UP_S = 0.15
_USUAL_S = {"handover": 4.0, "prepare": 2.0, "pause": 2.0}  # that a command takes; others need under a second
_TRY_AGAIN, _MOST_TRIES = 3, 3
_PREPARED_BEFORE = "its hosts have yet to be changed"


class Killer:
    def __init__(self, fleet, kills, seed):
        self.hits = Counter()  # by command and role, while that command ran
        self._fleet, self._kills, self._dice = fleet, kills, random.Random(seed)

    def __call__(self, *words):
        if words[0] != "engage":  # a box that restarts in its probe refuses
            self._try_amid_kills(words)
        if words[0] == "prepare":  # it needs the cluster running
            self._fleet.await_controllers()
        for _ in range(_MOST_TRIES):
            if (done := fairvolt(*words)).returncode != _TRY_AGAIN:
                break
        assert done.returncode == 0 or _PREPARED_BEFORE in done.stderr, (words, done.stdout, done.stderr)
        return done.stdout

    def _try_amid_kills(self, words):
        fleet, dice, began_s = self._fleet, self._dice, time.monotonic()
        roles = sorted({name.partition("-")[0] for name in fleet.names})
        victims = [*islice(cycle(roles), self._kills), _COMMAND]
        moments_s = [dice.uniform(_START_UP_S, _USUAL_S.get(words[0], 0.8)) for _ in victims]
        quietly = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        with subprocess.Popen([*FAIRVOLT, *map(str, words)], **quietly) as command:
            for at_s, role in sorted(zip(moments_s, victims, strict=True)):
                with suppress(subprocess.TimeoutExpired):
                    command.wait(began_s + at_s - time.monotonic())
                self.hits[words[0], role] += command.poll() is None or command.returncode < 0
                if role == _COMMAND:
                    command.kill()
                else:
                    fleet.kill(dice.choice(sorted(name for name in fleet.names if name.startswith(role))))

    def __str__(self):
        return ", ".join(f"{role} in {step} x{count}" for (step, role), count in sorted((+self.hits).items()))

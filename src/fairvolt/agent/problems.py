"""What is wrong with an inverter, as the log has it."""

import re

from fairvolt.logs import log


def without_numbers(problem: str) -> str:
    """A problem that quotes a reading is the same problem at the next reading."""
    return re.sub(r"-?[0-9.]+", "", problem)


def noted(problem: str, earlier: str) -> str:
    """Logs it if it is news, and returns it."""
    if without_numbers(problem) != without_numbers(earlier):
        log("inverter_problem", level="warning", problem=problem) if problem else log("inverter_well")
    return problem


def cause(error: Exception) -> str:
    return f"cannot save its state: {error}" if isinstance(error, OSError) else str(error)

"""Errors that the command line prints without a traceback."""


class InputError(ValueError):
    """One or more problems with the input, each a sentence that names where it is. It exits with 2."""

    def __init__(self, *problems: str) -> None:
        super().__init__("\n".join(problems))
        self.problems = list(problems)


class CutShort(Exception):
    """The work did not reach its end, through no fault of the input. The command line exits with 3."""


def require_format(where: object, found: object, *readable: int) -> None:
    if found not in readable:
        raise InputError(
            f"{where} has format {found!r}, and this fairvolt reads only {' or '.join(map(str, readable))}"
        )

"""Errors that are the user's to fix. The command line prints them and exits with 2."""


class InputError(ValueError):
    """One or more problems with the input, each a sentence that names where it is."""

    def __init__(self, *problems: str) -> None:
        super().__init__("\n".join(problems))
        self.problems = list(problems)

"""The command line of a script whose arguments are all positional."""

import argparse


def arguments(doc: str, **defaults: object) -> argparse.Namespace:
    """Each keyword is an argument, in order, of its default's type. `...` must be given; a list takes the rest."""
    parser = argparse.ArgumentParser(description=doc, formatter_class=argparse.RawDescriptionHelpFormatter)
    for name, default in defaults.items():
        if default is ...:
            parser.add_argument(name)
        elif isinstance(default, list):
            parser.add_argument(name, nargs="*", default=default)
        else:
            kind = str if default is None else type(default)
            parser.add_argument(name, nargs="?", type=kind, default=default, help=f"default: {default}")
    return parser.parse_args()

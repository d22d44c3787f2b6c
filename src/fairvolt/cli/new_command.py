"""fairvolt new"""

import argparse
import shlex
from pathlib import Path


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, metavar="DIR", help="a new or empty folder")
    parser.add_argument("--like", metavar="SCENARIO", help="copy this scenario instead, such as cloud or noon:1140")


def main(args: argparse.Namespace) -> int:
    from fairvolt.scenario.load import load_scenario
    from fairvolt.scenario.starter import write_starter
    from fairvolt.scenario.write import new_folder, write_scenario

    with new_folder(args.folder) as draft:
        if args.like:
            write_scenario(load_scenario(args.like), draft)
        else:
            write_starter(draft)
    folder = shlex.quote(str(args.folder))
    print(f"wrote {', '.join(sorted(path.name for path in args.folder.glob('[!.]*')))} in {folder}. Edit them, then:")
    print(f"  fairvolt validate {folder}\n  fairvolt simulate {folder} --out result")
    return 0

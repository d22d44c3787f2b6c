"""fairvolt campaign"""

import argparse
import json
import os
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path
from typing import TYPE_CHECKING, Any, TextIO

from fairvolt import files
from fairvolt.cli.channel_option import add_channel_option
from fairvolt.cli.process_options import add_control_option
from fairvolt.errors import InputError
from fairvolt.launch.campaign import FAMILIES
from fairvolt.launch.campaign.traits import Wishes
from fairvolt.progress import Progress
from fairvolt.scenario.limits import MAX_SEED
from fairvolt.simulation.options import SETUPS

if TYPE_CHECKING:
    from fairvolt.launch.campaign.paired import Result
    from fairvolt.launch.campaign.run import Outcome

_MOST_SEEDS = 100_000


def configure(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("seeds", nargs="*", type=int, metavar="SEED", help="just these seeds, in place of --first and --count")
    add("--first", type=int, default=1, metavar="N", help="the first seed (default: 1)")
    add("--count", type=int, default=20, metavar="N", help="how many seeds (default: 20)")
    add("--jobs", type=int, metavar="N", help="scenarios to run at once (default: one for each core)")
    add_control_option(parser)
    add("--family", choices=FAMILIES, default=FAMILIES[0], help=f"the kind of scenario (default: {FAMILIES[0]})")
    add("--regulators", choices=SETUPS, help="on feeders (default: member for odd seeds, except as built)")
    add_channel_option(parser)
    add("--with", dest="forced", action="append", default=[], metavar="TRAIT", help="force this trait; may be repeated")
    add("--without", action="append", default=[], metavar="TRAIT", help="leave this trait out; may be repeated")
    add("--results", type=Path, metavar="FILE", help="write each seed's traits and summary, a line of JSON each")
    add("--against", type=Path, metavar="FILE", help="end with paired counts against these saved results")
    add("--compare", type=Path, nargs=2, metavar="FILE", help="only print paired counts of two saved results")
    # For choosing seeds; off because it simulates nothing. It only changes what is printed, so no gain was measured and
    # it has no journal entry.
    add("--list", action="store_true", help="only print each seed's traits")
    add("--write", type=Path, metavar="DIR", help="only write the first seed's scenario to this new folder")


def main(args: argparse.Namespace) -> int:
    from fairvolt.launch.campaign.draw import draw_case
    from fairvolt.launch.campaign.paired import paired_table, read_results

    if args.compare:
        print(*paired_table(*map(read_results, args.compare)), sep="\n")
        return 0
    args.wishes = Wishes(tuple(args.forced), tuple(args.without))
    if not 1 <= args.count <= _MOST_SEEDS:
        raise InputError(f"--count: must be from 1 to {_MOST_SEEDS:,}, not {args.count}")
    seeds = args.seeds or range(args.first, args.first + args.count)
    if min(seeds) < 0 or max(seeds) > MAX_SEED:
        raise InputError(f"seeds must be from 0 to {MAX_SEED}")
    if args.write:
        _write(seeds[0], args)
        return 0
    if args.list:
        for seed in seeds:
            case = draw_case(seed, args.family, args.regulators, args.wishes)
            print(f"seed {seed}: {len(case.scenario.devices)} devices; {' '.join(case.traits)}")
        return 0
    args.wishes.within(args.family)
    before = read_results(args.against) if args.against else {}
    if args.against and before.keys().isdisjoint(seeds):
        raise InputError(f"--against: {args.against} holds none of these seeds")
    with _results_file(args.results) as results:
        after = _run(seeds, args, results)
    if args.against:
        print("", *paired_table(before, after), sep="\n")
    return int(any("broken" in result.failures for result in after.values()))


def _write(seed: int, args: argparse.Namespace) -> None:
    from fairvolt.launch.campaign.draw import draw_case
    from fairvolt.launch.campaign.feeders import SCRIPT_FILE, with_master
    from fairvolt.scenario.earshot import with_channel
    from fairvolt.scenario.write import new_folder, write_scenario

    with new_folder(args.write) as draft:
        case = draw_case(seed, args.family, args.regulators, args.wishes)
        scenario = with_channel(case.scenario, args.channel)
        if case.script:
            (draft / SCRIPT_FILE).write_text(case.script, encoding="utf-8")
            scenario = with_master(scenario, args.write.resolve() / SCRIPT_FILE)
        write_scenario(scenario, draft)
    print(f"wrote seed {seed} to {args.write}: {' '.join(case.traits)}")


@contextmanager
def _results_file(path: Path | None) -> Iterator[TextIO]:
    """The seeds that were finished are kept, however the campaign ends."""
    failure = None
    with (
        files.replacing_file(path or Path(os.devnull), "campaign result") as draft,
        draft.open("w", encoding="utf-8") as results,
    ):
        try:
            yield results
        except BaseException as error:
            if path is None or not results.seekable() or not results.tell():
                raise
            failure = error
    if failure:
        raise failure


def _run(seeds: Sequence[int], args: argparse.Namespace, results: TextIO) -> dict[int, "Result"]:
    from fairvolt.launch.campaign.paired import Result
    from fairvolt.launch.campaign.run import run_campaign

    tried, failed, broken = Counter[str](), Counter[str](), Counter[str]()
    passed = out_of_reach = 0
    finished = {}
    # The inner one is never shown. It takes the steps that a seed's own import counts.
    with Progress("Campaign", len(seeds)) as progress, Progress("Seed", 1):
        kind = args.family, args.regulators, args.wishes, args.channel
        for outcome in run_campaign(seeds, args.control, args.jobs, *kind):
            line = {"family": args.family, **asdict(outcome)}
            print(json.dumps(line), file=results, flush=True)
            finished[outcome.seed] = Result.of(line)
            tried.update(outcome.traits)
            broken.update(outcome.broken)
            passed += not outcome.broken and not outcome.out_of_reach
            out_of_reach += not outcome.broken and bool(outcome.out_of_reach)
            if outcome.broken:
                failed.update(outcome.traits)
            if outcome.broken or outcome.out_of_reach:
                progress.clear()
                print(_describe(outcome), flush=True)
            progress.advance()
    if failed:
        worst_first = sorted(failed, key=lambda trait: -failed[trait] / tried[trait])
        print("\nfailed, by trait: " + ", ".join(f"{trait} {failed[trait]}/{tried[trait]}" for trait in worst_first))
        print("failed, by promise: " + ", ".join(f"{name} {count}" for name, count in broken.most_common()))
        options = f" --family {args.family}" * (args.family != FAMILIES[0])
        options += f" --regulators {args.regulators}" * bool(args.regulators)
        options += f" --channel {args.channel}" * bool(args.channel)
        options += "".join(
            [f" --with {name}" for name in args.forced] + [f" --without {name}" for name in args.without]
        )
        print(f"to look into a seed: fairvolt campaign SEED{options} --write DIR, then simulate DIR --out RECORD")
    if out_of_reach:
        print(f"{out_of_reach} missed only deadlines that the audit shows to be out of reach for any design")
    print(f"{passed} of {len(seeds)} scenarios kept every promise under {args.control}")
    return finished


def _first_breach(promise: dict[str, Any]) -> str:
    breaches = sorted(promise["breaches"], key=lambda breach: bool(breach["out_of_reach"]))
    return "{rule} at {t_s} s in {zone}: {detail}".format_map(breaches[0]) if breaches else promise["detail"]


def _describe(outcome: "Outcome") -> str:
    if outcome.error:
        what, details = "raised an error", outcome.error.strip().splitlines()[-1:]
    else:
        what = f"broke {', '.join(outcome.broken)}" if outcome.broken else "out of reach"
        promises = outcome.summary["promises"]
        details = [f"{name}: {_first_breach(promise)}" for name, promise in promises.items() if not promise["kept"]]
    head = f"seed {outcome.seed}: {what}; zone of {outcome.largest_zone}; {' '.join(outcome.traits)}"
    return "\n    ".join([head, *details])

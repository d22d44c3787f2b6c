"""fairvolt alerts"""

import argparse
import json
import shlex
from importlib.resources import files as package_files
from pathlib import Path

from fairvolt import files
from fairvolt.operator.commands import add_cluster_option, cluster_folder
from fairvolt.wire.addresses import address_text

_CONFIG = """\
global: {{ scrape_interval: 5s, evaluation_interval: 5s }}
rule_files: [alerts.yml]
scrape_configs:
  - job_name: fairvolt
    static_configs:
      - targets: {targets}
"""


def configure(parser: argparse.ArgumentParser) -> None:
    add_cluster_option(parser)
    parser.add_argument("--out", type=Path, required=True, metavar="DIR", help="for prometheus.yml and alerts.yml")


def main(args: argparse.Namespace) -> int:
    targets = json.dumps(list(map(address_text, cluster_folder(args).addresses().serving.values())))
    with files.Claim(args.out, ("prometheus.yml", "alerts.yml")) as claim, claim.replacing() as draft:
        (draft / "prometheus.yml").write_text(_CONFIG.format(targets=targets), encoding="utf-8")
        (draft / "alerts.yml").write_bytes((package_files("fairvolt.operator") / "alerts.yml").read_bytes())
    print(f"Start it with: prometheus --config.file {shlex.quote(str(args.out / 'prometheus.yml'))}")
    return 0

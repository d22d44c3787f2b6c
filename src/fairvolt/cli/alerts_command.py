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
  - job_name: fairvolt{tls}
    static_configs:
      - targets: {targets}
"""
_TLS = """
    scheme: https
    tls_config: {{ ca_file: {authority}, server_name: {name} }}"""


def configure(parser: argparse.ArgumentParser) -> None:
    add_cluster_option(parser)
    parser.add_argument("--out", type=Path, required=True, metavar="DIR", help="for prometheus.yml and alerts.yml")


def main(args: argparse.Namespace) -> int:
    from fairvolt.keys.store import AUTHORITY
    from fairvolt.keys.tls import ANY_MACHINE

    folder, tls = cluster_folder(args), ""
    targets = json.dumps(list(map(address_text, folder.addresses().serving.values())))
    with files.Claim(args.out, ("prometheus.yml", "alerts.yml", AUTHORITY)) as claim, claim.replacing() as draft:
        if not folder.keys.is_shared:
            (draft / AUTHORITY).write_bytes(folder.keys.authority_path.read_bytes())
            tls = _TLS.format(authority=AUTHORITY, name=ANY_MACHINE)
        (draft / "prometheus.yml").write_text(_CONFIG.format(targets=targets, tls=tls), encoding="utf-8")
        (draft / "alerts.yml").write_bytes((package_files("fairvolt.operator") / "alerts.yml").read_bytes())
    print(f"Start it with: prometheus --config.file {shlex.quote(str(args.out / 'prometheus.yml'))}")
    return 0

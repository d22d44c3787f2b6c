"""fairvolt alerts"""

import argparse
import json
import shlex
from functools import partial
from importlib.resources import files as package_files
from pathlib import Path

from fairvolt import files
from fairvolt.operator.commands import add_cluster_option, cluster_folder
from fairvolt.saving import write_whole
from fairvolt.wire.addresses import address_text

_CONFIG = """\
global: { scrape_interval: 5s, evaluation_interval: 5s }
rule_files: [alerts.yml]
scrape_configs:
"""
# One for each machine, since a job sends the same secret to all its targets.
_JOB = """\
  - job_name: fairvolt-{name}
    scheme: https
    metrics_path: {path}
    tls_config: {{ ca_file: {authority}, server_name: {name} }}
    authorization: {{ credentials: "{proof}" }}
    static_configs:
      - targets: [{target}]
        labels: {{ job: fairvolt }}
"""
# An entry box that restarts forgets the boxes that are dead, and only the folder knows how many there should be.
_MISSING_BOXES = """\
      - alert: FairvoltBoxesMissing
        expr: {boxes} - sum(fairvolt_mesh_boxes) > 0
        for: 5m
        labels: {{ severity: warning }}
        annotations:
          summary: '{{{{ $value }}}} boxes do not answer. `fairvolt status --all` says which.'
"""


def configure(parser: argparse.ArgumentParser) -> None:
    add_cluster_option(parser)
    parser.add_argument("--out", type=Path, required=True, metavar="DIR", help="for prometheus.yml and alerts.yml")
    parser.add_argument("--token", type=Path, metavar="FILE", help="to scrape with (default: read-token)")


def main(args: argparse.Namespace) -> int:
    from fairvolt.host.access import persons_access
    from fairvolt.host.api_messages import MESH_METRICS_PATH
    from fairvolt.host.mesh_access import MeshAccess
    from fairvolt.keys.store import AUTHORITY
    from fairvolt.operator.stand_ins import stand_ins

    folder = cluster_folder(args)
    spare = folder.addresses().spare
    absent = folder.absent()
    machines = [each for at, each in enumerate(folder.machines()) if each.number not in spare and at not in absent]
    token, path = args.token or folder.keys.token_path("reader"), "/metrics"
    access = persons_access(folder, folder.addresses(), token)
    rules = (package_files("fairvolt.operator") / "alerts.yml").read_bytes()
    if isinstance(access, MeshAccess):  # scraping a dozen boxes would fill their channel
        rules += _MISSING_BOXES.format(boxes=len(machines)).encode()
        machines, path = [*access.entry_boxes], MESH_METRICS_PATH
    job = partial(_JOB.format, authority=AUTHORITY, path=path)
    jobs = [
        job(name=each.name, proof=proof, target=json.dumps(address_text(each.address)))
        for each, proof in stand_ins(folder, token, machines).items()
    ]
    with files.Claim(args.out, ("prometheus.yml", "alerts.yml", AUTHORITY)) as claim, claim.replacing() as draft:
        (draft / AUTHORITY).write_bytes(folder.keys.authority_path.read_bytes())
        write_whole(draft / "prometheus.yml", "".join([_CONFIG, *jobs]).encode(), secret=True)
        (draft / "alerts.yml").write_bytes(rules)
    print(f"Start it with: prometheus --config.file {shlex.quote(str(args.out / 'prometheus.yml'))}")
    return 0

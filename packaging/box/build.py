"""Builds what a gateway needs to run an agent, as one archive with its own Python and libraries.

Run it on Debian or Ubuntu, with `debian-archive-keyring`, and with `qemu-user-static` for another processor.
It needs no root, and changes nothing on this machine. docs/box.md says how to install the archive.
"""

import argparse
import platform
import shutil
import subprocess
import sys
import tarfile
import tempfile
import tomllib
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROJECT = HERE.parents[1]
SUITE, PYTHON = "trixie", "python3.13"  # the first with NumPy 2, for which no wheel serves 32-bit ARM
PROCESSORS = {"armhf": "arm", "arm64": "aarch64", "amd64": "x86_64"}
FROM_DEBIAN = ("python3-numpy", "python3-cryptography")
UNUSED = ("tests", "test", "f2py", "include", "pydoc_data", "gconv", "*.pyi", "*.a", "*.h")
KEYRING = "/usr/share/keyrings/debian-archive-keyring.gpg"


def run(*words: object, **options: object) -> str:
    return subprocess.run([*map(str, words)], check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def own_mirror() -> str:
    found = run("apt-get", "indextargets", "--format", "$(REPO_URI)", "Label: Debian").split()
    return found[0] if found else sys.exit("this machine has no mirror of Debian: name one with --mirror")


def unpack_debian(arch: str, mirror: str, work: Path, root: Path) -> None:
    for folder in ("lists/partial", "cache/archives/partial", "none"):
        (work / folder).mkdir(parents=True)
    (work / "status").touch()
    (work / "sources.list").write_text(f"deb [signed-by={KEYRING}] {mirror} {SUITE} main\n")
    options = {
        "Dir::Etc::SourceList": work / "sources.list",
        "Dir::Etc::SourceParts": work / "none",
        "Dir::State::Lists": work / "lists",
        "Dir::State::status": work / "status",
        "Dir::Cache": work / "cache",
        "APT::Architecture": arch,
        "APT::Architectures": arch,
        "Debug::NoLocking": 1,
    }
    apt = "apt-get", *(f"-o{name}={value}" for name, value in options.items())
    run(*apt, "update", "--error-on=any")
    run(*apt, "install", "--yes", "--download-only", "--no-install-recommends", *FROM_DEBIAN)
    for package in sorted((work / "cache/archives").glob("*.deb")):
        run("dpkg-deb", "--extract", package, work / "all")
    shutil.copytree(work / "all/usr/lib", root / "lib", symlinks=True, ignore=shutil.ignore_patterns(*UNUSED))
    (root / "bin").mkdir()
    shutil.copy(work / "all/usr/bin" / PYTHON, root / "bin")
    (root / "licenses").mkdir()
    for notice in (work / "all/usr/share/doc").glob("*/copyright"):
        shutil.copy(notice, root / "licenses" / notice.parent.name)
    for link in [each for each in root.rglob("*") if each.is_symlink() and each.readlink().is_absolute()]:
        link.unlink()  # it would lead into the gateway's own system


def add_fairvolt(root: Path) -> None:
    project = tomllib.loads((PROJECT / "pyproject.toml").read_text())["project"]
    wheels = [each for each in project["dependencies"] if each.startswith("prometheus")]
    wheels += project["optional-dependencies"]["sunspec"]
    packages = root / "lib/python3/dist-packages"
    pure = "--platform=any", "--only-binary=:all:", f"--python-version={PYTHON.removeprefix('python')}"
    run(sys.executable, "-m", "pip", "install", "--quiet", "--no-compile", "--target", packages, *pure, *wheels)
    shutil.copytree(PROJECT / "src/fairvolt", packages / "fairvolt", ignore=shutil.ignore_patterns("__pycache__"))
    for name in ("python", "fairvolt"):
        shutil.copy(HERE / name, root / "bin")
    for name in ("install.sh", "fairvolt-agent.service"):
        shutil.copy(HERE / name, root)


def make_bytecode(root: Path, processor: str) -> None:
    """A gateway would take a minute over it, at each start if it cannot write there."""
    emulator = {} if processor == platform.machine() else {"FAIRVOLT_EMULATOR": f"qemu-{processor}-static"}
    python = "env", *(f"{name}={value}" for name, value in emulator.items()), root / "bin/python"
    run(*python, "-m", "compileall", "-f", "-q", "--invalidation-mode=unchecked-hash", root / "lib")
    run(
        *python,
        "-c",
        "import fairvolt.agent.process, fairvolt.control.rules.corridor; fairvolt.compiled.load_kernels()",
    )


def owned_by_root(entry: tarfile.TarInfo) -> tarfile.TarInfo:
    entry.uid, entry.gid, entry.uname, entry.gname = 0, 0, "root", "root"
    entry.mode = 0o755 if entry.mode & 0o100 else 0o644
    return entry


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("arch", choices=PROCESSORS, help="armhf is 32-bit ARM, from ARMv7")
    parser.add_argument("--out", type=Path, default=Path("dist"), metavar="DIR", help="default: dist")
    parser.add_argument("--mirror", metavar="URL", help="of Debian (default: this machine's)")
    asked = parser.parse_args()
    asked.out.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=asked.out) as folder:
        work, name = Path(folder).resolve(), f"fairvolt-box-{asked.arch}"
        unpack_debian(asked.arch, asked.mirror or own_mirror(), work, root := work / name)
        add_fairvolt(root)
        make_bytecode(root, PROCESSORS[asked.arch])
        with tarfile.open(work / "archive", "w:gz") as archive:
            archive.add(root, name, filter=owned_by_root)
        print((work / "archive").replace(asked.out / f"{name}.tar.gz"))


if __name__ == "__main__":
    try:
        main()
    except (OSError, subprocess.CalledProcessError) as error:
        sys.exit(f"build.py: {error}")

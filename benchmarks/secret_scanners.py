"""Measures a secret scanner: recall of planted secrets, flagged ordinary files, and speed.

    python -m benchmarks.secret_scanners mirelay /usr/share/doc

Each other scanner needs its package. No scanner's online validation is enabled.
"""

import json
import tempfile
import time
from collections import Counter
from pathlib import Path

import click

from tests.tasks.planted_secrets import create_secrets


def create_scanner(name):
    if name == "mirelay":
        from mirelay.tasks.text.secrets import has_secret

        return has_secret
    if name == "key-patterns":
        from mirelay.tasks.text.key_patterns import has_private_key

        return lambda text: has_private_key(text.encode())
    if name == "kingfisher-secret-scanner":
        from kingfisher_sdk import Scanner

        scanner = Scanner()
        return lambda text: any(finding.visible for finding in scanner.scan(text))
    if name == "betterleaks-py":
        import betterleaks

        return betterleaks.scan_string
    if name == "detect-secrets":
        return scan_with_detect_secrets
    raise click.BadParameter(f"unknown scanner {name!r}")


def scan_with_detect_secrets(text):
    from detect_secrets.core.scan import scan_file
    from detect_secrets.settings import default_settings

    with default_settings(), tempfile.NamedTemporaryFile("w", suffix=".txt") as file:
        file.write(text)
        file.flush()
        return any(scan_file(file.name))


@click.command()
@click.argument("name")
@click.argument("directories", nargs=-1, type=click.Path(exists=True, path_type=Path))
@click.option("--first-seed", default=100)
@click.option("--stride", default=1, help="Scan only every n-th file.")
def measure_scanner(name, directories, first_seed, stride):
    scan_text = create_scanner(name)
    found_counts, total_counts, missed_counts = Counter(), Counter(), Counter()
    for seed in range(first_seed, first_seed + 10):
        for category, secrets in create_secrets(seed).items():
            for kind, secret in secrets.items():
                is_found = bool(scan_text(f"Notes for Monday.\n\n{secret}\n\nCall Sam.\n"))
                total_counts[category] += 1
                found_counts[category] += is_found
                missed_counts[f"{category}/{kind}"] += not is_found
    paths_by_text = {
        path.read_text(errors="replace"): str(path)
        for directory in directories
        for path in sorted(directory.rglob("*"))
        if path.suffix in (".txt", ".md", ".rst") and path.is_file()
    }
    texts = list(paths_by_text)[::stride]
    size_mb = sum(len(text.encode()) for text in texts) / 1e6
    start_time = time.process_time()
    flagged_paths = [paths_by_text[text] for text in texts if scan_text(text)]
    result = {
        "scanner": name,
        "mb_per_cpu_s": round(size_mb / (time.process_time() - start_time), 2),
        "size_mb": round(size_mb, 1),
        "flagged": f"{len(flagged_paths)}/{len(texts)}",
        "recall": {key: f"{found_counts[key]}/{count}" for key, count in total_counts.items()},
        "missed": +missed_counts,
        "flagged_paths": flagged_paths,
    }
    click.echo(json.dumps(result))


if __name__ == "__main__":
    measure_scanner()

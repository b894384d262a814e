"""Runs STAGES in DIRECTORY, which has a network.toml. Each stage writes STAGE.json there.

DATA has `collections/*`, and `test` or `test.jsonl`.
"""

import json
import sys
import time
from pathlib import Path

import click
import msgspec

from benchmarks.fine_tuning.network import Network
from benchmarks.offline_chain.jobs import OperatorJob, PooledJob

STAGES = "init", "relay", "baselines", "scores"
MODEL_NAMES = "version-0", "export", "operator", "pooled"
_DIRECTORY = click.Path(exists=True, file_okay=False, resolve_path=True, path_type=Path)


def run_relay(network, paths, turn_count, concurrency, thread_count):
    with network.start_servers():
        start_time = time.monotonic()
        results = network.contribute_collections(paths, turn_count, concurrency, thread_count)
        elapsed_s = time.monotonic() - start_time
        for name, options in (("export", ()), ("version-0", ("--version", 0))):
            if not (network.directory / name).exists():
                network.export_file("model", "export", "--model-directory", name, *options)
                (network.directory / "model.safetensors").unlink()
        summary = {"elapsed_s": elapsed_s, "contributors": list(results.values())}
        return network.wait_for_settlement() | summary


def run_baselines(directory, paths, jobs):
    # Imported here, because a child process inherits its parent's peak memory.
    from benchmarks.fine_tuning.baselines import export_baselines

    export_baselines(directory / "network.toml", paths, jobs)
    return {"collection_count": len(paths), "jobs": msgspec.to_builtins(jobs)}


def score_models(directory, kind, test_path):
    from benchmarks.offline_chain import external_score

    scores = {}
    for name in filter(lambda item: (directory / item).exists(), MODEL_NAMES):
        if not (path := directory / f"{name}-score.json").exists():
            with external_score.torch.no_grad():
                score = getattr(external_score, f"score_{kind}")(str(directory / name), test_path)
            path.write_text(json.dumps(score))
        scores[name] = json.loads(path.read_text())
    return scores


@click.command(help=__doc__)
@click.argument("kind", type=click.Choice(["photos", "chat", "speech"]))
@click.argument("directory", type=_DIRECTORY)
@click.argument("data", type=_DIRECTORY)
@click.argument("stages", type=click.Choice(STAGES), nargs=-1)
@click.option("--program", help="The `mirelay` of an installed wheel. Default: this environment's.")
@click.option("--turn-count", default=30)
@click.option("--concurrency", default=3, help="The contributors that run at a time.")
@click.option("--thread-count", default=2, help="Of each contributor.")
@click.option("--operator-job", default="{}", help="As in benchmarks.offline_chain.")
@click.option("--pooled-job", default="{}", help="Likewise.")
def run_stages(
    kind,
    directory,
    data,
    stages,
    program,
    turn_count,
    concurrency,
    thread_count,
    operator_job,
    pooled_job,
):
    network = Network([program] if program else [sys.executable, "-m", "mirelay"], directory)
    paths = sorted((data / "collections").iterdir())
    jobs = {
        "operator": msgspec.json.decode(operator_job, type=OperatorJob),
        "pooled": msgspec.json.decode(pooled_job, type=PooledJob),
    }
    for stage in stages or STAGES:
        if stage == "init":
            result = network.measure_command("init", "network", "init", "network.toml")
            if result["exit_code"]:
                raise click.ClickException((directory / "init.log").read_text())
        elif stage == "relay":
            result = run_relay(network, paths, turn_count, concurrency, thread_count)
        elif stage == "baselines":
            offered_count = max(turn_count, len(list(directory.glob("contributor-*.log"))))
            result = run_baselines(directory, paths[:offered_count], jobs)
        else:
            result = score_models(directory, kind, next(data.glob("test*")))
        (directory / f"{stage}.json").write_text(json.dumps(result))
        click.echo(json.dumps({stage: result}))


if __name__ == "__main__":
    run_stages()

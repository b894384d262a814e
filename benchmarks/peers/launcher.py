"""Runs one peer with its server, its clients and their trainers, and stores each version.

It is process 1 of its own namespace, so its exit ends every process of the peer.
"""

import asyncio
import os
import pickle
import shutil
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

from mirelay.simulation.performance.hardware import LinkProfile, draw_link
from mirelay.simulation.performance.shaping import AccessLink

PEER_REQUIREMENTS = {"flare": "nvflare==2.9.0", "flower": "flwr==1.42.0"}
_SERVER_PORTS = {"flare": 8002, "flower": 8000}
_CYCLIC_SITE_COUNT = 2  # They alternate, each time with the next collection.
_TIMEOUT_S = 300


def read_log_tail() -> str:
    return Path("output.log").read_text(errors="replace")[-5000:]


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + _TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"No progress within {_TIMEOUT_S} s:\n{read_log_tail()}")
        time.sleep(0.2)


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def start_process(*command: str) -> subprocess.Popen[bytes]:
    with Path("output.log").open("ab") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def run_process(*command: str) -> None:
    if exit_code := start_process(*command).wait():
        raise RuntimeError(f"{command} has exit code {exit_code}:\n{read_log_tail()}")


def start_flare(ports: list[int]) -> None:
    """`ports` has the port through which each client reaches the server."""
    os.environ["NVFLARE_POC_WORKSPACE"] = str(Path("poc").resolve())
    run_process("nvflare", "poc", "prepare", "-n", str(len(ports)))
    kits = Path("poc/example_project/prod_00").resolve()
    # By default, all deployments on a machine share one job store and resume each other's jobs.
    for path in kits.glob("server/local/resources.json*"):
        path.write_text(path.read_text().replace('"/tmp/nvflare/', f'"{Path.cwd()}/'))
    start_process("bash", f"{kits}/server/startup/sub_start.sh", "--once")
    wait_until(lambda: is_listening(8002))
    for index, port in enumerate(ports, 1):
        path = kits / f"site-{index}/startup/fed_client.json"
        path.write_text(path.read_text().replace(":8002", f":{port}"))
        start_process("bash", f"{kits}/site-{index}/startup/sub_start.sh", "--once")
    (administrator_kit,) = kits.glob("admin@*")
    run_process("python", "flare_job.py", str(administrator_kit))


def start_flower(ports: list[int]) -> None:
    os.environ.update(
        FLWR_TELEMETRY_ENABLED="0",
        FLWR_DISABLE_UPDATE_CHECK="1",
        FLWR_SUPEREXEC_TASK_POLL_INTERVAL="0.1",
    )
    Path(".flwr").mkdir()
    Path(".flwr/config.toml").write_text(
        '[superlink.relay]\naddress = "127.0.0.1:8000"\ninsecure = true\n'
    )
    options = ("--insecure", "--host", "127.0.0.1", "--port")
    start_process("flower-superlink", "--disable-runtime-dependency-installation", *options, "8000")
    wait_until(lambda: is_listening(8000))
    for own_port, port in enumerate(ports, 9100):
        start_process(
            "flower-supernode", "--superlink", f"127.0.0.1:{port}", *options, str(own_port)
        )
    Path("app").mkdir()
    for name in ("flower_app.py", "turn.py"):
        shutil.copy(name, "app")
    shutil.copy("flower.toml", "app/pyproject.toml")
    run_process("flwr", "run", "./app", "relay")


async def run_peer(name: str, site_count: int, link: LinkProfile | None, round_count: int) -> None:
    urls = [f"https://127.0.0.1:{_SERVER_PORTS[name]}"] * site_count
    if link is not None:
        urls = [(await AccessLink(link).start_proxies([url]))[0] for url in urls]
    start_peer = {"flare": start_flare, "flower": start_flower}[name]
    await asyncio.to_thread(start_peer, [urlsplit(url).port for url in urls])
    for version in range(round_count + 1):
        await asyncio.to_thread(wait_until, Path(f"version-{version}").exists)
    os._exit(0)  # Closing the loop first would log an error for each proxied connection.


def main() -> None:
    name, bin_directory, directory, round_count, has_links = sys.argv[1:]
    inputs = pickle.loads((inputs_path := Path(directory, "inputs.pickle")).read_bytes())
    addresses = [Path(directory, f"trainer-{index}") for index in range(inputs.client_count)]
    for address in addresses:
        subprocess.Popen([sys.executable, "-m", "benchmarks.peers.training", inputs_path, address])
    shutil.copytree(Path(__file__).with_name("apps"), directory, dirs_exist_ok=True)
    os.chdir(directory)
    Path("initial.pickle").write_bytes(pickle.dumps(inputs.weights.omit_frozen().get_tensors()))
    Path("output.log").touch()
    wait_until(lambda: all(map(Path.exists, addresses)))
    site_count = _CYCLIC_SITE_COUNT if name == "flare" else inputs.client_count
    os.environ.pop("PYTHONPATH", None)
    os.environ.update(
        PATH=f"{bin_directory}{os.pathsep}{os.environ['PATH']}",
        HOME=directory,
        BENCHMARK_DIRECTORY=directory,
        SITE_COUNT=str(site_count),
        SERVER_RATE=str(inputs.server_rate),
    )
    link = draw_link(inputs.scenario, inputs.weights.manifest.parameter_count, 0)
    asyncio.run(run_peer(name, site_count, link if int(has_links) else None, int(round_count)))


if __name__ == "__main__":
    main()

"""Compares the replica's workers with nginx and HAProxy in front of its routes, on four cores.

Usage: python -m benchmarks.serving.proxies. It needs Linux, six cores, nginx, haproxy and wrk.
The proxies get their best case: a backend without TLS, queues or limits, and static downloads.
"""

import asyncio
import contextlib
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click
import psutil
from aiohttp import web

from benchmarks.serving.preparation import ROW_COUNT
from mirelay.operator.initialization import write_network
from mirelay.protocol.config_files import load_config
from mirelay.protocol.network import Role
from mirelay.protocol.node_config import ReplicaConfig
from mirelay.replica import server
from mirelay.simulation.cluster.local import LocalCluster, reserve_replicas
from tests.support.models import create_handmade_model, create_specification

DURATION_S = 4
NGINX_CONFIG = """daemon off; worker_processes 3; pid {directory}/pid; user {user};
events {{ worker_connections 4096; }}
http {{
  access_log off; {temporary_paths}
  upstream replica {{ server unix:{directory}/socket; keepalive 512; keepalive_requests 1000000; }}
  server {{
    listen 127.0.0.1:{port} ssl reuseport; ssl_protocols TLSv1.3; keepalive_requests 1000000;
    ssl_certificate {directory}/tls.pem; ssl_certificate_key {directory}/tls.pem;
    location = /v1/versions/0/weights {{ alias {weights_path}; }}
    location / {{
      proxy_pass http://replica; proxy_http_version 1.1; proxy_set_header Connection "";
    }}
  }}
}}
"""
HAPROXY_CONFIG = """global
  nbthread 3
  maxconn 1000
listen replica
  mode http
  timeout connect 5s
  timeout client 30s
  timeout server 30s
  http-reuse always
  bind 127.0.0.1:{port} ssl crt {directory}/tls.pem
  server replica unix@{directory}/socket
"""


def run_plain_replica(config_path, socket_path):
    @contextlib.asynccontextmanager
    async def serve_plain_http(app, *arguments):
        runner = web.AppRunner(app, access_log=None)
        await runner.setup()
        await web.UnixSite(runner, socket_path, backlog=4096).start()
        yield

    server.serve_public_port = serve_plain_http
    asyncio.run(server.run_replica(load_config(Path(config_path), ReplicaConfig)))


def start_variant(cluster, directory, variant):
    """Return the process that runs consensus."""
    config_path = cluster.layout.get_config_path(Role.REPLICA, 0)
    if variant.endswith("workers"):
        config_path.write_text(f"worker_count = {variant[0]}\n{config_path.read_text()}")
        return cluster.start_node(Role.REPLICA, 0)
    config = load_config(config_path, ReplicaConfig)
    pem = config.certificate_file.read_text() + config.tls_key_file.read_text()
    (directory / "tls.pem").write_text(pem)
    kinds = ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    text = (NGINX_CONFIG if variant == "nginx" else HAPROXY_CONFIG).format(
        directory=directory,
        port=config.port,
        user=psutil.Process().username(),
        temporary_paths=" ".join(f"{kind}_temp_path {directory}/{kind};" for kind in kinds),
        weights_path=next(config.data_directory.glob("store/blobs/*")),
    )
    (path := directory / "proxy.conf").write_text(text)
    options = ["-e", "stderr", "-c"] if variant == "nginx" else ["-f"]
    cluster.start_process(variant, [variant, *options, str(path)])
    command = [sys.executable, "-m", __spec__.name, str(config_path), str(directory / "socket")]
    return cluster.start_command(Role.REPLICA, 0, command)


def measure_path(process, url, cores, label):
    command = ["taskset", "-c", ",".join(map(str, cores)), "wrk", "-c100", f"-d{DURATION_S}", url]
    process.cpu_percent()
    output = subprocess.check_output(command, text=True)
    rate = re.search(rf"{label}:\s+(\S+)", output)[1]
    errors = "".join(re.findall("Non-2xx.*", output))
    return f"{label} {rate}, main process {process.cpu_percent():.0f}% {errors}"


def main():
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:4])
    for variant in ("0 workers", "3 workers", "nginx", "haproxy") * 3:
        with tempfile.TemporaryDirectory() as name, reserve_replicas(1) as replicas:
            specification = create_specification(directory := Path(name), replicas)
            model = create_handmade_model(ROW_COUNT)
            with LocalCluster(write_network(specification, model, directory / "net")) as cluster:
                process = psutil.Process(start_variant(cluster, directory, variant).pid)
                time.sleep(3)
                url = replicas[0].url
                reads = measure_path(process, f"{url}/v1/head", cores[4:], "Requests/sec")
                weights_url = f"{url}/v1/versions/0/weights"
                for _ in range(2):  # The pacer finds its rate in the first.
                    downloads = measure_path(process, weights_url, cores[4:], "Transfer/sec")
                click.echo(f"{variant}: {reads}; {downloads}")


if __name__ == "__main__":
    match sys.argv[1:]:
        case []:
            main()
        case [config_path, socket_path]:
            run_plain_replica(config_path, socket_path)
        case _:
            print(__doc__)

"""Runs the operator's and the contributors' commands. It imports nothing of Mirelay."""

import json
import os
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

POLL_INTERVAL_S = 2
SETTLEMENT_TIMEOUT_S = 1800


class Network:
    def __init__(self, program, directory):
        self.program, self.directory = program, directory

    def run_command(self, *arguments):
        command = [*self.program, *map(str, arguments)]
        return subprocess.check_output(command, cwd=self.directory, text=True).strip()

    @contextmanager
    def start_process(self, log_name, *arguments):
        with (self.directory / f"{log_name}.log").open("w") as log:
            process = subprocess.Popen(
                [*self.program, *map(str, arguments)],
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
        with process:
            try:
                yield process
            finally:
                process.terminate()

    def measure_command(self, log_name, *arguments):
        """The peak is that of the resident set, which includes mapped files."""
        start_time = time.monotonic()
        with self.start_process(log_name, *arguments) as process:
            _, status, usage = os.wait4(process.pid, 0)
            process.returncode = os.waitstatus_to_exitcode(status)
        return {
            "exit_code": process.returncode,
            "elapsed_s": round(time.monotonic() - start_time, 1),
            "cpu_s": round(usage.ru_utime + usage.ru_stime, 1),
            "peak_gb": round(usage.ru_maxrss * 1024 / 1e9, 2),
        }

    @contextmanager
    def start_servers(self):
        """Start three replicas and one validator, and fund the reward pool."""
        with ExitStack() as stack:
            for name in ("replica-0", "replica-1", "replica-2", "validator-0"):
                arguments = name.partition("-")[0], f"network/{name}/config.toml"
                stack.enter_context(self.start_process(name, *arguments))
            self.run_command("network", "fund", 1_000_000, "--reference", "benchmark")
            yield

    def get_status(self):
        """The command exits with 1 while a replica lags."""
        command = [*self.program, "network", "status", "--json"]
        process = subprocess.run(command, cwd=self.directory, stdout=subprocess.PIPE, check=False)
        return json.loads(process.stdout)["network"]

    def contribute_collections(self, paths, turn_count, concurrency, thread_count):
        """Each collection has its own account and process. A failed turn adds a collection."""
        invite, results = self.run_command("network", "invite"), {}

        def contribute_collection(path):
            state = "--directory", f"contributor-{path.stem}"
            voucher = self.run_command("network", "voucher", 1000)
            self.run_command("join", invite, "--voucher", voucher, *state)
            arguments = "contribute", path, "--once", "--threads", thread_count, *state
            results[path] = self.measure_command(state[1], *arguments)
            if "Traceback" in (log := (self.directory / f"{state[1]}.log").read_text()):
                raise RuntimeError(log)
            for item in (self.directory / state[1]).rglob("*"):
                if item.is_file() and item.stat().st_size > 1_000_000:  # Downloaded weights.
                    item.unlink()

        with ThreadPoolExecutor(concurrency) as executor:
            while batch := paths[len(results) :][
                : max(turn_count - self.get_status()["version"], 0)
            ]:
                list(executor.map(contribute_collection, batch))
        return results

    def wait_for_settlement(self):
        """Return the turns' outcomes and rewards, from the exported ledger."""
        deadline = time.monotonic() + SETTLEMENT_TIMEOUT_S
        while self.get_status()["books"]["locked"]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"deposits are still locked after {SETTLEMENT_TIMEOUT_S} s")
            time.sleep(POLL_INTERVAL_S)
        self.export_file("ledger", "export")
        self.run_command("ledger", "verify", "ledger.jsonl")
        entries = map(json.loads, (self.directory / "ledger.jsonl").read_text().splitlines())
        events = [event for entry in entries for event in entry.get("events", ())]
        turns = [event for event in events if event["type"] == "turn_closed"]
        return {
            "outcomes": Counter("{outcome}: {reason_code}".format(**turn) for turn in turns),
            "rewards": [turn["reward"] for turn in turns if turn["outcome"] == "paid"],
        }

    def export_file(self, *arguments):
        invite = self.run_command("network", "invite")
        self.run_command(*arguments, "--invite", invite, "--directory", "reader")

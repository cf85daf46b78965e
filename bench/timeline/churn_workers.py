"""Runs BusyJob on workers that each live a third of its healthy time, and prints the slowdown.

Workers end in turn, by SIGTERM (term) or SIGKILL (kill). Each replacement starts at that moment,
with a new ID and an empty disk. Give it one processor for each worker, as with taskset.
"""

import argparse
import collections
import json
import random
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

SIGNALS = {"term": signal.SIGTERM, "kill": signal.SIGKILL}
LINE_BYTES = 1024
KEY_COUNT = 50_000


def write_input(path: Path, line_count: int) -> dict[str, int]:
    """Returns the total of each key. The first key has 2% of the lines."""
    totals: dict[str, int] = collections.Counter()
    with path.open("w") as output:
        for _ in range(line_count):
            key, amount = f"k{int(KEY_COUNT * random.random() ** 2.7)}", random.randrange(1000)
            totals[key] += amount
            output.write(f"{key},{amount},{random.randbytes(LINE_BYTES // 2).hex()}"[: LINE_BYTES - 1] + "\n")
    return totals


class Cluster:
    def __init__(self, options: argparse.Namespace, scratch: Path) -> None:
        self.options, self.scratch, self.directory = options, scratch, scratch / "cluster"
        self.totals = write_input(scratch / "input", options.maps * options.lines_per_map)
        self.workers: list[subprocess.Popen[bytes]] = []
        self.nodes = self.call("cluster", "start", "--dir", str(self.directory), "--workers", "0")

    def call(self, *arguments: str) -> Any:
        command = [self.options.millrace, *arguments, "--json"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)

    def start_worker(self) -> None:
        port = json.loads((self.directory / "cluster.json").read_text())["coordinators"][0]["controlPort"]
        index = len(self.workers)
        command = [
            *(self.options.millrace, "worker", "--coordinators", f"127.0.0.1:{port}", "--id", f"worker-{index}"),
            *("--key-directory", str(self.directory / "keys"), "--data-directory", str(self.scratch / f"disk-{index}")),
            *("--bind-host", f"127.0.{index // 200}.{index % 200 + 1}", "--slots", "1", "--task-memory", "512m"),
            *("--set", f"worker.reclaimable={str(self.options.reclaimable).lower()}"),
        ]
        with (self.scratch / "workers.log").open("a") as log:
            self.workers.append(subprocess.Popen(command, stdout=log, stderr=log))

    def run_job(self, name: str, rounds: int, fault: str = "", lifetime_seconds: float = 1e6) -> Any:
        options, output = self.options, self.scratch / name
        self.call(
            *("run", str(Path(__file__).with_name("BusyJob.java")), "--cluster", str(self.directory), "--detach"),
            *("--job-id", name, "--input", str(self.scratch / "input"), "--output", str(output)),
            *("--reducers", str(options.reducers), "--split-size", str(options.lines_per_map * LINE_BYTES)),
            *("--input-format", "text", "--param", f"rounds={rounds}"),
        )
        next_seconds = time.monotonic()
        command = [options.millrace, "wait", name, "--cluster", str(self.directory), "--json"]
        with (self.scratch / "status.json").open("w") as status, subprocess.Popen(command, stdout=status, stderr=subprocess.DEVNULL) as client:
            while client.returncode is None:
                next_seconds += lifetime_seconds / options.workers
                try:
                    client.wait(next_seconds - time.monotonic())
                except subprocess.TimeoutExpired:
                    self.workers[-options.workers].send_signal(SIGNALS[fault])
                    self.start_worker()
                for index, worker in enumerate(self.workers):
                    if worker.poll() is not None:
                        shutil.rmtree(self.scratch / f"disk-{index}", ignore_errors=True)
        rows = [line.split("\t") for path in output.glob("part-*") for line in path.open()]
        assert {key: int(total) for key, total in rows} == self.totals and len(rows) == len(self.totals)
        if options.timelines:
            headers = {"Authorization": f"Bearer {Path(self.nodes['tokenFile']).read_text().strip()}"}
            url = f"{self.nodes['coordinators'][0]['url']}/api/v1/jobs/{name}/attempts"
            with urllib.request.urlopen(urllib.request.Request(url, headers=headers)) as reply:
                (options.timelines / f"{name}.json").write_bytes(reply.read())
        return json.loads((self.scratch / "status.json").read_text())

    def close(self) -> None:
        for worker in self.workers:
            worker.kill()
            worker.wait()
        self.call("cluster", "stop", "--dir", str(self.directory), "--delete")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("faults", nargs="+", choices=[*SIGNALS])
    parser.add_argument("--millrace", required=True)
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--maps", type=int, default=120)
    parser.add_argument("--lines-per-map", type=int, default=3000)
    parser.add_argument("--reducers", type=int, default=120)
    parser.add_argument("--rounds", type=int, default=70, help="how often each stage hashes a line")
    parser.add_argument("--reclaimable", action="store_true", help="set worker.reclaimable")
    parser.add_argument("--scratch", help="the parent of the temporary directory")
    parser.add_argument("--timelines", type=Path, help="a directory for each job's attempts")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.scratch) as scratch:
        cluster = Cluster(options, Path(scratch))
        try:
            for _ in range(options.workers):
                cluster.start_worker()
            cluster.run_job("warm-up", 1)
            healthy_seconds = cluster.run_job("healthy", options.rounds)["elapsedMillis"] / 1000
            print(f"healthy: {healthy_seconds:.1f} s", flush=True)
            for index, fault in enumerate(options.faults):
                status = cluster.run_job(f"{fault}-{index}", options.rounds, fault, healthy_seconds / 3)
                seconds = status["elapsedMillis"] / 1000
                counts = {name: status["attempts"][name] for name in ("reruns", "lost", "preempted", "backups")}
                print(f"{fault}: {seconds:.1f} s, {seconds / healthy_seconds:.2f}x, {counts}", flush=True)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()

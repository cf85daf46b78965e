"""Runs PacedJob on a local cluster, loses workers near its last maps, and counts what runs again.

Each fault gets a new cluster and a warm-up job. Totals are checked against the generator's own.
"""

import argparse
import collections
import json
import os
import random
import signal
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path
from typing import Any

SIGNALS = {"kill": signal.SIGKILL, "silent": signal.SIGSTOP}
LINE_BYTES = 1024


def write_input(path: Path, line_count: int) -> dict[str, int]:
    """Returns the total of each key. One key has 30% of the lines."""
    generator = random.Random()
    totals: dict[str, int] = collections.Counter()
    with path.open("w") as output:
        for _ in range(line_count):
            key = f"k{0 if generator.random() < 0.3 else generator.randrange(50_000)}"
            amount = generator.randrange(1000)
            totals[key] += amount
            output.write(f"{key},{amount},{generator.randbytes(LINE_BYTES).hex()}"[: LINE_BYTES - 1] + "\n")
    return totals


class Cluster:
    def __init__(self, options: argparse.Namespace, command: str, scratch: Path) -> None:
        self.options, self.command, self.scratch = options, command, scratch
        self.directory = scratch / "cluster"
        settings = ["--workers", str(options.workers), "--slots", str(options.slots), "--task-memory", "256m"]
        self.nodes = self.call("cluster", "start", "--dir", str(self.directory), *settings, *options.cluster_option)

    def call(self, *arguments: str) -> Any:
        return json.loads(subprocess.run([self.command, *arguments, "--json"], stdout=subprocess.PIPE, check=True).stdout)

    def count_finished_maps(self, name: str) -> int:
        token = Path(self.nodes["tokenFile"]).read_text().strip()
        url = f"{self.nodes['coordinators'][0]['url']}/api/v1/jobs/{name}"
        with urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})) as reply:
            return json.load(reply)["maps"]["finished"]

    def run_job(self, name: str, fault: str) -> Any:
        """Returns the job's status. The fault strikes once --progress of its maps have finished."""
        options = self.options
        self.call(
            *("run", str(Path(__file__).with_name("PacedJob.java")), "--cluster", str(self.directory), "--detach"),
            *("--job-id", name, "--input", str(self.scratch / "input"), "--output", str(self.scratch / name)),
            *("--reducers", str(options.reducers), "--split-size", str(options.lines_per_map * LINE_BYTES)),
            *("--input-format", "text", "--param", f"full={options.full}"),
        )
        lost_count = round(options.workers * options.share) if fault in SIGNALS else 0
        process_ids = [worker["pid"] for worker in random.sample(self.nodes["workers"], lost_count)]
        while process_ids and self.count_finished_maps(name) < options.progress * options.maps:
            time.sleep(0.02)
        for process_id in process_ids:
            os.kill(process_id, SIGNALS[fault])
        try:
            return self.call("wait", name, "--cluster", str(self.directory))
        finally:
            for process_id in process_ids if fault == "silent" else []:
                os.kill(process_id, signal.SIGKILL)


def measure_fault(options: argparse.Namespace, command: str, fault: str) -> None:
    with tempfile.TemporaryDirectory(dir=options.scratch) as name:
        scratch = Path(name)
        expected_totals = write_input(scratch / "input", options.maps * options.lines_per_map)
        cluster = Cluster(options, command, scratch)
        try:
            healthy = cluster.run_job("healthy", "none")
            status = cluster.run_job("faulty", fault)
        finally:
            for log in cluster.directory.glob("**/*.log") if options.verbose else []:
                print(*(line for line in log.open() if "Shuffle of job faulty" in line), sep="", end="")
            cluster.call("cluster", "stop", "--dir", str(cluster.directory), "--delete")
        rows = [line.split("\t") for path in (scratch / "faulty").glob("part-*") for line in path.open()]
        assert {key: int(total) for key, total in rows} == expected_totals and len(rows) == len(expected_totals)
        counts = {name: status["attempts"][name] for name in ("reruns", "lost", "preempted", "backups")}
        seconds = [job["elapsedMillis"] / 1000 for job in (healthy, status)]
        print(f"{command} {fault}: warm-up {seconds[0]:.1f} s, then {seconds[1]:.1f} s, {counts}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("faults", nargs="+", choices=["none", *SIGNALS])
    parser.add_argument("--millrace", action="append", required=True, help="repeat it to alternate builds")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--slots", type=int, default=2)
    parser.add_argument("--maps", type=int, default=400)
    parser.add_argument("--lines-per-map", type=int, default=300)
    parser.add_argument("--reducers", type=int, default=200)
    parser.add_argument("--share", type=float, default=0.5, help="of the workers that are lost")
    parser.add_argument("--progress", type=float, default=0.96, help="the share of finished maps at the loss")
    parser.add_argument("--full", action="store_true", help="shuffle all of the input")
    parser.add_argument("--cluster-option", action="append", default=[])
    parser.add_argument("--scratch", help="the parent of the temporary directory")
    parser.add_argument("--verbose", action="store_true", help="print the workers' statistics")
    options = parser.parse_args()
    for fault in options.faults:
        for command in options.millrace:
            measure_fault(options, command, fault)


if __name__ == "__main__":
    main()

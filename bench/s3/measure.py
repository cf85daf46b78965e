#!/usr/bin/env python3
"""Measures a job whose input is on S3, behind the fault proxy, against the same job on local files.

The S3 server listens on loopback, accepts SeaweedServer's test key, and has a copy of DIRECTORY at URI. Each condition gets a
new cluster of one worker, on the cores of this process. The proxy runs on --proxy-cores. CPU time is that of all nodes.
"""
import argparse
import hashlib
import os
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]

# The proxy's scheme, added latency in milliseconds, late percent and throttled percent.
CONDITIONS = {"local": None, "http": "http 0 0 0", "tls": "https 0 0 0", "http-faults": "http 30 1 1", "tls-faults": "https 30 1 1"}


def read_cpu_seconds(cluster: Path, role: str) -> float:
    """Returns the CPU time of the nodes of `role` and their children."""
    node_ids = {path.read_text().strip() for path in cluster.glob(f"nodes/{role}-*/pid")}
    tick_count = 0
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            fields = path.read_text().rpartition(") ")[2].split()
        except OSError:
            continue
        if path.parent.name in node_ids or fields[1] in node_ids:
            tick_count += sum(map(int, fields[11:15]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def start_proxy(arguments: argparse.Namespace, faults: str, directory: Path, environment: dict[str, str]) -> subprocess.Popen[bytes]:
    java = Path(os.environ["JAVA_HOME"], "bin/java")
    proxy = subprocess.Popen(
        ["taskset", "-c", arguments.proxy_cores, java, "-Xmx1g", "-cp", arguments.proxy_classes]
        + ["dev.millrace.testsupport.s3.FaultProxyMain", str(arguments.port), directory, *faults.split()]
    )
    variables = directory / "environment"
    while not (variables.exists() and variables.read_text()):
        if proxy.poll() is not None:
            raise RuntimeError("the proxy has exited")
        time.sleep(0.1)
    environment.update(line.removeprefix("export ").split("=", 1) for line in variables.read_text().splitlines())
    return proxy


def measure_condition(arguments: argparse.Namespace, millrace: str, name: str, directory: Path) -> None:
    environment = {key: value for key, value in os.environ.items() if not key.startswith("AWS_")}
    faults = CONDITIONS[name]
    proxy = start_proxy(arguments, faults, directory, environment) if faults else None
    cluster, request_log = directory / "cluster", directory / "requests"
    request_log.touch()

    def run_millrace(*options: str | Path) -> str:
        result = subprocess.run([millrace, *options], env=environment, capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise RuntimeError(result.stderr)
        return result.stdout

    try:
        state = ["--set", f"coordinator.state-uri={arguments.uri}-state/{directory.name}"] if faults and arguments.log_on_s3 else []
        run_millrace("cluster", "start", "--dir", cluster, "--workers", "1", *state)
        time.sleep(arguments.idle_seconds)
        for index in range(arguments.jobs):
            output = directory / f"output-{index}"
            request_count = len(request_log.read_text().splitlines())
            before = [read_cpu_seconds(cluster, role) for role in ("worker", "coordinator")]
            start = time.monotonic()
            source = arguments.uri if faults else arguments.directory
            report = run_millrace("run", arguments.job, "--cluster", cluster, "--input", source, "--output", output)
            seconds = time.monotonic() - start
            after = [read_cpu_seconds(cluster, role) for role in ("worker", "coordinator")]
            requests = request_log.read_text().splitlines()[request_count:]
            counts = Counter("LIST" if "list-type" in line else line.split()[1] for line in requests)
            digest = hashlib.sha256(b"".join(part.read_bytes() for part in sorted(output.glob("part-*")))).hexdigest()
            print(
                f"{name:12} job {index}: {seconds:5.2f} s (job {report.splitlines()[0].split()[-1]}), worker {after[0] - before[0]:5.2f} CPU s,",
                f"coordinator {after[1] - before[1]:4.2f}, output {digest[:8]}, {dict(sorted(counts.items()))}",
                flush=True,
            )
            if arguments.verbose:
                print(report, *requests, sep="\n")
    finally:
        run_millrace("cluster", "stop", "--dir", cluster)
        if proxy:
            proxy.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("job", "directory", "uri"):
        parser.add_argument(name)
    parser.add_argument("conditions", nargs="+", choices=CONDITIONS)
    parser.add_argument("--port", type=int, required=True, help="of the S3 server")
    parser.add_argument("--millrace", action="append", help="a launcher; several are measured in turn")
    parser.add_argument("--proxy-cores", default=f"0-{(os.cpu_count() or 1) - 1}")
    parser.add_argument("--proxy-classes", default=str(ROOT / "test-support/target/classes"))
    parser.add_argument("--jobs", type=int, default=3, help="on each cluster; the first is cold")
    parser.add_argument("--idle-seconds", type=float, default=0, help="between the cluster's start and its first job")
    parser.add_argument("--log-on-s3", action="store_true")
    parser.add_argument("--verbose", action="store_true", help="print each job's report and requests")
    arguments = parser.parse_args()
    for name in arguments.conditions:
        for millrace in arguments.millrace or [str(ROOT / "bin/millrace")]:
            with tempfile.TemporaryDirectory() as directory:
                measure_condition(arguments, millrace, name, Path(directory))


if __name__ == "__main__":
    main()

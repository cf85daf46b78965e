"""Shows where a job's time went, from the records of run_series.py and follow_series.py."""

import argparse
import gzip
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

Attempt = dict[str, Any]
SAMPLE_STATES = ("computing", "sending", "disk", "idle", "steal")


def get_quantile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(share * len(values)))]


def load_samples(path: Path) -> list[list[int]]:
    """Returns one host's samples, each with its absolute time."""
    with gzip.open(path, "rt") as lines:
        samples = [[int(value) for value in line.split()] for line in lines]
    for previous, sample in zip(samples, samples[1:]):
        sample[0] += previous[0]
    return samples[1:]


def format_load(hosts: list[list[list[int]]], start_millis: float, end_millis: float) -> str:
    """Returns the shares of the cores' time, and a host's mean rates, between two times."""
    rows = [sample for samples in hosts for sample in samples if start_millis < sample[0] <= end_millis]
    if not rows:
        return "no samples"
    _, *ticks, read_kib, written_kib, sent_kib = (sum(column) for column in zip(*rows))
    shares = ", ".join(f"{state} {count / sum(ticks):.0%}" for state, count in zip(SAMPLE_STATES, ticks))
    scale = 1000 / 1024 / len(hosts) / (end_millis - start_millis)
    return f"{shares}; MiB/s read {read_kib * scale:.0f}, written {written_kib * scale:.0f}, sent {sent_kib * scale:.1f}"


def print_phase(attempts: list[Attempt], submit_millis: int, hosts: list[list[list[int]]], phase_start_millis: float) -> float:
    """Prints one phase, and returns when 90% of its machines had finished."""
    winners = [attempt for attempt in attempts if attempt["state"] in ("SUCCEEDED", "OUTPUT_LOST")]
    by_worker = defaultdict(list)
    for attempt in winners:
        attempt["seconds"] = (attempt["endEpochMillis"] - attempt["startEpochMillis"]) / 1000
        by_worker[attempt["workerId"]].append(attempt)
    last_attempts = [max(own, key=lambda attempt: attempt["endEpochMillis"]) for own in by_worker.values()]
    half, most, last = (get_quantile([attempt["endEpochMillis"] for attempt in last_attempts], share) for share in (0.5, 0.9, 1))
    durations = [attempt["seconds"] for attempt in winners]
    print(f"{attempts[0]['kind']}: half, 90%, last at", *(f"{(millis - submit_millis) / 1000:.1f}" for millis in (half, most, last)), end="; ")
    print(f"an attempt takes {statistics.median(durations):.2f}, the slowest 1% {get_quantile(durations, 0.99):.2f}")
    print("  up to 90%:", format_load(hosts, phase_start_millis, most))
    print("  attempts:", dict(Counter(f"{attempt['reason']} {attempt['state']}" for attempt in attempts)))
    for attempt in sorted(last_attempts, key=lambda attempt: -attempt["endEpochMillis"])[:4]:
        worker_median = statistics.median(own["seconds"] for own in by_worker[attempt["workerId"]])
        print(
            f"  last: task {attempt['taskIndex']} {attempt['reason']} on {attempt['workerId']},",
            f"{(attempt['startEpochMillis'] - submit_millis) / 1000:.1f} to {(attempt['endEpochMillis'] - submit_millis) / 1000:.1f};",
            f"that worker's median is {worker_median / statistics.median(durations):.1f}x",
        )
    return most


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="one job's .json.gz")
    parser.add_argument("samples", type=Path, nargs="*", help="each worker host's .samples.gz")
    parser.add_argument("--disk-mib-per-second", type=float, default=150)
    options = parser.parse_args()
    with gzip.open(options.record, "rt") as file:
        record = json.load(file)
    status, hosts = record["status"], [load_samples(path) for path in options.samples]
    submit_millis, seconds = status["submitEpochMillis"], status["elapsedMillis"] / 1000
    print(f"{status['state']} in {seconds:.1f} s; milestones in ms {status['milestoneMillis']}")
    if hosts:
        limit_seconds = status["totals"]["plannedInputBytes"] / len(hosts) / options.disk_mib_per_second / 2**20
        print(f"The disk limit is {limit_seconds:.1f} s: {seconds / limit_seconds:.2f}x")
    print("Slot time in ms:", status["phaseMillis"], "; skew:", status["skewedPartition"])
    fault_paths = [Path(str(path).replace(".samples.gz", ".faults")) for path in options.samples]
    faults = [json.loads(line) for path in fault_paths if path.exists() for line in path.read_text().splitlines()]
    offsets = [(fault["epochMillis"] - submit_millis) / 1000 for fault in faults]
    if offsets := [offset for offset in offsets if 0 <= offset <= seconds]:
        print(f"{len(offsets)} of {len(hosts)} workers were hit at {statistics.median(offsets):.1f} s")
    phase_start_millis = submit_millis
    for kind in sorted({attempt["kind"] for attempt in record["attempts"]}):
        attempts = [attempt for attempt in record["attempts"] if attempt["kind"] == kind]
        phase_start_millis = print_phase(attempts, submit_millis, hosts, phase_start_millis)


if __name__ == "__main__":
    main()

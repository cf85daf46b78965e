"""Reads the CPU time and memory of process trees from /proc."""

import os
from collections.abc import Sequence
from pathlib import Path


def list_descendants(process_ids: Sequence[int]) -> list[int]:
    """Returns process_ids and all processes below them."""
    children: dict[int, list[int]] = {}
    for path in Path("/proc").glob("[0-9]*"):
        if fields := read_stat_fields(int(path.name)):
            children.setdefault(int(fields[1]), []).append(int(path.name))
    result = list(process_ids)
    for process_id in result:
        result += children.get(process_id, [])
    return result


def read_stat_fields(process_id: int) -> list[str]:
    """Returns the fields of /proc/PID/stat after the command, or none if the process has ended."""
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return []


def read_cpu_seconds(process_ids: Sequence[int]) -> float:
    """Returns the CPU time of these processes and their descendants, including ended ones."""
    ticks = sum(int(field) for pid in list_descendants(process_ids) for field in read_stat_fields(pid)[11:15])
    return ticks / os.sysconf("SC_CLK_TCK")


def read_peak_memory_bytes(process_ids: Sequence[int]) -> int:
    """Returns the sum of the peak resident sizes of these processes and their live descendants."""
    total_kib = 0
    for process_id in list_descendants(process_ids):
        try:
            lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
        except (FileNotFoundError, ProcessLookupError):
            continue
        total_kib += sum(int(line.split()[1]) for line in lines if line.startswith("VmHWM"))
    return total_kib * 1024

"""Identifies the machine's data files that a task reads, so that no job mixes two versions."""

import binascii
import builtins
import io
import os
import stat
import time

_MAX_FILE_COUNT = 16
_MAX_FILE_BYTES = 64 << 20
_BLOCK_BYTES = 1 << 20
_CLOCK_TICK_SECONDS = 0.01  # A file's times come from a coarser clock.
# The operating system's files, configuration and credentials may change without changing a result.
_IGNORED_PREFIXES = ("/dev/", "/etc/", "/proc/", "/run/", "/sys/", "/usr/", "/var/run/")
_IGNORED_PARTS = ("/.", "/site-packages/", "/dist-packages/", "/millrace-archive")


class OpenRecorder:
    """Replaces open. Unlike a function, an instance is not bound as an attribute of a class."""

    def __init__(self):
        self.__wrapped__ = io.open
        self.__name__ = self.__qualname__ = "open"
        self.__module__ = "io"
        task_directory = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
        # A shipped file is a link, which a job may resolve.
        link_directories = {
            os.path.dirname(os.path.realpath(name)) for name in os.listdir() if os.path.isfile(name)
        }
        self._ignored_prefixes = (
            *_IGNORED_PREFIXES,
            *(directory + "/" for directory in (task_directory, *link_directories)),
        )
        self._start_time = time.time()
        self._versions_by_path = {}
        self._written_directories = set()  # A file there may be the job's own cache.

    def install_hook(self):
        builtins.open = io.open = self

    def list_versions(self):
        return [
            version
            for path, version in self._versions_by_path.items()
            if os.path.dirname(path) not in self._written_directories
        ]

    def __reduce__(self):
        return "open"

    def __call__(self, file, mode="r", *arguments, **options):
        stream = self.__wrapped__(file, mode, *arguments, **options)
        name = os.fspath(file) if isinstance(file, os.PathLike) else file
        if type(name) is str and name.startswith("/"):
            try:
                self._record_file(name, stream)
            except OSError:
                pass  # The job meets the same error if it reads the file.
        return stream

    def _record_file(self, path, stream):
        if path.startswith(self._ignored_prefixes) or any(part in path for part in _IGNORED_PARTS):
            return
        status = os.fstat(stream.fileno())
        if stream.writable():
            self._written_directories.add(os.path.dirname(path))
        elif status.st_ctime >= self._start_time - _CLOCK_TICK_SECONDS:
            self._versions_by_path.pop(path, None)  # A child process may have written it.
        elif (
            path not in self._versions_by_path
            and len(self._versions_by_path) < _MAX_FILE_COUNT
            and stat.S_ISREG(status.st_mode)
            and status.st_size <= _MAX_FILE_BYTES
        ):
            checksum = 0
            for offset in range(0, status.st_size, _BLOCK_BYTES):
                checksum = binascii.crc32(os.pread(stream.fileno(), _BLOCK_BYTES, offset), checksum)
            # Another host may have its own file at that path.
            self._versions_by_path[path] = f"data {os.uname().nodename}:{path} {checksum:08x}"

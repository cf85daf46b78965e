"""Forks tasks from an interpreter that has imported the runtime, but nothing of the job.

The engine runs fork_task.sh as it would run the task's own interpreter. That script writes its
process ID to this server's stdin, and reads "started" and the exit status from its stdout. The
forked task takes over the script's process group, pipes, directory and arguments, so it is
supervised and killed like any command. The server ends with its stdin.
"""

import gc
import importlib
import os
import sys


def serve_tasks(script_identity: str) -> None:
    """Returns only in a forked task, with that task's sys.argv."""
    runtime_directory = os.path.dirname(sys.argv[0])
    working_directory = _get_working_directory(sys.argv[0], os.getcwd())
    if not _is_reusable(script_identity, runtime_directory, working_directory):
        sys.exit(1)
    engine_output = os.dup(1)
    reader, writer = os.pipe()  # Only the script reads replies, whatever a launcher does with stdout.
    os.dup2(writer, 1)
    os.write(engine_output, b"/proc/%d/fd" % os.getpid())
    for descriptor in engine_output, reader, writer:
        os.close(descriptor)
    os.chdir("/")
    gc.freeze()  # A collection would copy every shared page.
    while request := os.read(0, 32):
        if not (task_pid := os.fork()):
            _replace_script(int(request), working_directory)
            return
        status = os.waitpid(task_pid, 0)[1]
        os.write(1, b"%d\n" % (128 + os.WTERMSIG(status) if os.WIFSIGNALED(status) else os.WEXITSTATUS(status)))
    os._exit(0)


def _get_working_directory(runner_path: str, resolved_directory: str) -> str:
    """Spells it as the engine does in the environment."""
    return os.path.join(os.path.dirname(os.path.dirname(runner_path)), os.path.basename(resolved_directory))


def _is_reusable(script_identity: str, runtime_directory: str, working_directory: str) -> bool:
    """A launcher may supervise the interpreter or enter a container, and the interpreter may use the first task's files."""
    paths = [os.path.abspath(path) + "/" for path in (sys.executable, *sys.path[1:])]
    return (
        script_identity == f"{os.getpid()} {os.readlink('/proc/self/ns/mnt')}"
        and os.path.samefile(working_directory, ".")
        and os.path.samefile(sys.path[0], runtime_directory)
        and not any(path.startswith((working_directory + "/", os.getcwd() + "/")) for path in paths)
    )


def _replace_script(script_pid: int, server_directory: str) -> None:
    os.setpgid(0, os.getpgid(script_pid))
    os.chdir(f"/proc/{script_pid}/cwd")
    with open(f"/proc/{script_pid}/cmdline", "rb") as file:
        # They follow bash, the script, this server's descriptors and the interpreter.
        sys.argv[:] = map(os.fsdecode, file.read().split(b"\0")[4:-1])
    pipes = [os.open(f"/proc/{script_pid}/fd/{7 + index}", os.O_WRONLY if index else os.O_RDONLY) for index in range(3)]
    os.write(1, b"started\n")
    for index, pipe in enumerate(pipes):
        os.dup2(pipe, index)
        os.close(pipe)
    working_directory = _get_working_directory(sys.argv[0], os.getcwd())
    for name, value in os.environ.items():
        if server_directory in value:
            os.environ[name] = value.replace(server_directory, working_directory)
    sys.path[0] = os.path.dirname(sys.argv[0])
    importlib.invalidate_caches()
    if "tempfile" in sys.modules:
        sys.modules["tempfile"].tempdir = None
    if "numpy.random" in sys.modules:  # Python's own generator is seeded after a fork.
        sys.modules["numpy.random"].seed()

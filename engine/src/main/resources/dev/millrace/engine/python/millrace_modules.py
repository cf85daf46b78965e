"""Identifies the installed modules that a task imports, so that no job mixes two versions."""

import binascii
import os
import sys

_MAX_VERSION_COUNT = 100  # They are part of each task's record in the coordinator's log.
_PACKAGE_DIRECTORIES = {"site-packages", "dist-packages"}


class InstalledModules:
    """Omits the standard library, the operating system's packages and the files that the job ships."""

    def __init__(self):
        self.checked_names = set(sys.modules)
        self.versions = []

    def record_versions(self):
        """Adds the path and the checksum of each module that was imported since the previous call."""
        for name in sorted(sys.modules.keys() - self.checked_names):
            self.checked_names.add(name)
            path = _get_attribute(name, "__file__")
            # A package's version stands for its submodules.
            is_versioned = "." in name and _get_attribute(name.partition(".")[0], "__version__")
            if len(self.versions) < _MAX_VERSION_COUNT and not is_versioned and _is_installed(path):
                try:
                    with open(path, "rb") as file:
                        content = file.read()
                except OSError:  # As for a module in a zip file.
                    continue
                # Packages may be patched one host at a time.
                host = os.uname().nodename + ":" if _is_package_file(path) else ""
                # The coordinator can compare only the first checksum with the file.
                version = _get_attribute(name, "__version__").encode()
                checksums = f"{binascii.crc32(content):08x}{binascii.crc32(version):08x}"
                self.versions.append(f"{host}{path} {checksums}")


def _get_attribute(module_name, attribute_name):
    """Returns "" unless it is a string. Runs no hook of a lazy module."""
    try:
        value = object.__getattribute__(sys.modules.get(module_name), "__dict__").get(attribute_name)
    except AttributeError:
        return ""
    return value if type(value) is str else ""


def _is_package_file(path):
    return not _PACKAGE_DIRECTORIES.isdisjoint(path.split("/"))


def _is_installed(path):
    task_directory = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
    return (
        path.startswith("/")
        and not path.startswith(("/usr/lib/", "/usr/lib64/", task_directory + "/"))
        and "/millrace-archive" not in path
        and (_is_package_file(path) or not path.startswith(os.path.dirname(os.__file__) + "/"))
    )

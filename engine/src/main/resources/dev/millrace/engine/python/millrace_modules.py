"""Identifies the installed modules that a task imports, so that no job mixes two versions."""

import binascii
import os
import sys

_MAX_MODULE_COUNT = 100  # Their versions are part of each task's record in the coordinator's log.
_PACKAGE_DIRECTORIES = {"site-packages", "dist-packages"}
_TASK_DIRECTORY = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
_REAL_TASK_DIRECTORY = os.path.realpath(_TASK_DIRECTORY)


class InstalledModules:
    """Omits the standard library, the operating system's packages and the files that the job ships."""

    def __init__(self):
        self.checked_names = set(sys.modules)
        self.distribution_packages = set()
        self.import_roots = set()
        self.module_count = 0
        self.versioned_submodule_count = 0
        self.versions = []

    def record_versions(self):
        """Adds the path and the checksum of each module that was imported since the previous call."""
        for name in sorted(sys.modules.keys() - self.checked_names):
            self.checked_names.add(name)
            path = _get_attribute(name, "__file__")
            if name.partition(".")[0] in self.distribution_packages or not _is_installed(path):
                continue
            if not self._reserve_entry(name):
                continue
            version = _get_attribute(name, "__version__")
            # Packages may be patched one host at a time.
            self._record_file(path, "", is_host_specific=_is_package_file(path))
            if version:  # Under another name, because a module may set it in only some tasks.
                alias = os.path.join(os.path.dirname(path), ".", os.path.basename(path))
                self._record_file(alias, version, is_host_specific=_is_package_file(path))
            if not _is_package_file(path):
                self._record_path_files(name, path)
            # The installer's list of a package's files stands for its submodules.
            record_path = version and "." not in name and _find_record_file(name, path, version)
            if record_path:
                self.distribution_packages.add(name)
                self._record_file(record_path, "", is_host_specific=True)

    def _reserve_entry(self, module_name):
        """The submodules of versioned packages have their own limit, so that a library hides no other module."""
        if "." in module_name and _get_attribute(module_name.partition(".")[0], "__version__"):
            self.versioned_submodule_count += 1
            return self.versioned_submodule_count <= _MAX_MODULE_COUNT
        self.module_count += 1
        return self.module_count <= _MAX_MODULE_COUNT

    def _record_path_files(self, module_name, path):
        """Adds the files of an editable install that lead to the module, and may later lead elsewhere."""
        depth = module_name.count(".") + (2 if path.endswith("/__init__.py") else 1)
        root = path.rsplit("/", depth)[0]
        if root in self.import_roots:
            return
        self.import_roots.add(root)
        for directory in sys.path:
            if type(directory) is str and _is_package_file(directory) and _is_installed(directory + "/"):
                for name in _list_names(directory):
                    is_path_file = name.endswith(".pth") or name.startswith("__editable__")
                    if is_path_file and os.fsencode(root) in (_read_file(f"{directory}/{name}") or b""):
                        self._record_file(f"{directory}/{name}", "", is_host_specific=True)

    def _record_file(self, path, version, is_host_specific):
        content = _read_file(path)
        if content is not None:
            host = os.uname().nodename + ":" if is_host_specific else ""
            # The coordinator can compare only the first checksum with the file.
            checksums = f"{binascii.crc32(content):08x}{binascii.crc32(version.encode()):08x}"
            self.versions.append(f"{host}{path} {checksums}")


def _find_record_file(package_name, init_path, version):
    """Returns the path of the RECORD of the distribution with version that holds the package, or None."""
    relative_path = package_name + "/__init__.py"
    if not init_path.endswith("/" + relative_path):
        return None
    directory = init_path[: -len(relative_path)]
    for name in _list_names(directory):
        if name.endswith(f"-{version}.dist-info"):
            path = f"{directory}{name}/RECORD"
            if f"\n{relative_path},".encode() in b"\n" + (_read_file(path) or b""):
                return path
    return None


def _list_names(directory):
    try:
        return sorted(os.listdir(directory))
    except OSError:
        return []


def _read_file(path):
    """Returns None if it cannot be read, as for a module in a zip file."""
    try:
        with open(path, "rb") as file:
            return file.read()
    except OSError:
        return None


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
    return (
        path.startswith("/")
        and not path.startswith(("/usr/lib/", "/usr/lib64/", _TASK_DIRECTORY + "/"))
        and not path.startswith(_REAL_TASK_DIRECTORY + "/")
        and "/millrace-archive" not in path
        and (_is_package_file(path) or not path.startswith(os.path.dirname(os.__file__) + "/"))
    )

"""Imports a job's file, and checks it against what the client found without running it."""

import importlib.util
import os
import sys
from importlib.machinery import PathFinder


class _JobNameFinder:
    """Lets a job called json.py import the installed json."""

    def __init__(self, job_name, job_directory):
        self.job_name = job_name
        self.job_directory = job_directory

    def find_spec(self, name, path=None, target=None):
        if name != self.job_name:
            return None
        return PathFinder.find_spec(name, [item for item in sys.path if item != self.job_directory])


def load_module(job_file):
    """Imports job_file as "job". Shipped modules precede installed ones, as beside a script."""
    job_name, directory = os.path.splitext(job_file)[0], os.getcwd()
    shipped_names = {name.partition(".")[0] for name in os.listdir()} - {job_name}
    for name in sorted(shipped_names & {"job", *sys.modules}):
        if getattr(PathFinder.find_spec(name, [directory]), "origin", None):
            raise ImportError(f"the shipped module {name} has the name of a loaded one; rename it")
    sys.path.insert(0, directory)
    sys.meta_path.insert(0, _JobNameFinder(job_name, directory))
    specification = importlib.util.spec_from_file_location("job", job_file)
    module = sys.modules["job"] = importlib.util.module_from_spec(specification)
    specification.loader.exec_module(module)
    return module


def _is_aggregate(item):
    """Tells a declaration from a variable of the job that has the same name, as inspect_job.py does."""
    return (
        type(item) is tuple
        and len(item) == 2
        and any(item[0] is function for function in (sum, min, max))
        and (isinstance(item[1], type) or hasattr(item[1], "__args__") or str(item[1]).lower().startswith("decimal("))
    )


def check_declarations(module, has_combine, input_columns, pair_columns, output_columns):
    """Raises ValueError if running the file gave other declarations than reading it."""
    if not has_combine and callable(vars(module).get("combine")):
        raise ValueError("define or import combine by name, at the top level of the file")
    aggregates = vars(module).get("AGGREGATES")
    if pair_columns or (type(aggregates) is dict and any(map(_is_aggregate, aggregates.values()))):
        from millrace_rows import format_pair_columns  # Deferred: it imports decimal.

        if not pair_columns or format_pair_columns(module.KEY_COLUMNS, aggregates) != pair_columns:
            raise ValueError("assign KEY_COLUMNS and AGGREGATES once, as literals, and neither import nor modify them")
    for name, declarations in ("INPUT_COLUMNS", input_columns), ("OUTPUT_COLUMNS", output_columns):
        columns = vars(module).get(name) or ()
        if columns or declarations:
            from millrace_rows import matches_declarations  # Deferred: it imports decimal.

            absent_names = vars(module).get("MAY_BE_ABSENT", ()) if name == "INPUT_COLUMNS" else ()
            if not matches_declarations(columns, absent_names, declarations):
                raise ValueError(
                    f"{name} differs from the literal in the file, which the client reads without "
                    "running it; assign it once, and neither import nor modify it"
                    + (" or MAY_BE_ABSENT" if absent_names else "")
                )

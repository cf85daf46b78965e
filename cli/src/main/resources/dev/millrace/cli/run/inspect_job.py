"""Prints the functions and the columns of the file sys.argv[1], without running it."""

import ast
import re
import symtable
import sys

PARAMETERS = {"map": ["line"], "map_batch": ["table"], "combine": ["key", "values"], "reduce": ["key", "values"]}
FIELD_KINDS = {
    "str": "TEXT",
    "bytes": "BYTES",
    "int": "LONG",
    "float": "DOUBLE",
    "bool": "BOOLEAN",
    "Decimal": "DECIMAL",
    "datetime": "INSTANT",
    "date": "DATE",
    "object": "ANY",
}
TYPE_NAMES = ", ".join(name for name in FIELD_KINDS if name != "object")
COLUMN_FORMS = {
    "INPUT_COLUMNS": "a literal list of names or a literal dict from names to the types "
    f"{TYPE_NAMES}, object or their Optional",
    "OUTPUT_COLUMNS": f"a literal dict from names to the types {TYPE_NAMES}, "
    '"decimal(PRECISION, SCALE)" with up to 38 digits, or their Optional',
}
COLUMN_FORMS["KEY_COLUMNS"] = COLUMN_FORMS["OUTPUT_COLUMNS"]
COLUMN_FORMS["AGGREGATES"] = (
    'a literal dict such as {"cost": (sum, Decimal)}, with sum of int or Decimal, whose sums are exact, '
    f"or with min or max of {TYPE_NAMES}; a type may be Optional"
)
BATCH_COLUMN_FORM = (
    "a literal dict from names to types. map_batch needs the digits of a Decimal, as in "
    '"decimal(18, 6)", and a type other than object'
)
OPERATORS = {"sum", "min", "max"}


def get_name(node):
    return getattr(node, "id", None) or getattr(node, "attr", None)


def describe_kind(node, has_digits):
    if has_digits and isinstance(node, ast.Constant):
        digits = re.fullmatch(r"decimal\((\d+), *(\d+)\)", str(node.value).lower()).groups()
        precision, scale = map(int, digits)
        if not max(1, scale) <= precision <= 38:
            raise ValueError
        return f"DECIMAL,{precision},{scale}"
    return FIELD_KINDS[get_name(node)]


def describe_type(node, has_digits):
    """Returns the kind of a type, Optional[type] or type | None, and whether it is optional."""
    if isinstance(node, ast.Subscript) and get_name(node.value) == "Optional":
        # Before Python 3.9, an Index node wraps the argument.
        argument = node.slice if sys.version_info >= (3, 9) else node.slice.value
        return f"{describe_kind(argument, has_digits)} optional"
    if isinstance(node, ast.BinOp) and ast.literal_eval(node.right) is None:
        return f"{describe_kind(node.left, has_digits)} optional"
    return f"{describe_kind(node, has_digits)} required"


def list_assigned_values(statements, variable_name):
    return [
        statement.value
        for statement in statements
        if isinstance(statement, (ast.Assign, ast.AnnAssign, ast.AugAssign))
        for target in getattr(statement, "targets", None) or [statement.target]
        if get_name(target) == variable_name
    ]


def find_absent_names(path, statements, optional_names):
    """Returns the names in MAY_BE_ABSENT."""
    values = list_assigned_values(statements, "MAY_BE_ABSENT")
    try:
        names = {name for value in values for name in ast.literal_eval(value)}
    except (TypeError, ValueError):
        names = None
    if names is None or len(values) > 1 or not names <= optional_names:
        sys.exit(f"{path}: assign MAY_BE_ABSENT once, as a literal list of Optional INPUT_COLUMNS")
    return names


def describe_aggregate(node):
    function, type_node = node.elts
    operator, column_type = get_name(function), describe_type(type_node, True)
    if operator not in OPERATORS or (operator == "sum" and not column_type.startswith(("LONG", "DECIMAL"))):
        raise ValueError
    return f"{operator} {column_type}"


def is_aggregate(node):
    """Tells a declaration from a variable of the job that has the same name, as millrace_loader.py does."""
    try:
        function, type_node = node.elts
        return get_name(function) in OPERATORS and bool(describe_type(type_node, True))
    except (AttributeError, KeyError, ValueError):
        return False


def list_columns(path, statements, variable_name, is_batch=False):
    """Returns a line with the type and the name of each column."""
    is_output = variable_name != "INPUT_COLUMNS"
    try:
        (value,) = list_assigned_values(statements, variable_name)
        if variable_name == "AGGREGATES":
            names, types = value.keys, list(map(describe_aggregate, value.values))
        elif isinstance(value, ast.Dict):
            names, types = value.keys, [describe_type(node, is_output or is_batch) for node in value.values]
        else:
            names, types = value.elts, ["ANY required"] * len(value.elts)
        names = [ast.literal_eval(name) for name in names]
        if not names or not all(name.isprintable() for name in names):
            raise ValueError
        if (is_output or is_batch) and any("ANY" in column_type for column_type in types):
            raise ValueError
        if is_batch and any("DECIMAL " in column_type for column_type in types):
            raise ValueError
    except (AttributeError, KeyError, ValueError):
        sys.exit(f"{path}: assign {variable_name} once, as {BATCH_COLUMN_FORM if is_batch else COLUMN_FORMS[variable_name]}")
    optional_names = {name for name, kind in zip(names, types) if kind.endswith(" optional")}
    absent_names = set() if is_output else find_absent_names(path, statements, optional_names)
    for name, column_type in zip(names, types):
        if name in absent_names:
            column_type = column_type.replace(" optional", " may_be_absent")
        if (is_output or is_batch) and (not name or (is_output and "." in name) or names.count(name) > 1):
            sys.exit(f"{path}: the name {name!r} in {variable_name} is empty, repeated or has a dot")
        yield f"{column_type} {name}"


def list_pair_columns(path, statements, defined):
    """Returns the lines of PairColumn.java."""
    values = list_assigned_values(statements, "AGGREGATES")
    nodes = [node for value in values if isinstance(value, ast.Dict) for node in value.values]
    if not any(map(is_aggregate, nodes)) and not (values and "map" not in defined):
        return []
    lines = [f"key {line}" for line in list_columns(path, statements, "KEY_COLUMNS")]
    lines += list_columns(path, statements, "AGGREGATES")
    if len({line.split(" ", 3)[3] for line in lines}) < len(lines):
        sys.exit(f"{path}: KEY_COLUMNS and AGGREGATES must not share a name")
    if "combine" in defined:
        sys.exit(f"{path}: a job with AGGREGATES must not define combine, because the engine folds its values")
    if "OUTPUT_COLUMNS" in defined and "reduce" not in defined:
        sys.exit(f"{path}: without reduce, KEY_COLUMNS and AGGREGATES are the output's columns; remove OUTPUT_COLUMNS")
    return lines


def check_signature(path, function):
    names = [argument.arg for argument in function.args.args]
    required_names = names[: len(names) - len(function.args.defaults)]
    expected = PARAMETERS[function.name]
    if names[-1:] == ["context"]:
        is_valid = len(names) == len(expected) + 1
    else:
        is_valid = len(required_names) <= len(expected) <= len(names)
    if not is_valid and not function.args.vararg and not function.decorator_list:
        signature = f"{function.name}({', '.join(expected)}"
        sys.exit(f"{path}:{function.lineno}: write {signature}) or {signature}, context)")


def may_import_combine(tree):
    """Only a star import from the standard library is known to bring no combine."""
    return any(
        isinstance(node, ast.ImportFrom)
        and node.names[0].name == "*"
        and str(node.module).partition(".")[0] not in getattr(sys, "stdlib_module_names", ())
        for node in ast.walk(tree)
    )


def main(path):
    with open(path, "rb") as file:
        source = file.read()
    try:
        tree = ast.parse(source, path)
        symbols = symtable.symtable(source, path, "exec").get_symbols()
    except SyntaxError as error:
        sys.exit(f"{path}:{error.lineno or 1}: {error.msg}\n  {(error.text or '').strip()}")
    statements = tree.body
    if any(s.get_name() == "map" and (s.is_assigned() or s.is_imported()) for s in symbols):
        del PARAMETERS["map_batch"]  # It is then a function of the job's own.
    for statement in statements:
        if isinstance(statement, ast.FunctionDef) and statement.name in PARAMETERS:
            check_signature(path, statement)
        elif isinstance(statement, ast.ImportFrom) and statement.module == "functools":
            if any((alias.asname or alias.name) == "reduce" for alias in statement.names):
                symbols = [s for s in symbols if s.get_name() != "reduce" or s.is_assigned()]
    defined = {s.get_name() for s in symbols if s.is_assigned() or s.is_imported()}
    if defined.isdisjoint({"map", "map_batch"}):
        sys.exit(f"{path} must define map(line), which yields (key, value) tuples")
    is_batch = "map" not in defined
    lines = [f"PAIR_COLUMNS {line}" for line in list_pair_columns(path, statements, defined)]
    if may_import_combine(tree) and not lines:
        defined.add("combine")
    if is_batch and "reduce" in defined and "KEY_COLUMNS" not in defined:
        sys.exit(f"{path}: list the columns of map_batch's result that form the key of reduce in KEY_COLUMNS")
    if is_batch or "INPUT_COLUMNS" in defined:
        lines += (f"INPUT_COLUMNS {line}" for line in list_columns(path, statements, "INPUT_COLUMNS", is_batch))
    if "OUTPUT_COLUMNS" in defined:
        lines += (f"OUTPUT_COLUMNS {line}" for line in list_columns(path, statements, "OUTPUT_COLUMNS"))
    sys.stdout.buffer.write("\n".join(lines + sorted(defined & PARAMETERS.keys())).encode())


main(sys.argv[1])

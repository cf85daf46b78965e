"""Prints the functions and the columns of the file sys.argv[1], without running it."""

import ast
import re
import symtable
import sys

PARAMETERS = {"map": ["line"], "combine": ["key", "values"], "reduce": ["key", "values"]}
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


def get_name(node):
    return getattr(node, "id", None) or getattr(node, "attr", None)


def describe_kind(node, is_output):
    if is_output and isinstance(node, ast.Constant):
        digits = re.fullmatch(r"decimal\((\d+), *(\d+)\)", str(node.value).lower()).groups()
        precision, scale = map(int, digits)
        if not max(1, scale) <= precision <= 38:
            raise ValueError
        return f"DECIMAL,{precision},{scale}"
    return FIELD_KINDS[get_name(node)]


def describe_type(node, is_output):
    """Returns the kind of a type, Optional[type] or type | None, and whether it is optional."""
    if isinstance(node, ast.Subscript) and get_name(node.value) == "Optional":
        # Before Python 3.9, an Index node wraps the argument.
        argument = node.slice if sys.version_info >= (3, 9) else node.slice.value
        return f"{describe_kind(argument, is_output)} optional"
    if isinstance(node, ast.BinOp) and ast.literal_eval(node.right) is None:
        return f"{describe_kind(node.left, is_output)} optional"
    return f"{describe_kind(node, is_output)} required"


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


def print_columns(path, statements, variable_name):
    is_output = variable_name == "OUTPUT_COLUMNS"
    try:
        (value,) = list_assigned_values(statements, variable_name)
        if isinstance(value, ast.Dict):
            names, types = value.keys, [describe_type(node, is_output) for node in value.values]
        else:
            names, types = value.elts, ["ANY required"] * len(value.elts)
        names = [ast.literal_eval(name) for name in names]
        if not names or not all(name.isprintable() for name in names):
            raise ValueError
        if is_output and any(column_type.startswith("ANY") for column_type in types):
            raise ValueError
    except (AttributeError, KeyError, ValueError):
        sys.exit(f"{path}: assign {variable_name} once, as {COLUMN_FORMS[variable_name]}")
    optional_names = {name for name, kind in zip(names, types) if kind.endswith(" optional")}
    absent_names = set() if is_output else find_absent_names(path, statements, optional_names)
    for name, column_type in zip(names, types):
        if name in absent_names:
            column_type = column_type.replace(" optional", " may_be_absent")
        if is_output and (not name or "." in name or names.count(name) > 1):
            sys.exit(f"{path}: the name {name!r} in {variable_name} is empty, repeated or has a dot")
        sys.stdout.buffer.write(f"{variable_name} {column_type} {name}\n".encode())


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
    for statement in statements:
        if isinstance(statement, ast.FunctionDef) and statement.name in PARAMETERS:
            check_signature(path, statement)
        elif isinstance(statement, ast.ImportFrom) and statement.module == "functools":
            if any((alias.asname or alias.name) == "reduce" for alias in statement.names):
                symbols = [s for s in symbols if s.get_name() != "reduce" or s.is_assigned()]
    defined = {s.get_name() for s in symbols if s.is_assigned() or s.is_imported()}
    if may_import_combine(tree):
        defined.add("combine")
    if "map" not in defined:
        sys.exit(f"{path} must define map(line), which yields (key, value) tuples")
    for variable_name in sorted(defined & COLUMN_FORMS.keys()):
        print_columns(path, statements, variable_name)
    print(*sorted(defined & PARAMETERS.keys()), sep="\n")


main(sys.argv[1])

"""Prints the functions and INPUT_COLUMNS of the file sys.argv[1], without running it."""

import ast
import symtable
import sys

PARAMETERS = {"map": ["line"], "combine": ["key", "values"], "reduce": ["key", "values"]}
COLUMNS_NAME = "INPUT_COLUMNS"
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


def get_name(node):
    return getattr(node, "id", None) or getattr(node, "attr", None)


def describe_type(node):
    """Returns the kind of a type, Optional[type] or type | None, and whether it is optional."""
    if isinstance(node, ast.Subscript) and get_name(node.value) == "Optional":
        # Before Python 3.9, an Index node wraps the argument.
        name = get_name(node.slice) or get_name(node.slice.value)
        return f"{FIELD_KINDS[name]} optional"
    if isinstance(node, ast.BinOp) and ast.literal_eval(node.right) is None:
        return f"{FIELD_KINDS[get_name(node.left)]} optional"
    return f"{FIELD_KINDS[get_name(node)]} required"


def print_columns(path, statements):
    values = [
        statement.value
        for statement in statements
        if isinstance(statement, (ast.Assign, ast.AnnAssign))
        for target in getattr(statement, "targets", None) or [statement.target]
        if get_name(target) == COLUMNS_NAME
    ]
    try:
        (value,) = values
        if isinstance(value, ast.Dict):
            names, types = value.keys, [describe_type(node) for node in value.values]
        else:
            names, types = value.elts, ["ANY required"] * len(value.elts)
        names = [ast.literal_eval(name) for name in names]
        if not names or not all(name.isprintable() for name in names):
            raise ValueError
    except (AttributeError, KeyError, ValueError):
        sys.exit(
            f"{path}: assign {COLUMNS_NAME} once, as a literal list of names or a literal dict "
            f"from names to the types {', '.join(FIELD_KINDS)} or their Optional"
        )
    for name, column_type in zip(names, types):
        sys.stdout.buffer.write(f"column {column_type} {name}\n".encode())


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


def main(path):
    with open(path, "rb") as file:
        source = file.read()
    try:
        statements = ast.parse(source, path).body
        symbols = symtable.symtable(source, path, "exec").get_symbols()
    except SyntaxError as error:
        sys.exit(f"{path}:{error.lineno or 1}: {error.msg}\n  {(error.text or '').strip()}")
    for statement in statements:
        if isinstance(statement, ast.FunctionDef) and statement.name in PARAMETERS:
            check_signature(path, statement)
        elif isinstance(statement, ast.ImportFrom) and statement.module == "functools":
            symbols = [s for s in symbols if s.get_name() != "reduce" or s.is_assigned()]
    defined = {s.get_name() for s in symbols if s.is_assigned() or s.is_imported()}
    if "map" not in defined:
        sys.exit(f"{path} must define map(line), which yields (key, value) tuples")
    if COLUMNS_NAME in defined:
        print_columns(path, statements)
    print(*sorted(defined & PARAMETERS.keys()), sep="\n")


main(sys.argv[1])

"""Prints which of map, combine and reduce the file sys.argv[1] defines, without running it."""

import ast
import symtable
import sys

PARAMETERS = {"map": ["line"], "combine": ["key", "values"], "reduce": ["key", "values"]}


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
    print(*sorted(defined & PARAMETERS.keys()), sep="\n")


main(sys.argv[1])

# A namedtuple key reached reduce as a tuple

Found by a model testing job programs. `key.price` failed in `reduce`, after all maps had run. The cause, fix, test and cost are those of
[bug-python-key-type-lost.md](bug-python-key-type-lost.md).

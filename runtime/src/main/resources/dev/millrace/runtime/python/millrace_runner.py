"""Runs one task of a Python job.

Usage: millrace_runner.py JOB_FILE PHASE MAX_BAD_RECORDS BAD_RECORD_EXCEPTIONS HAS_COMBINE
    INPUT_COLUMNS BATCH_COLUMNS PAIR_COLUMNS OUTPUT_COLUMNS ROW_COLUMNS [FRAME_FILE]
   or: millrace_runner.py --serve BATCH_COLUMNS SCRIPT_IDENTITY

Both directions carry frames: a type byte, a part count, each part's length and the parts, with
32-bit little-endian integers. FrameType.java lists the types. With FRAME_FILE, the input comes from
that file, the output is discarded and an exception opens the debugger.
"""

from millrace_hash import pin_none_hash

pin_none_hash()  # It must precede the other imports.

import _thread
import collections
import csv
import io
import itertools
import operator
import os
import pickle
import struct
import sys
import time
import types

from millrace_codec import UnsupportedKeyError, convert_key, decode_key, encode_key, format_row
from millrace_constants import CONSTANTS
from millrace_context import Context, Parameters, Values
from millrace_csv import FileLayout
from millrace_errors import (
    format_advice,
    is_declared,
    is_rejected_by_parser,
    is_resource_error,
    rejects_blank_row,
)
from millrace_fork import serve_tasks
from millrace_frames import PendingFrames, ScratchFileError
from millrace_loader import check_declarations, load_module
from millrace_modules import InstalledModules
from millrace_pickle import PICKLING_ERRORS, REFERENCES, pickle_key, pickle_value
from millrace_references import ConstantChangedError
from millrace_values import DECODERS, PICKLE_TAGS, encode_value

FRAME_HEADER = struct.Struct("<cI")
RECORD_BOUNDS = struct.Struct("<II")
FRAME_BYTES = 64 << 10
OBJECT_BYTES = 96  # The memory of a buffered pair or row, apart from its content.
KEY_SUFFIX_END = b"K"  # A pickle ends with a period.
BLANK_ROW = False  # In place of the text of a row that is a record unless map raises.
PROGRESS_INTERVAL_SECONDS = 0.1


class TaskFailure(Exception):
    """Ends the task. The message summarizes the exception's cause."""


class UnwritableRowError(Exception):
    """The output cannot hold a row that map yielded. Unlike a bad record, it is never skipped."""


class Task:
    def __init__(self, source, sink, installed_modules):
        self.source = source
        self.sink = sink
        self.frames = self.read_frames()
        strings = [part.decode() for part in next(self.frames)]
        self.parameters = Parameters(zip(strings[::2], strings[1::2]))
        self.context = Context(self.parameters, self.report_progress)
        self.owner = os.getpid(), _thread.get_ident()
        self.next_progress_time = 0
        self.counters = collections.Counter()
        self.output_type = b"R"
        self.output = []
        self.remaining_bad_records = 0
        self.declared_names = set()
        self.failure_details = ""
        self.failure_advice = ""
        self.uri = b""
        self.row_shape = None
        self.pending_shapes = {}  # Those of the current record or key, with their frames.
        self.encode_row = None
        self.pair_columns = None
        self.installed_modules = installed_modules
        self.pending_frame_file = os.path.join(get_runtime_directory(), "pending-frames")

    def read_frames(self):
        read = self.source.read
        while header := read(FRAME_HEADER.size):
            _, count = FRAME_HEADER.unpack(header)
            lengths = struct.unpack(f"<{count}I", read(4 * count))
            yield list(map(read, lengths))

    def write_frame(self, frame_type, parts, sink=None):
        sink = sink or self.sink
        sink.write(struct.pack(f"<cI{len(parts)}I", frame_type, len(parts), *map(len, parts)))
        for part in parts if frame_type == b"A" else (b"".join(parts),):  # Columns are few and long.
            sink.write(part)

    def report_progress(self):
        """Resets the no-progress timeout, which cannot see what stays in a buffer."""
        now = time.monotonic()
        # A job's own thread or child process must not write into another frame.
        if now >= self.next_progress_time and self.owner == (os.getpid(), _thread.get_ident()):
            self.next_progress_time = now + PROGRESS_INTERVAL_SECONDS
            self.write_frame(b"G", [])
            self.sink.flush()

    def load_values(self, segments):
        get_time, decoders = time.monotonic, DECODERS
        for _, values in segments:
            for data in values:
                if get_time() >= self.next_progress_time:
                    self.report_progress()
                yield decoders[data[0]](data)

    def read_segments(self):
        """Yields an encoded key with some of its encoded values."""
        for (pickled_segments,) in self.frames:
            for segment in pickle.loads(pickled_segments):
                yield segment[0], segment[1:]

    def write_output(self, items, sink=None):
        if items and self.output_type == b"A":
            try:
                items = self.pair_columns.encode_pairs(items)
            except (TypeError, ValueError) as error:
                raise TaskFailure(f"Cannot aggregate a pair of {self.uri.decode()}") from error
        if items:
            self.write_frame(self.output_type, items, sink)

    def flush_output(self):
        self.write_output(self.output)
        self.output.clear()

    def encode_text_row(self, key, value):
        """Also reports where the value starts, which must be the same in all rows of the job."""
        row = format_row(key, value)
        if key is None or value is None:
            shape = (0, 0)
        elif isinstance(key, (str, bytes)):
            shape = (1, key.count("\t" if isinstance(key, str) else b"\t"))
        else:
            shape = ((len(key) or 1) if isinstance(key, tuple) else 1, 0)
        if shape != self.row_shape:
            key_column_count, tab_count = self.row_shape = shape
            columns = (
                b"a key of %d column(s) and a value" % key_column_count
                if key_column_count
                else b"None as its key or value (declare OUTPUT_COLUMNS to keep its column)"
            )
            quoted_key = repr(key)[:200].encode(errors="replace")
            parts = [struct.pack("<q", tab_count), quoted_key, columns]
            self.pending_shapes.setdefault(shape, parts)
        return (row,)

    def commit_shapes(self):
        for parts in self.pending_shapes.values():
            self.write_frame(b"K", parts)
        self.pending_shapes.clear()

    def run_phase(
        self, job_file, phase, has_combine, input_columns, batch_columns, pair_columns, output_columns, row_columns
    ):
        """row_columns are output_columns, or those of the pairs if the engine writes their totals."""
        function_name = phase if not phase.startswith("map") else "map_batch" if batch_columns else "map"
        try:
            if function_name == "map_batch":
                import millrace_arrow  # Before the job, as in a fork server.
            module = load_module(job_file)
            check_declarations(module, has_combine, batch_columns or input_columns, pair_columns, output_columns)
            is_absent = phase == "combine" and vars(module).get("combine") is None
            function = None if is_absent else self.bind_context(getattr(module, function_name))
        except Exception as error:
            raise TaskFailure(f"Cannot load {job_file}") from error
        if pair_columns:
            from millrace_columns import PairColumns  # Deferred: it imports decimal.

            self.output_type, self.pair_columns = b"A", PairColumns(pair_columns)
        elif phase != "map-only":
            CONSTANTS.scan_job()
        self.installed_modules.record_versions()
        self.commit_counts()
        if phase in ("map-only", "reduce"):
            self.output_type, self.encode_row = b"W", self.encode_text_row
            if row_columns:
                from millrace_rows import DeclaredColumns  # Deferred: it imports decimal.

                self.output_type, self.encode_row = b"O", DeclaredColumns(row_columns).encode_row
        if function_name == "map_batch":
            declarations = row_columns if phase == "map-only" else ""
            names = [line.split(" ", 2)[2] for line in declarations.splitlines()]
            key_names = [] if names else list(vars(module).get("KEY_COLUMNS", ()))
            self.map_tables(function, millrace_arrow, batch_columns, names, key_names)
        elif function_name == "map":
            for frame in self.frames:
                (self.map_rows if len(frame) == 3 else self.map_lines)(function, *frame)
        elif function is None:
            self.copy_groups()
        else:
            try:
                self.reduce_groups(function, phase)
                REFERENCES.check_constants()
            except (ConstantChangedError, *PICKLING_ERRORS) as error:
                raise TaskFailure(f"{phase} failed") from error
        self.flush_output()
        self.commit_counts()
        self.write_counters()
        self.write_frame(b"N", [name.encode() for name in self.parameters.list_read_names()])

    def write_counters(self):
        for name, amount in self.counters.items():
            try:
                encoded_amount = amount.to_bytes(8, "little", signed=True)
            except OverflowError as error:
                raise TaskFailure(f'Counter "{name}" overflows a signed 64-bit integer') from error
            self.write_frame(b"C", [str(name).encode(), encoded_amount])

    def bind_context(self, function):
        original = function
        while hasattr(original, "__wrapped__"):
            original = original.__wrapped__
        code = getattr(original, "__code__", None)
        if code and code.co_varnames[: code.co_argcount][-1:] == ("context",):
            is_keyword_only = False
        elif code and not code.co_kwonlyargcount:
            return function
        else:
            import inspect  # Deferred: it is slow to import.

            parameters = inspect.signature(function).parameters
            if "context" not in parameters:
                return function
            is_keyword_only = parameters["context"].kind is inspect.Parameter.KEYWORD_ONLY
        if is_keyword_only:
            return lambda *arguments: function(*arguments, context=self.context)
        return lambda *arguments: function(*arguments, self.context)

    def commit_counts(self):
        self.counters.update(self.context.pending_counts)
        self.context.pending_counts.clear()

    def map_lines(self, function, uri, path, header, delimiter, flags, offset, bounds, chunk):
        if uri != self.uri:
            self.start_file(uri, path)
            try:
                self.context.header = header.decode() or None
            except UnicodeDecodeError as error:
                raise TaskFailure(f"Cannot read the header of {uri.decode()}") from error
            self.context.layout = FileLayout(
                self.context.header, delimiter.decode(), flags.decode()
            )
        offset, bounds = int(offset), RECORD_BOUNDS.iter_unpack(bounds)
        lines = [(offset + start, chunk[start:end], None) for start, end in bounds]
        self.map_records(function, lines)
        self.check_layout()
        if line_number := self.context.layout.take_confirmed_line_number():
            self.write_frame(b"H", [uri, struct.pack("<q", line_number)])

    def map_rows(self, function, uri, path, pickled_rows):
        self.start_file(uri, path)
        items = iter(pickle.loads(pickled_rows))
        self.map_records(function, zip(items, items, items))

    def map_tables(self, function, arrow, batch_columns, names, key_names):
        names = names or (self.pair_columns and self.pair_columns.names)
        for uri, path, *parts in self.frames:
            self.start_file(uri, path)
            try:
                result = function(arrow.create_table(batch_columns, parts))
                for batch in arrow.list_batches(result, names, key_names):
                    if self.output_type == b"A":
                        self.write_frame(b"A", arrow.encode_batch(batch, self.pair_columns))
                    else:
                        self.write_pairs(arrow.list_pairs(batch, len(key_names)))
            except Exception as error:
                raise TaskFailure(f"map_batch failed in {uri.decode()}") from error
            self.report_progress()
            self.commit_counts()

    def write_pairs(self, pairs):
        for key, value in pairs:
            if self.encode_row:
                self.output += self.encode_row(key, value)
            else:
                encoded_key = encode_key(key)
                self.output += encoded_key, encode_pair_value(encoded_key, key, value)
        self.flush_output()
        self.commit_shapes()

    def start_file(self, uri, path):
        self.uri = uri
        self.context.input_path = path.decode()

    def check_layout(self):
        if self.context.layout.failure:
            raise TaskFailure(f"Cannot read {self.uri.decode()}") from self.context.layout.failure

    def map_records(self, function, records):
        """Each record is an offset, its text, and None, a dict of columns or an error message."""
        context, output = self.context, self.output
        append = output.append
        encode_row = self.encode_row
        checks_keys = CONSTANTS.includes_scalars
        is_aggregated, get_time = self.output_type == b"A", time.monotonic
        output_bytes, pending = 0, None
        for offset, line, row in records:
            if get_time() >= self.next_progress_time:
                self.report_progress()
            committed_length = len(output)
            try:
                if type(row) is str:
                    raise ValueError(row)
                pairs = function(row or line.decode())
                if type(pairs) is not types.GeneratorType:
                    pairs = to_results(pairs)
                for pair in pairs:
                    if get_time() >= self.next_progress_time:
                        self.report_progress()
                    if not isinstance(pair, tuple) or len(pair) != 2:
                        raise TypeError(f"map must yield (key, value) tuples, not {pair!r:.200}")
                    if is_aggregated:
                        append(pair)
                        output_bytes += OBJECT_BYTES
                    elif encode_row:
                        try:
                            output += (parts := encode_row(*pair))
                        except Exception as error:
                            if self.may_skip(line):
                                collections.deque(pairs, 0)  # map may still reject the record.
                            raise UnwritableRowError from error
                        output_bytes += sum(map(len, parts), OBJECT_BYTES)
                    else:
                        try:
                            key = encode_key(pair[0])
                            if type(key) is bytes and not checks_keys:  # Saves a call.
                                value = encode_value(pair[1])
                            else:
                                value = encode_pair_value(key, *pair)
                        except UnsupportedKeyError:
                            raise
                        except PICKLING_ERRORS as error:
                            if not is_hashable(pair[0]):  # Plain Python rejects it too.
                                raise
                            if self.may_skip(line):
                                collections.deque(pairs, 0)  # map may still reject the record.
                            raise UnwritableRowError from error
                        append(key)
                        append(value)
                        output_bytes += len(key) + len(value) + OBJECT_BYTES
                    if output_bytes >= FRAME_BYTES:
                        if self.may_skip(line):
                            pending = pending or PendingFrames(self.pending_frame_file)
                            self.defer_output(committed_length, pending)
                        else:
                            self.flush_output()
                        committed_length = output_bytes = 0
                if pending:
                    pending.copy_to(self.sink)
            except TaskFailure:
                raise
            except ScratchFileError as error:
                raise TaskFailure("Cannot buffer the output of map") from error
            except Exception as error:
                del output[committed_length:]
                self.skip_record(offset, line, row, error)
            pending = None
            if context.pending_counts:
                self.commit_counts()
            if self.pending_shapes:
                self.commit_shapes()
        self.flush_output()

    def defer_output(self, committed_length, pending):
        """Sends the output of earlier records, and moves that of the current one to pending."""
        self.write_output(self.output[:committed_length])
        self.write_output(self.output[committed_length:], pending)
        self.output.clear()

    def may_skip(self, line):
        return self.remaining_bad_records or self.is_blank_row(line)

    def is_blank_row(self, line):
        return line is BLANK_ROW or (line == b'""' and self.context.layout.tries_empty_text)

    def skip_record(self, offset, line, row, error):
        self.check_layout()
        self.context.pending_counts.clear()
        self.pending_shapes.clear()
        self.row_shape = None
        if is_resource_error(error):
            raise TaskFailure(f"map failed in {self.uri.decode()} at offset {offset}") from error
        if isinstance(error, UnwritableRowError):
            error = error.__cause__
            if not self.is_blank_row(line):
                location = f"{self.uri.decode()} at offset {offset}"
                raise TaskFailure(f"Cannot write a row of the record in {location}") from error
        if isinstance(error, UnsupportedKeyError):
            raise TaskFailure("Cannot shuffle a key") from error
        # A MemoryError may not recur in another attempt.
        is_fatal = isinstance(error, MemoryError) or not self.may_skip(line)
        if self.is_blank_row(line) and not is_fatal and rejects_blank_row(error, self.declared_names):
            self.write_frame(b"S", [])
            return
        needs_declaration = not is_rejected_by_parser(error, line, row)
        if needs_declaration and not is_declared(error, self.declared_names):
            is_fatal, self.failure_advice = True, format_advice(error)
        line = line or repr(row).encode(errors="replace")
        if is_fatal:
            self.failure_details = f"\n  record: {line[:200].decode(errors='replace')!r}"
            raise TaskFailure(f"Bad record in {self.uri.decode()} at offset {offset}") from error
        self.remaining_bad_records -= 1
        reason = describe_error(error).encode(errors="replace")
        position = struct.pack("<q", offset)
        self.write_frame(b"B", [self.uri, position, line, reason, bytes(needs_declaration)])

    def copy_groups(self):
        """Replaces a combine that the client could not rule out, as after a star import."""
        for encoded_key, values in self.read_segments():
            for value in values:
                self.output += encoded_key, value
            self.flush_output()

    def read_groups(self):
        """Yields each key in four forms: encoded, its suffix, as emitted and as written; and its values."""
        for encoded_key, segments in itertools.groupby(self.read_segments(), operator.itemgetter(0)):
            first_segment = next(segments)
            key, key_suffix = restore_key(encoded_key, first_segment[1][0])
            values = self.load_values(itertools.chain((first_segment,), segments))
            yield encoded_key, key_suffix, key, convert_key(key) if key_suffix else key, values

    def read_totals(self):
        """Like read_groups, for a job with AGGREGATES."""
        from millrace_columns import split_row

        for (rows,) in self.frames:
            for row in pickle.loads(rows):
                key, value = split_row(row, self.pair_columns.key_count)
                yield b"", b"", key, key, iter((value,))

    def reduce_groups(self, function, phase):
        output_bytes, get_time = 0, time.monotonic
        groups = self.read_totals() if self.pair_columns else self.read_groups()
        for encoded_key, key_suffix, key, output_key, values in groups:
            try:
                if get_time() >= self.next_progress_time:
                    self.report_progress()
                for result in to_results(function(key, Values(values))):
                    if get_time() >= self.next_progress_time:
                        self.report_progress()
                    if phase == "combine":
                        parts = encoded_key, pickle_value(result) + key_suffix if key_suffix else encode_value(result)
                    else:
                        parts = self.encode_row(output_key, result)
                    self.output += parts
                    output_bytes += sum(map(len, parts), OBJECT_BYTES)
                    if output_bytes >= FRAME_BYTES:
                        self.flush_output()
                        output_bytes = 0
            except Exception as error:
                raise TaskFailure(f"{phase} failed for key {key!r:.200}") from error
            if self.pending_shapes:
                self.commit_shapes()


def encode_pair_value(encoded_key, key, value):
    if type(encoded_key) is not bytes or (CONSTANTS.includes_scalars and CONSTANTS.occurs_in_key(key)):
        return pickle_value(value) + create_key_suffix(key)
    return encode_value(value)


def create_key_suffix(key):
    """A key that is normalized or a constant follows each value, where pickle.loads ignores it."""
    try:
        return pickle_key(key) + KEY_SUFFIX_END
    except PICKLING_ERRORS as error:
        raise UnsupportedKeyError(
            f"{error}; define a key's class at the top level, under its own name"
        ) from error


def restore_key(encoded_key, first_value):
    """Returns the first of the equal keys that were emitted, as a dict keeps it, and its suffix."""
    if first_value[0] not in PICKLE_TAGS or not first_value.endswith(KEY_SUFFIX_END):
        return decode_key(encoded_key), b""
    pickles = io.BytesIO(first_value)
    REFERENCES.read_value(pickles)
    suffix = pickles.read()
    return REFERENCES.read_value(io.BytesIO(suffix)), suffix


def to_results(returned):
    """An iterator or list holds any number of results, None none, and anything else is one."""
    if returned is None:
        return ()
    return returned if isinstance(returned, list) or hasattr(returned, "__next__") else (returned,)


def is_hashable(key):
    try:
        hash(key)
        return True
    except TypeError:
        return False


def describe_error(error):
    return f"{type(error).__name__}: {error}"[:1000]


def format_user_frames(error):
    import traceback  # Deferred: it adds a tenth to the start-up time.

    frames = traceback.extract_tb(error.__traceback__, limit=-16)
    return "".join(
        f"\n  at {frame.name}({os.path.basename(frame.filename)}:{frame.lineno}): {frame.line}"
        for frame in reversed(frames)
        if not frame.filename.startswith("<frozen") and "/python-runtime/millrace_" not in frame.filename
    )


def get_runtime_directory():
    """A forked task's differs from the directory of __file__."""
    return os.path.dirname(sys.argv[0])


def open_pipes():
    """Takes stdin and stdout away from user code, whose print calls then reach the task's log."""
    source, sink = open(os.dup(0), "rb", 1 << 16), open(os.dup(1), "wb", 1 << 16)
    os.dup2(os.open(os.devnull, os.O_RDONLY), 0)
    os.dup2(2, 1)
    sys.stdout.reconfigure(line_buffering=True)
    return source, sink


def run_task(installed_modules, job_file, phase, max_bad_records, bad_record_exceptions, has_combine, *arguments):
    declarations, frame_file = arguments[:5], "".join(arguments[5:])
    installed_modules.add_task_directory(os.path.dirname(get_runtime_directory()))
    open(os.path.join(get_runtime_directory(), "started"), "wb").close()
    csv.field_size_limit(sys.maxsize)
    source, sink = (open(frame_file, "rb"), open(os.devnull, "wb")) if frame_file else open_pipes()
    with source, sink:
        task = Task(source, sink, installed_modules)
        task.remaining_bad_records = int(max_bad_records)
        task.declared_names = set(bad_record_exceptions.split(","))
        try:
            task.run_phase(job_file, phase, has_combine == "true", *declarations)
            task.installed_modules.record_versions()
            versions = ["Python %d.%d" % sys.version_info[:2], *task.installed_modules.versions]
            task.write_frame(b"D", ["\0".join(versions).encode(errors="replace")])
        except TaskFailure as failure:
            cause = failure.__cause__
            message = f"{failure}: {describe_error(cause)}{task.failure_details}"
            message += format_user_frames(cause) + task.failure_advice
            frame_type = b"F" if is_resource_error(cause) else b"E"
            task.write_frame(frame_type, [message.encode(errors="replace")])
            if frame_file:
                import pdb

                print(message, file=sys.stderr)
                pdb.post_mortem(cause.__traceback__)
                sys.exit(1)


def main():
    installed_modules = InstalledModules()
    if sys.argv[1] == "--serve":
        installed_modules.add_task_directory(os.path.dirname(get_runtime_directory()))
        if sys.argv[2]:
            import millrace_arrow  # noqa: F401
        serve_tasks(sys.argv[3])
    run_task(installed_modules, *sys.argv[1:])


if __name__ == "__main__":
    main()

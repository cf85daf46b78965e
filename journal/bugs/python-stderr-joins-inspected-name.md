# An interpreter's stderr changed what a Python job declared

Found by `TaskTimeoutTest` under load.

**Symptom.** A job with `reduce` was refused for lacking it.

**Cause.** The client read the inspection's stdout and stderr as one stream, and the last name had no newline. Output of a `--python` wrapper could thus become part of the first or the last line.

**Fix.** The streams are read separately.

**Test.** `PythonJobFileTest.ignoresTheInterpretersStandardError`.

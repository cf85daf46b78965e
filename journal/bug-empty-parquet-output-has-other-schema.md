# An output without rows had another schema (partly open)

Found by a model testing formats.

- **How it showed.** Billing on an empty day wrote only `column_1`, and pyarrow then dropped the columns of other days.
- **Cause.** The columns of a job's own `reduce` came only from its rows.
- **Fix.** A reduce task without rows takes them from the static types in the calls of `Output.write`. That analysis now also follows method references and conditional arguments. **Open:** a streaming job, a Python job without `OUTPUT_COLUMNS` and a Java job that writes an `Object` or an interface declare no columns anywhere. An empty day must commit R files, and a Parquet file needs a column, so these keep `column_1`.
- **Test.** `OutputColumnsTest.reducerWithoutRowsWritesTheColumnsOfItsCode`; `streamingJobWithoutRowsHasTheColumnsOfOtherDays` is expected to fail.
- **Cost.** With named columns, such a task parses the job's jar; not timed.

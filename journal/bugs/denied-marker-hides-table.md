# A key that is limited to a prefix inside a table reads superseded files (open)

Found by a model reviewing S3 input.

- **Symptom:** A key may list only `table/2027/` of a Hudi table whose partitions are `2027/01/07`. A job on that prefix reads every version of each file, so rows count twice.
- **Cause:** `TableFormats.checkNoTable` is denied `table/.hoodie`. A denial refuses the input only at the parent of `COLUMN=VALUE` directories, of `data/` or of the file itself, and elsewhere counts as an absent marker.
- **Status:** Refusing every denial was [rejected](../experiments/tables-against-peers.md), because it refuses all Parquet input of every key that is limited to a prefix. Hudi's file names could reveal its tables; that was not tried, and would not cover other formats.
- **Test:** `TableFormatsTest.refusesADeniedMarkerAboveUnnamedPartitions`, an expected failure. The policy is imitated.
- **Cost:** None.

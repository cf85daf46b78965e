# A repeated write made a rerun replace an equal output

Found by the coordinator's simulation, at seed 501 of the pipelines with reruns.

**Symptom.** A rerun that only had to restore deleted bad records replaced the equal output, or without `--overwrite` would have been refused.

**Cause.** Storage applied the creation of a copy twice and answered that the path exists. The restoration took that for a permanent failure.

**Fix.** The copy's directory is private to one call, so that answer now causes a retry in a new directory.

**Test.** `SimulationTest.aRerunReattachesIfStorageRepeatsAWriteOfRestoredBadRecords`.

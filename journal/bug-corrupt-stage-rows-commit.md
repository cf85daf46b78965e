# A pipeline commits corrupt rows of a finished stage

Found by a model testing the commit path.

- **Symptom:** On `file:` storage, one byte of a published stage's rows changed under unchanged metadata while a later stage ran. The pipeline exited with 0.
- **Cause:** Only metadata is compared before the commit.
- **Fix:** None yet; **this bug is open**. Comparing the checksums of up to 1 GiB of rows in `PipelineStaging`, and restarting on a mismatch, passed on a real cluster but failed the simulation, whose workers report no checksums. With real checksums, their attempts count as nondeterministic. The simulated rows must first become independent of the attempt.
- **Test:** `PipelineStagingIT#recomputesRowsThatAreCorruptUnderUnchangedMetadata` is expected to fail.
- **Cost:** None.

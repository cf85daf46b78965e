# A leader with a read-only mount refuses submissions without a takeover

Found by a model following a lead.

- **Symptom:** With the output's mount read-only on the leader alone, it refuses each new job with "Read-only file system". The standby could accept it.
- **Cause:** Only an outage of an [accepted job](leader-without-mount-keeps-leading.md) starts the probes for a takeover.
- **Fix:** Such a refusal starts the probes, and a standby with a writable mount takes over. Submissions are still refused until then.
- **Test:** `PathProbesTest.aRefusedSubmissionReportsAReadOnlyMount`.

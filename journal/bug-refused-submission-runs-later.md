# A delayed duplicate of a refused submission is accepted

Found by a model reading the code, and shown only in the coordinator's model. A submission was refused with `QUEUE_FULL`, and a corrected job with its ID committed.
A second delivery of the first request then ran, with `--overwrite`. This bug is open.

**Cause.** The [table of requests](bug-retried-submission-runs-again.md) omits refused submissions, because a client may repeat one with its `requestId`.

**Fix.** None was attempted. The log would have to record, for each refusal, which run had the ID then.

**Test.** `RepeatedRequestTest#doesNotRunARefusedSubmissionAfterAnotherHasTakenItsId` is expected to fail.

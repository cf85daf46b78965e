# A very slow source was never judged slow

Found by a model testing the cluster.

**Symptom.** One worker served map output at 60 KiB/s. Its outputs were never replaced, and the job waited for them.

**Cause.** A link that moved under 64 KiB in a window counted as stalled, and was left to the policy for failed fetches. That policy needs a reducer that receives nothing.

**Fix.** Only a link that moves nothing counts as stalled.

**Test.** `LastingFaultTest.aVerySlowSourceIsReplaced`.

**Cost.** A window at the edge of a stall now adds to the evidence for slowness. Not timed.

# A large method did not load

Found by a model testing job programs. A switch of 860 strings in a loop failed with a `VerifyError`.

**Cause.** The inserted `Text` checks made a jump too long. The class file library widened it with a new branch, which had no stack map frame.

**Fix.** Jumps are never widened. A method that the checks would overflow stays without them; the rest of its class is rewritten.

**Test.** `JarLoadingTest.methodThatRewritingWouldOverflowStillLoads`.

**Cost.** Only the checks at submission cover such a method.

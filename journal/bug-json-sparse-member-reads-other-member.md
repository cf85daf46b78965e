# `_id` was read as a sparse `id`

Found by a model testing the clients.

- **How it showed.** The result depended on whether an object with both was among the first rows.
- **Cause.** Without that evidence the inexact name matched, and a later pair was resolved silently. Nested objects were never sampled.
- **Fix.** `JsonSample` covers nested objects, and a later pair fails the job. JSON inside a cell has no sample, and is still matched object by object.
- **Test.** `TextContractTest.laterObjectWithBothSpellingsOfANameFailsTheJob` and `exactNameWinsInNestedObjectsToo`.
- **Cost.** Such a job must name both members.

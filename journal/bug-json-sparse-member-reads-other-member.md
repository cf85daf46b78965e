# `_id` was read as a sparse `id`

Found by a model testing the clients.

- **How it showed.** The result depended on whether an object with both was among the first rows.
- **Cause.** Without that evidence the inexact name matched, and a later pair was resolved silently. Nested objects were never sampled.
- **Fix.** `JsonSample` covers nested objects, and a later pair fails the job. JSON inside a cell has no sample, so there a task fails if it sees both a pair and the inexact name alone. **Open:** if no split of a file has both kinds of cell, `_id` is still read as `id`; `TextFormatsTest.similarJsonNamesInTheCellsOfDifferentSplitsAreRefused` is expected to fail. Failing at every pair would refuse ordinary cells; evidence across tasks was not built.
- **Test.** `TextContractTest.laterObjectWithBothSpellingsOfANameFailsTheJob` and `exactNameWinsInNestedObjectsToo`.
- **Cost.** Such a job must name both members.

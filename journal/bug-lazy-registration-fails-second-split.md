# A lazy registration failed the second split

Found by a model testing job programs. A holder class registered a name with a library, which refused it when the holder was loaded again.

**Cause.** Only the initializer of the job's class was tried after a reload.

**Fix.** Each lazy initializer that uses a library is tried once between tasks, in classes that are then discarded with the libraries. If it throws,
the libraries are reloaded for each task. A registration in `setUp` or `map` still meets the libraries of earlier tasks, as the manual says.

**Test.** `LibrariesTest.libraryIsReloadedOnlyIfItRefusesARepeatedLazyInitializer`.

**Cost.** Such an initializer runs once more in each executor, and the libraries load once more. Not timed.

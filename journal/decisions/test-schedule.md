# The order of the build and the tests

`.ci/run` took 19.5 minutes on 32 cores, against a limit of 20. In one Maven run, a module starts only after the tests of its dependencies, so most cores idled:
storage, table, format, shuffle, runtime (1:36), worker (2:21), cli (2:29), the system tests (7:40), and then the release test (2:00).

| Option | Result |
|---|---|
| A Maven extension that starts a module once its dependencies are packaged | The one version that was tried did not resolve. It would also run the system tests beside the unit tests |
| Installing the modules, and testing each against the installed jars | Checkouts share the local repository, so a test could get another checkout's jar |
| The system tests beside the unit tests | Not tried. They fill the machine alone, and their timeouts would be at risk |
| **One build, then one Maven run for each module, then the system tests** | Chosen |

Each module's run has its dependencies in the reactor, with their compilation and tests skipped. The profile `other-module` skips the tests; Maven cannot
compare a module's name with a property, so the profile looks for a marker directory. One module runs for every eight cores.

The build takes 3:08 on 20 shared cores, during which the release test runs too. Each module's run compiles its tests once more, in 3 to 10 s, because
its dependencies are directories instead of jars. Seven more long system tests start first: `CommitIT` and `SingleFaultIT` had started in the second half.

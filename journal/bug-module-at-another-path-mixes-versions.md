# A Python module whose upgrade changes its path mixes two versions (open)

Found by a model testing the fixes of the commit path. 0.3.0 has it too.

- **Symptom:** During a job, a module was installed earlier on `sys.path`, became a package, or moved behind a link that the job resolves. The job committed 305, where 8 or 800 is right.
- **Cause:** [Installed modules](bug-interpreter-upgrade-mixes-results.md) are compared by path, so two paths never conflict.
- **Status:** Open, for lack of time. No fix was tried. A task could also report a checksum under the name of each module.
- **Workaround:** Ship the module with `--file` or `--archive`.
- **Test:** `InstalledModulesTest#upgradeToAnotherPathFailsTheJob`, an expected failure.
- **Cost:** None.

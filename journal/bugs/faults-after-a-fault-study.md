# An import kept the faults that a fault study takes away

**How it showed.** A test of the operator's tools held an import against plain OpenDSS: 0.098 pu off after `solve mode=faultstudy`.

**Cause.** That study is skipped, but in OpenDSS it leaves every `Fault` disabled.

**Fix.** The importer disables them in its place. A Monte Carlo fault study leaves one enabled by chance, which is not copied.

**Test.** `test_a_fault_study_takes_the_faults_away`.

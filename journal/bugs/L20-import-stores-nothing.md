# L20: `import` succeeded, and the run could not be read or expired at once

**Status:** fixed

**Showed:** After TINE_HOME had lost a pack, an import that shared its chunks stored nothing. On a cluster, importing a run that was still there left its old expiry.

**Cause:** The index was believed about what is on the disk. `ImportAgain` set no time.

**Fix:** A home reads back every file that it is given, and every chunk that it reuses, and replaces what is damaged. That covers `run`, `submit` and `run --nodes` too. An import counts as a restore.

**Test:** `tests/commands/test_user_files.py::test_a_new_run_does_not_rest_on_what_the_home_has_lost` and `test_importing_a_run_again_starts_its_retention_again`, which fail at 04c87ab.

**Cost:** With no cluster, each job reads its program and inputs back once, and outputs are hashed twice.

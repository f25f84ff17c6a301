# NOI1: one release collected TINE_HOME under the other's job

**Status:** fixed

**Found by:** a tester of the operator's tools.

**Showed:** A command of 04c87ab, used on its old runs, made a running job of this release abort for a lost part of its trail; and the other way round.

**Cause:** S6's fix moved the lock from the folder to `scratch`, so each release found itself alone.

**Fix:** Both are locked. Nothing waits more than a second for the folder's lock, since another account may be able to take it.

**Test:** `tests/commands/test_user_files.py::test_no_release_collects_under_another`, which fails without the fix.

**Cost:** If TINE_HOME is open to other accounts, one of them can put off collection, or slow each command by a second, by holding that lock. `chmod 700` ends that.

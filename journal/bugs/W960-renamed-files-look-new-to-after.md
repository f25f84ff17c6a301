# W960: `after` finds some files newer than they are

**Status:** fixed

**Found by:** an independent tester of steps; then by generated cases against Linux.

**Showed:** A file that the bench had only renamed or opened, or that its child wrote, was among the newest. The bench's `utime` was ignored, and after a shared boot all files had one age.
So `make` in `after` could keep a stale target, and a wrong result could pass.

**Cause:** A file was dated whenever the runtime stored bytes or a name, and not when Linux would date it. A child passed no dates to its parent.

**Fix:** The dates follow the calls that change a time on Linux, move with a file, and come back at a join.

**Test:** `tests/linux_commands/test_generated_ages.py`.

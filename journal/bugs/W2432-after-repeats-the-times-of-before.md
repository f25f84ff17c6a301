# W2432: `after` can run a module as `before` had written it

**Status:** fixed

**Found by:** an independent tester of verdicts.

**Showed:** `before` ran seven programs, wrote `S=1` into a Python module and imported it. `after` wrote `S=2` and imported it, and found 1. With eight programs or more, the clock went backwards between the steps.

**Cause:** Both clocks started at the same offset from the newest file, and the files of `before` are passed on with new dates, a second apart. So `after` began a few seconds after `before` had begun, at a time that
`before` may have reached. Python's cache holds the second of its source.

**Fix:** The clock of `after` starts twelve hours later. The node says which step it is by an option, which the kernel of a saved run ignores, so that replays as it did.

Passing on the time at which `before` ended would be exact, but what is saved of a step must not depend on its clock. Dating the passed files later would have changed the replays of saved runs.

**Test:** `test_after_dates_no_file_with_a_time_that_before_has_used` in `tests/linux_commands/test_steps_ages_and_links.py`.

**Cost:** To `after`, the bench's files look up to thirteen hours old, where it was one. The clock still goes backwards after a `before` that sleeps for over twelve hours, or runs some 43,000 programs.

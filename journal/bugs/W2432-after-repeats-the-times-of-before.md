# W2432: `after` can run a module as `before` had written it

**Status:** fixed

**Found by:** an independent tester of verdicts.

**Showed:** `before` ran seven programs, wrote `S=1` into a Python module and imported it. `after` wrote `S=2` and imported it, and found 1. With eight programs or more, the clock went backwards between the steps.

**Cause:** Both clocks started at the same offset from the newest file, and the files of `before` are passed on with new dates, a second apart. So `after` began a few seconds after `before` had begun, at a time that
`before` may have reached. Python's cache holds the second of its source.

**Fix:** The clock of `after` starts twelve hours later. The node says which step it is by an option, which the kernel of a saved run ignores, so that replays as it did.

Passing on the time at which `before` ended would be exact, but what is saved of a step must not depend on its clock. Dating the passed files later would have changed the replays of saved runs.

**Test:** `test_after_dates_no_file_with_a_time_that_before_has_used` in `tests/linux_commands/test_steps_ages_and_links.py`.

**Cost:** The clock still went backwards after a `before` of over twelve hours. Since [W3111](W3111-host-dates-change-a-commands-stimulus.md) a step's clock follows only its seed and its work, so `before` now passes on the second in which it ended, and `after` goes on from there. `test_the_clock_of_after_goes_on_from_that_of_before` shows it.

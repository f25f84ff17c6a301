# W3128: the page shows waived and cancelled tests as failed, and old history as current

**Status:** open

**Known issue:** The page's timeline and steps show waived and cancelled tests as failed, and its history and marks of new errors can be stale; go by `tine tests`, `tine ls` and `tine history`.

**Breaks:** P51, P150, P149.

**Found by:** an independent tester of the page.

**Showed:**

- Waived, cancelled and timed-out tests are `failed` in a run's timeline and steps. Runs counts the cancelled ones among its failed tasks, as `tine ls` does.
- History is read once. It goes on showing a run as running, with no banner, after a cancel or when the cluster is gone.
- Runs keeps a mark of "new error" after a run that ended or was removed has made it false.
- A waiting test that is cancelled is shown as running for some seconds.
- An older failure's page says that it has failed since a later night.

Lesser faults: the search finds no test that passed, and leads with old results; a selection in a running log is lost; lines about waivers have no night; a search that found no cause is listed as one; a cancelled run's test is not offered `tine logs`;
a hint ends in an empty `--cluster`; the waveform cannot be used on a phone; coverage and a waveform are offered where there is none; a test's name is taken as a glob; carriage returns join lines; a shortened id in an address is not found; and tasks' links take no focus.

**Cause:** (from reading the code) The timeline and the steps go by a task's status, and not by its test's verdict. `showHistory` stops after its first answer, and `NightOfTests` keeps the marks of its first reading.

**Fix:** none has been tried. Give every card the one verdict that `tine tests` has.

**Test:** `test_a_waived_test_is_nowhere_shown_as_failed` in `tests/commands/test_page_under_trouble.py`. The other cases have none.

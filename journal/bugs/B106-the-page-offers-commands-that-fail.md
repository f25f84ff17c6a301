# B106: the page offers commands that fail, and misses things

**Status:** open

**Found by:** an independent tester of the page

**Showed:**

1. A copied command fails in another terminal or folder, since `--cluster` is missing or relative.
2. It offers `debug` and `replay` of a running job, and `replay` and `logs` of a cancelled run's unfinished test, which exit with 2. `debug --task 0` of that run had not reached gdb after 25 s.
3. A failed test has no log until its job ends, though `tine logs` has it.
4. A search for a run's eleventh failed test finds nothing.
5. A cancelled run's timeline lacked the test on the lead. That was seen once.
6. After a change of lead, "So far" starts again, and "Should end" stays at the current minute, as in `tine tests`.
7. A coloured log shows raw escapes; a long error is cut within a letter; a task that does not exist is "running"; and the error of a page that was opened while the cluster was down stays.

**Cause:** Only ten tests of each group are searched. The others were not traced.

**Test:** `tests/commands/test_what_the_morning_shows.py::test_the_page_finds_a_run_by_its_last_failed_test`, which is expected to fail. It shows the fourth.

**Known issue:** `tine dashboard` offers some commands that fail, or that lack `--cluster`; shows no test's log until its job ends; searches only ten tests of a group; and misdraws some times and text.

# B106: the page offers commands that fail, and misses things

**Status:** fixed

**Found by:** an independent tester of the page

**Showed:**

1. A copied command fails in another terminal or folder, since `--cluster` is missing or relative.
2. It offers `debug` and `replay` of a running job, and `replay` and `logs` of a cancelled run's unfinished test, which exit with 2. `debug --task 0` of that run had not reached gdb after 25 s.
3. A failed test has no log until its job ends, though `tine logs` has it.
4. A search for a run's eleventh failed test finds nothing.
5. A cancelled run's timeline lacked the test on the lead. That was seen once.
6. After a change of lead, "So far" starts again, and "Should end" stays at the current minute, as in `tine tests`.
7. A coloured log shows raw escapes; a long error is cut within a letter; a task that does not exist is "running"; and the error of a page that was opened while the cluster was down stays.

**Cause:**

1. The flag was the one for the terminal of `tine dashboard` itself.
2. The commands were fixed, here and in `tine ls`. A list's root calls no `main` unless it has a shared boot, so gdb let it run the hung tests.
3. The page read only the record, which has no test's text until the end.
4. It searched only the ten tests that it showed of each group.
5. Unfinished tasks that were lent to a node together shared one bar, with the first one's name.
6. "So far" was the length of the last lead's timeline. A short test that waited behind hung ones gave an estimate of almost nothing.
7. Text was cut by bytes; a task with no step was taken to be running; and nothing asked again after an error.

**Fix:**

1. A copied command has the cluster's whole path, or TINE_HOME.
2. The server says which commands fit a task, and `ls` gives `logs` or `debug` where `replay` would be refused. `debug` refuses such a root of an aborted run.
   `tine wave` is not offered where it has just refused.
3. It asks the lead, as `tine logs` does.
4. It gets every failed test's name. A run that has over 1 MiB of them, or is unread, is never hidden by a search.
5. They share one only if that lasted under a second, or the node's 128 lanes are full.
6. It counts from the run's first start. There is no estimate once all running tests are overdue by more than the rest should take.
7. Escapes are taken out, and cuts fall between letters. An unknown task is an error. The page, and the error that stands in its place, ask again.

**Test:** `tests/commands/test_page_under_trouble.py`, `test_the_page_finds_a_run_by_its_last_failed_test`, and `TimeLeft.IsNotGuessedWithoutGrounds`.

**Cost:** the list of runs is longer by its failed tests' names, within the same 4 MiB. Not measured.

**A tester of the fix** found that `tine logs` of a running job's forked test that was not yet joined printed nothing, and exited with 0. It now refuses, and says when the text can be read. `tests/commands/test_offered_logs.py`.

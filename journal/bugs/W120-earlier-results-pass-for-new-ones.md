# W120: last night's JUnit file, coverage and logs pass for tonight's

**Status:** open

**Found by:** an independent tester of reports.

**Showed:** `tine run --seed 3fa9c1e --junit results.xml` was refused, and left the green file of the night before. And `--out results` kept the earlier `coverage.dat`, and the
log of a test that had passed then and hung now.

**Cause:** earlier reports were removed only once the parser had taken every flag. `--out` only added files.

**Fix:** a refused `run` or `wait` removes the reports that its words name. It looks at the words itself, since the parser takes `--junit` for the seed in `--seed $UNSET --junit FILE`.
It removes only what begins as a report does, since `--junit $UNSET bench` names the user's program.

`--out` now leaves a receipt in TINE_HOME, and a later run removes only files that are still as a receipt has them. [receipts.md](../receipts.md) has the rule, and what else was tried.
The first fix went by names, and so could delete a `coverage.dat` of the user's own.

A tester of the second found that it removed an `--input` that was empty or unchanged, and files behind a link to a folder that the user had moved. Those now stay.

A tester of the third found that it removed a list's own files, the list and `--live` files, and kept a stale result that had become its golden file. Both came from telling inputs by their contents.
`run` now goes by the paths that the job was made from. `wait` has only contents, so it sets a doubtful file aside if that is in a test's own folder, and else names it. `--only` clears earlier matches even if nothing matches tonight.

**Test:** `tests/commands/test_out_spares_the_users_files.py` and `test_earlier_results.py`. The latter's `test_out_keeps_no_waveform_that_another_home_fetched` is expected to fail.

**Cost:** each file is looked at once more, and one receipt is synced. If the folder is not empty, its receipts and the list are read, and each test's folder is listed. Not measured.
A cluster's client now writes in TINE_HOME, if it can.

**Breaks:** P51.

**Known issue:** Files that another TINE_HOME, an earlier release or a killed command put in an `--out` folder count as yours. Their tests' logs and coverage are set aside, but others, such as a waveform, stay. `wait --out` may remove an earlier output that is this run's input, if it is empty or equals an earlier input, and sets aside one that is in its own test's folder. Without `--name`, those of a program or list at another path stay too, with a warning. Keep one TINE_HOME, or give each run a new folder.

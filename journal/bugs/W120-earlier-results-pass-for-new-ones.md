# W120: last night's JUnit file, coverage and logs pass for tonight's

**Status:** fixed

**Found by:** an independent tester of reports.

**Showed:** `tine run --seed 3fa9c1e --junit results.xml` was refused, and left the green file of the night before. And `--out results` kept the earlier `coverage.dat`, and the
log of a test that had passed then and hung now.

**Cause:** earlier reports were removed only once the parser had taken every flag. `--out` only added files.

**Fix:** a refused `run` or `wait` removes the reports that its words name. It looks at the words itself, since the parser takes `--junit` for the seed in `--seed $UNSET --junit FILE`.
It removes only what begins as a report does, since `--junit $UNSET bench` names the user's program.

`--out` then left a receipt in TINE_HOME, and a later run removed only files that were still as a receipt had them. [receipts.md](../receipts.md) has the rule, and what else was tried.
The first fix went by names, and so could delete a `coverage.dat` of the user's own.

A tester of the second found that it removed an `--input` that was empty or unchanged, and files behind a link to a folder that the user had moved. Those now stay.

A tester of the third found that it removed a list's own files, the list and `--live` files, and kept a stale result that had become its golden file. Both came from telling inputs by their contents.
`run` now goes by the paths that the job was made from. `wait` has only contents, so it sets a doubtful file aside if that is in a test's own folder, and else names it. `--only` clears earlier matches even if nothing matches tonight.

**The last fix** moved the receipt into the folder, with each file's hash, and syncs it before the first file is written. A run records where its job came from, so `wait` knows what `run` knows. Nothing is set aside or told by its name or its contents alone any more.

**Test:** `tests/commands/test_out_receipt.py`, which has seeded histories with kills, edits and two TINE_HOMEs; `test_out_spares_the_users_files.py` and `test_earlier_results.py`.

**Cost:** The folder has one more file, and a stale file is read before it is removed. Not measured.

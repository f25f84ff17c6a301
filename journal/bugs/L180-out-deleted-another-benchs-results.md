# L180: `--out` deleted another bench's results

**Status:** fixed

**Found by:** an independent tester of the clients.

**Showed:** `tine run --tests $b/tests.toml --out results $b/obj_dir/Vtb`, for two benches in turn, removed the first one's files. So did two lists for one bench, and two benches with no list.

**Cause:** the fix of [W120](W120-earlier-results-pass-for-new-ones.md) took runs of one user and name for one job. But the name defaults to the program's, which is `Vtb` or `Vtop` for most benches.

**Fix:** only a `--name` that this command gave is taken as the user's word. Otherwise, runs with lists must have the same paths of program and list, and share a test; runs with none must have the same program.
Another program at the same path may be a new build or another bench, so the earlier files are set aside. Where the paths differ, or are not known, as for `wait`, the files stay and are pointed out. At first those of other paths stayed in silence, which a tester of the fix showed to bring W120 back.

**Test:** `tests/commands/test_out_spares_the_users_files.py`: `test_another_job_of_the_same_default_name_keeps_its_files` and `test_a_program_that_was_built_again_deletes_only_under_a_chosen_name`.

**Cost:** A build in another folder leaves the last one's files, with a warning, unless it has a `--name`. `wait --out` now leaves, with a warning, the files of a test that has left the list, and those of an earlier build that had no list. Receipts gain two fields.

# W3110: a test runs with other keys, arguments, files or variables than its user gave

**Status:** open

**Known issue:** A bench still passes without a file that its list forgot if its own code names that file by a path outside the list's folder, or beyond the nearest 4,096 names; and a bench that collects every value of a plusarg gets an overriding one twice.

**Breaks:** P96

**Found by:** independent testers of the morning's reports and of admitted faults.

**Showed:**

1. Of two included lists that had keys and only included tests, the later one's `fail` and `args` replaced the earlier one's.
2. `--failed-in RUN -- +verbose` dropped that run's `+stress`, and passed.
3. A bench passed on zeros, since its list had forgotten `vectors.hex`.
4. A script ran its default suite with no warning, though the shell had `SUITE`.

**Cause:** 1: a file with no `[[test]]` of its own was taken for defaults. 2: the earlier arguments were only a default. 3: nothing knew that a plain run would have found the file. 4: only a bench's `getenv` was watched.

**Fix:**

1. A file that brings tests is a list. Where its keys may also be meant for tests beside it, the list is refused.
2. New arguments are added, as `tine rerun` adds them. So it is for a list that `--rank` wrote.
3. The job has digests of the names near its list, and a bench fails if it tries in vain to open one of those for reading, or looks for one and never makes it.
4. The client warns of each variable of its own that the command or a nearby script seems to read. A command's `getenv` makes no call that the kernel could see.

The client cannot list the whole host, so a path outside is known only if an argument or a variable has it, or `$readmem` complains of it. The doubled plusarg is [W321](W321-own-plusarg-loses.md)'s: nothing tells a plusarg that overrides from one that adds up.

**Test:** `test_what_reaches_a_test.py` in `tests/linux_commands`, and `test_random_trees_of_includes_agree_with_a_model` in `tests/commands/test_choosing_tests.py`. `test_a_bench_does_not_pass_without_a_file_outside_the_lists_folder` and
`test_a_bench_that_collects_a_plusarg_gets_each_value_once` are expected to fail.

**Cost:** A run of one short test took 55 ms of processor time against 47 ms with 5,000 files beside its list, and the same with none (medians of three, on a crowded host). A job has four bytes more for each name, up to 32 KiB. A test that is meant to run without a file that lies beside its list needs an `excuse`.

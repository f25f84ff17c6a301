# W3748: `pass` is met by the log of an earlier plain run

**Status:** fixed

**Found by:** an independent tester of the judge.

**Showed:** the list's folder has a `sim.log` with `TEST PASSED`. `vvp -n sim >> sim.log` prints `TEST FAILED`, and passes. So does a bench that appends to a log which is in its `files`.

**Cause:** only the bytes that `before` wrote are skipped, and not those of an image or an input.

**Fix:** a command's kernel keeps, for each file, how much is still as an image had it, and tells the node. A bench's runtime says when it opens an input without emptying it, and the node checks that the log still begins so. Those bytes meet no `pass`. A run keeps its own kernel and runtime, so saved runs replay as they did. A shared boot that keeps a given log fails, since its tests would not hear of that.

**Test:** `test_only_lines_that_the_test_wrote_meet_pass` in `tests/linux_commands/test_whose_text_is_evidence.py`: generated appends and rewrites by a bench, a command and an `after` step, against a model. Also `test_a_line_of_an_earlier_plain_run_does_not_meet_pass` in `tests/linux_commands/test_ends_of_simulators.py`.

**Cost:** two comparisons for each write of a command; not measured. A bench that keeps a given log gets a warning.

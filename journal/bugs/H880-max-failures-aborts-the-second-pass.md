# H880: `--max-failures` aborts the second pass of `--verify`

**Status:** fixed

**Found by:** a tester of [running tests](../live-tests.md), who worked from the manual.

**Showed:** A run with `--verify --max-failures 1` ended every test, the failing one last. It was then aborted, with exit code 4 and no answer.

**Cause:** The lead of the second pass counted failures afresh, and there the failing test ended before the other.

**Fix:** Failures stop only the first pass. In the second, `tine cancel --task` also says of a test that was cancelled in the first that it was; it had said that the test keeps its verdict.

**Test:** `tests/commands/test_running_tests.py::test_the_second_pass_of_verify_does_not_stop_at_the_most_failures`.

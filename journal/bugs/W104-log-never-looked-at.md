# W104: a test passed though its log or its golden file was never looked at

**Status:** fixed

**Found by:** An independent tester of Verilator benches. The manual admitted the misspelt log.

**Showed:** A name in `logs` that matched nothing gave a warning, and `*.log` not even that. A broken link in a folder of golden files was not compared.

**Cause:** An absent log was only a warning, and the glob was matched after Tine's own `stdout.log` had joined the files. `expect` listed its folders as inputs are listed, without broken links.

**Fix:** For programs of rules 14, logs are looked for among the test's own files, and a name without one fails the test. A broken link under `expect` refuses the list.

**Test:** `tests/semantics/test_verdicts_of_tests.py::test_a_misspelt_log_is_pointed_out`, `test_each_cause_of_failure_has_its_reason_and_loses_nothing` and `test_a_golden_file_whose_link_is_broken_refuses_the_list`.

**Cost:** A bench that makes its log only when it has an error must now always make it.

# B111: SystemC's threads cost quadratic time, which `timeout` does not count

**Status:** open

**Found by:** an independent tester of real benches

**Showed:** With SystemC 3.0.2, 1,000 live threads took 0.6 s of processor time. 10,000 took 61 s, and passed under `timeout = 15`; the plain build takes 0.6 s. 30,000 had not ended after 200 s. A test that leaks threads, with `timeout = 3`, was stopped after 160 s. Answers were right.

**Cause:** (from reading the code) By a profile, `PrivateBlocks::RemoveSpans` copies its whole set of intervals at each `mprotect` and discard, as does `Zero`. That is the node's time, which `timeout` leaves out on purpose.

**Test:** `tests/bounds/test_guarded_stacks.py`, which is expected to fail. It compares processor times, so it may pass under load.

**Breaks:** P98.

**Known issue:** Thousands of SystemC threads take quadratic time, which a test's `timeout` does not count; give the job a `--timeout`.

**In full:** Thousands of guarded stacks, as of SystemC's threads, take quadratic time, which a test's `timeout` does not count: about a minute for 10,000.

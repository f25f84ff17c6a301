# W124: `blame` and going back gave a false time or line

**Status:** a limit

**Limits:** P133.

**Found by:** an independent tester of the debugger.

**Showed:** `blame` missed an evaluation that threw. It left out `++x`, a `for`'s head, a task's output, an included file and a port by position, and for a struct's member it named another module's line. With ccache, lines and bounds came from another checkout. `reverse-until` skipped the latest time. A second context gave false times.

**Cause:** An evaluation ended only by returning. The RTL's scanner knew only plain statements, and fell back on all modules. The link trusted the folder that an object names. `reverse-until` always left out the latest evaluation. All contexts store their time in one variable.

**Fix:** Unwinding ends an evaluation. The scanner knows those writers, and has no fallback. A link in Verilator's own folder reads that folder. The latest evaluation counts once the time has moved on.
Each evaluation reads the time from its model's own context, for `max_time` and `branch_at` too. While that stays 0, another that the bench advances counts, as before. Models that take turns at different times need `--evaluations`.
What is left is in programs that are already saved: they hold no RTL, and their runtime is the old one.

**Test:** `tests/debugging/test_blame_and_ends.py`, which fails without the fix. `tests/debugging/test_whose_time.py`.

**Cost:** None measured.

**A tester of the fix** found that each change of context forgot the time that the bench had advanced. A sound test failed `max_time`, a first evaluation was dated 0, and one untimed helper model ended all dating. Now a model at 0 keeps that time if its context has never had a model, or dated the last evaluation. Another model's context that is merely ahead does not date its first evaluation. `tests/debugging/test_contexts_at_zero.py`.

**Why it is a limit:** Those programs are saved, and cannot be built again. No test has such a run with a Verilated model. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out).

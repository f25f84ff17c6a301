# W204: destroying a model makes the runtime forget a separate context's time

**Status:** open

**Breaks:** P133.

**Known issue:** If a model's own context stays at 0 while the bench advances another, an evaluation just after that model is destroyed and made again may be dated 0. Advance the model's own context, or use `--evaluations`.

**Found by:** an independent tester of the debugger.

**Showed:** With a context that only keeps time, `peek` said "at time 0" after a temporary model of that context. A model that was made again was refused, as if the time had gone back.

**Cause:** `__tine_model_ends` forgets the last advanced context, so that the next scenario does not start at this one's time. It cannot tell whether that context lives on.

**Fix:** A context is not forgotten while it dates a live model, which mends the temporary model.

**Tried:** (50bc0ce5) reporting a context's destructor, and until then giving the next model of the same context the time that dated the last. A tester's second scenario, with a clock of its own, then began at the first one's time and failed `max_time`.
At that evaluation the two benches look alike, and a false verdict is worse than a false date, so it was undone.

**Test:** `test_the_time_outlives_a_model` in `tests/debugging/test_contexts_at_zero.py` is expected to fail. The test before it fails without the fix.

**Cost:** None.

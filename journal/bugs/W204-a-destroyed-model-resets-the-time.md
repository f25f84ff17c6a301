# W204: destroying a model makes the runtime forget a separate context's time

**Status:** fixed

**Found by:** an independent tester of the debugger.

**Showed:** With a context that only keeps time, `peek` said "at time 0" after a temporary model of that context. A model that was made again was refused, as if the time had gone back.

**Cause:** `__tine_model_ends` forgets the last advanced context, so that the next scenario does not start at this one's time. It cannot tell whether that context lives on.

**Fix:** A context is not forgotten while it dates a live model, which mends the temporary model.

**Tried:** (50bc0ce5) reporting a context's destructor, and until then giving the next model of the same context the time that dated the last. A tester's second scenario, with a clock of its own, then began at the first one's time and failed `max_time`.
At that evaluation the two benches look alike, and a false verdict is worse than a false date, so it was undone.

**The last fix:** Since they look alike, neither gets a date. If a model that another context dated is destroyed, and the next evaluation is at 0, the task is marked as having several times. Commands then ask for `--evaluations`.

**Test:** `test_a_model_that_is_made_again_gets_no_false_time` in `tests/debugging/test_contexts_at_zero.py`, and the test before it.

**Cost:** None.

# W204: destroying a model makes the runtime forget a separate context's time

**Status:** fixed

**Found by:** an independent tester of the debugger.

**Showed:** With a context that only keeps time, `peek` said "at time 0" after a temporary model of that context. A model that was made again was refused, as if the time had gone back.

**Cause:** `__tine_model_ends` forgets the last advanced context, so that the next scenario does not start at this one's time. It cannot tell whether that context lives on.

**Fix:** A context is not forgotten while it dates a live model, which mends the temporary model. When the last model ends, the runtime remembers which context dated it.
The next model of the same context goes on from that time, unless either context has been destroyed since, which the compiler now reports.

**Test:** `test_the_time_outlives_a_model` in `tests/debugging/test_contexts_at_zero.py`, and the test before it, fail without the fix. The one after it checks that a destroyed context's time is not used.

**Cost:** One call for each destroyed context. A program gets the fix when it is built again.

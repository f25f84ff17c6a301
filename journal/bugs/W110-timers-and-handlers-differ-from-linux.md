# W110: Timers and handlers differed from Linux

**Status:** fixed

**Found by:** independent testers of the core and of interrupted tests

**Showed:** An `alarm` that came due during the last join never fired. One with a handler killed a task inside `system`. A handler's rounding mode and flags stayed after it.

**Cause:** A join only cut the slice, and no tick followed. The child of `fork` or `posix_spawn` kept its parent's timers. Only the mask was saved around a handler.

**Fix:** A join looks at the timers and delivers as it ends. That child has no timer or pending signal. A handler starts with the default floating-point state, and the former one is put back.

**Test:** `tests/semantics/test_interruptions.py::test_a_handler_disturbs_nothing` and `test_a_timer_that_came_due_in_the_last_join_fires`; the case `StartToolsUnderTimer` of `tests/semantics/test_beside_tools.py`.

**Cost:** Up to two traps for each handler, where the floating-point state is not the default. Not measured.

# W106: A preemption fired a watchdog on processor time

**Status:** fixed

**Found by:** an independent tester of the core

**Showed:** A test that had used 1 s failed by its `ITIMER_VIRTUAL` of 20 s, after another job had taken its slot for 25 s.

**Cause:** Processor time was worked out from the logged real time.

**Fix:** It is a logged value of its own: what the sandbox has used since the task's last reading. A checkpoint carries what has not been read yet. `clock`, `times`, `getrusage` and the timers all go by it. Programs of earlier rules keep their own runtime, and must be built again.

**Test:** `tests/semantics/test_interruptions.py::test_waiting_is_not_processor_time`.

**Cost:** Each fresh reading of processor time is one more call of the node, and one more entry in the log. A loop that reads it makes 100 to 1,000 a second. A log of an earlier release cannot serve a rebuilt program that reads it.

**The first fix was wrong:** an independent tester of it found that `times()` returned processor time, and not the time that had passed. That is mended. `test_elapsed_time.py`.

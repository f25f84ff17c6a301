# W121: looking at a run changed the answers about it

**Status:** fixed

**Found by:** an independent tester of the debugger.

**Showed:** With a traced wire that reads an associative array, `wave` showed false values, and so did `peek` and gdb afterwards. If time began again with a new context, `peek --time` answered otherwise after a `peek --end`.

**Cause:** Verilator 5.006's trace functions call `VlAssocArray::at`, which adds a missing key, and that replay's checkpoints were cached. And the search for a checkpoint took time only to rise.

**Fix:** A replay takes no checkpoint once it has called a trace function. The compiler makes `at` return the default value while the probe looks. For a model compiled earlier, the probe refuses if tracing has changed the heap's count of bytes. Spoilt checkpoints are of another build, so they are never used.
The runtime keeps the highest time so far, and a checkpoint counts as before T only if that is. A replay that sees the bench's own time go back takes no more checkpoints. `wave` and `diff` refuse a time that goes back even if no signal changes then.
The run asks for a bench's own time if the compiler has seen that the function only reads globals, or if `max_time` asks anyway. To call any other could change or crash the task.
A checkpoint whose runtime did not know the time is not used to find one.

**Test:** `tests/debugging/test_looking_changes_nothing.py`, all of which fails without the fix.

**Cost:** A comparison and at most one call of the bench's function in each evaluation; not measured. Without `max_time`, a bench whose time is behind a pointer is replayed from its beginning, on one core, for `--time`, `--from`, `--to` and `diff`. So is any program of rules 13. A `wave` of traced signals leaves no checkpoints in the times that it covers. A saved run with such a wire has only `peek` and `blame` of what its model holds.

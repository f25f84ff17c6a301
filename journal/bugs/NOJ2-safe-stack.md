# NOJ2: `-fsanitize=safe-stack` made children conflict

**Status:** fixed

**Found by:** a tester of the clients

**Showed:** Two children that each had a local array "both wrote heap".

**Cause:** Such locals are on a second stack, which is allocated once and so is the same memory in every task.

**Fix:** The flag is refused, like the other sanitizers that cannot work.

**Test:** `ClangCommand.RefusesWhatWouldMakeAllTasksConflict`.

**Cost:** A program that never forks can no longer be built with it either.

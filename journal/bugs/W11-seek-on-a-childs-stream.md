# W11: a seek on a child's stream gave its parent the wrong data

**Status:** fixed

**Showed:** After `fseek` or `seekg` on a stream that a child had opened, reads gave other bytes and writes were dropped.

**Cause:** Only reads and writes asked whether a descriptor was a child's. The other calls gave EBADF, which streams swallow.

**Fix:** The one function that looks a descriptor up fails the task, so every call does. Closing and syncing succeed, and `freopen` works, as
documented: they had returned errors.

**Test:** `tests/programs/files/every_use_of_a_childs_file_fails.cc`, `tests/programs/files/childs_stream_can_be_closed_or_reopened.cc`, which fail at
04c87ab.

**Cost:** none.

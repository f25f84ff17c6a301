# NS2: a configuration file that never ends hung the command

**Status:** fixed

**Showed:** `tine node --config` did not return, given `/dev/zero` or a FIFO with no writer.

**Cause:** small files were read with no bound, and opening a FIFO waits for a writer.

**Fix:** one of over 32 MiB is refused, and the opening does not wait.

**Test:** `tests/bounds/test_host.py::test_a_configuration_that_never_ends_or_never_begins_is_an_error`.

**Cost:** none.

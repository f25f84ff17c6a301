# H24: commands died of uncaught exceptions, or hung for lack of threads

**Status:** fixed

**Showed:** `cluster init --etcd http://`, and a relative `--etcd-cacert` in a removed folder, ended in SIGABRT. So did `tine run` with room for a few threads; with a few more it hung.

**Cause:** two calls that throw; threads that were started with no handler, and others that were waited for without end.

**Fix:** the two flags are bad usage. A command waits 10 s for a thread, then says which limits to raise and exits with 4. So does, at once, any process that fails to start a thread elsewhere, such as a node that is starting. A running node still waits.

**Test:** `tests/commands/test_cli.py::test_bad_flags_for_a_sites_etcd_are_bad_usage`; `tests/commands/test_stopping.py::test_a_command_that_is_out_of_threads_says_so`, which fails at 04c87ab.

**Cost:** none.

# B5: `--timeout` and `cancel` did not stop a run with large outputs

**Status:** fixed

**Showed:** a run with 60 sparse files of 32 GiB, or one `tine::output` of 256 GiB, went on for minutes.

**Cause:** stopping an attempt only killed its sandbox, which a node inside one call did not notice. Copying the outputs to the vault had no stop token, and without a cluster nothing watched the time by then.

**Fix:** an attempt looks at its token for each blob that it stores, each piece of a file that it reads and each piece of text that it publishes. The copying takes a token, and is watched like the root.

**Test:** `tests/commands/test_stopping.py::test_a_timeout_stops_a_run_with_large_outputs` and `::test_cancel_stops_a_run_whose_outputs_are_being_saved`, which fail at 04c87ab.

**Cost:** one more thread for a run without a cluster.

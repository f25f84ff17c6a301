# B7: a job was aborted for a client that never left

**Status:** fixed

**Showed:** after its lead had been paused for 25 s, the waiting `tine run` was told that it was gone.

**Cause:** the lead counted its own pause as the client's silence.

**Fix:** the client's 20 s start again whenever the lead has been held up for 2 s, or is out of touch with etcd.

**Test:** `tests/commands/test_stopping.py::test_a_lead_does_not_take_its_own_pause_for_its_clients_silence`, which fails at 04c87ab.

**Cost:** a client that has really gone is missed later, after such a fault.

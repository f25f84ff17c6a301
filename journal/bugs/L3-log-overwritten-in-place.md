# L3: a member's log went back in place under a paused node

**Status:** fixed

**Showed:** that member elected a leader with two that lagged, and a run got a second answer.

**Cause:** a log counted as whole if it had the same inode and sound checksums, wherever it ended.

**Fix:** the node shares etcd's own descriptor of the log, and the records must end at its offset. If it has none, the member needs a proof.

**Test:** `tests/one_answer/test_paused_members.py::test_a_member_whose_log_went_back_under_it_does_not_elect_with_two_that_lag[in place-pause]`, which fails at 04c87ab.

**Cost:** where `pidfd_getfd` is forbidden, a member whose etcd has ended waits as one that has restarted does. The systemd unit allows that call.

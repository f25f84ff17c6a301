# NL3: after `recover` beside a lasting cut, new jobs wait for over half a minute

**Status:** open, not tried

**Showed:** of 3,000 fresh unclean seeds from 52700000, at 169d3c4, two failed: 52700055 and 52701176, "a small job was slow". So did 41000001 of 600, earlier. Nothing was lost or denied.

**Cause:** in both traces, members are cut off for good, etcd waits for them, and the administrator uses `recover` and drains them. Seats then take over 20 s to move. We take it that jobs are refused meanwhile by the rules of [L7](L7-recover-undone.md) and [NY3](NY3-jobs-beside-the-old-members.md); the refusals themselves were not traced.

**Fix:** none yet.

**Test:** `tests/test_admitted_holes.py::test_small_jobs_are_quick_after_recover_beside_a_lasting_cut`, which is expected to fail. Any change reshuffles a seed, so its passing would show nothing.

**Cost:** none.

**Known issue:** After `tine cluster recover` while members of etcd are still cut off, new jobs can be held up for a minute or so, until other nodes have taken their seats. Try again then.

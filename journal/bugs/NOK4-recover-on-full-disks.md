# NOK4: `recover` failed on disks that jobs had filled

**Status:** fixed

**Found by:** a tester of [NOI5](NOI5-full-disks-end-etcd.md)'s fix.

**Showed:** after a power cut, one node of three stayed away. etcd could not start over on the full disks of the others, so nothing could be purged.

**Cause:** a new log allocates 64 MB, while the old one kept what etcd had allocated for it.

**Fix:** a member first gives back the unused part of the old log, and its spare room: when it starts over with little room, and whenever it sets a log aside to rejoin. If it cannot start over, its log now says why.

**Test:** `tests/durability/test_full_disks_and_etcd.py::test_etcd_can_start_over_on_full_disks`, which fails at 17e3f3b.

**Cost:** none.

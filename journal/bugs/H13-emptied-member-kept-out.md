# H13: an emptied member could not rejoin beside a slow one

**Status:** fixed

**Showed:** its etcd ended again and again with "error validating peerURLs", for as long as another member's disk hung.

**Cause:** a new etcd believes the list of members of the first that answers, and the slow one's was stale. After three tries the learner took a new id, which that one had again not heard of.

**Fix:** the learner keeps its id, and says that it is turned away. A member that is no part of the quorum then stops its etcd for 5 s, from a thread that touches no disk.

**Test:** `tests/progress/test_etcd_members.py::test_an_emptied_member_rejoins_beside_one_whose_disk_hangs`, which fails at 04c87ab.

**Cost:** the lagging member's etcd restarts. Members' announcements have one more field.

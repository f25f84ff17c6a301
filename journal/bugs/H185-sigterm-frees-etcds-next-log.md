# H185: a member that got SIGTERM lost the room for etcd's next log file

**Status:** fixed

**Found by:** a reader of the journal's admitted holes (A41)

**Showed:** etcd was sent SIGTERM, and the disk was filled before it started again. It never got its next log file, which it needs once the present one is full.

**Cause:** etcd allocates that file ahead, and deletes it when it ends in good order.

**Fix:** the member keeps a hard link to the file, and drops that just before it starts etcd. [H188](H188-room-that-others-can-take.md) has what is left of A41.

**Test:** `tests/durability/test_full_disks_and_etcd.py::test_a_member_that_got_sigterm_has_room_for_its_next_log_file`, which fails without the fix.

**Cost:** such a member keeps 64 MB while it is stopped, as one that was killed does. A copy of its folder that ignores hard links is that much larger.

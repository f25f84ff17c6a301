# H188: the room that etcd counts on can be taken

**Status:** open

**Found by:** a reader of the journal's admitted holes (A41)

**Showed:** the room for etcd's next log file was freed, as it is just before etcd starts and by `cluster down`, and the disk was filled. etcd did not get it back.

The vault's part did not show: with each vault's reserve deleted and the disks filled, a small run was removed and purged in 5 tries of 5. A file system that copies on write, and a file of 200 GB, were not tried.

**Cause:** room is handed over by freeing it, so any writer can take it first.

**Tried:** only [H185](H185-sigterm-frees-etcds-next-log.md). etcd would have to be handed the allocated file itself, with proof that it was never written; there was no time for that.

**Test:** `tests/durability/test_full_disks_and_etcd.py::test_a_member_that_got_sigterm_has_room_for_its_next_log_file[True]`, which is expected to fail.

**Breaks:** P69.

**Known issue:** If another program fills a node's disk while etcd is stopped or starting, that etcd may exit; free some space.

**In full:** If something else fills a disk while etcd starts, or after `cluster down`, that member may end when its log file is full, until other files are deleted.

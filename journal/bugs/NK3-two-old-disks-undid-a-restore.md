# NK3: two old disks put a restored run back in the bin

**Status:** fixed

**Showed:** a run came out of the bin. Its entry in a site's etcd was damaged, two holders got disks from before the restore, and the third was down. `wait` said that there was no such run.

**Cause:** a holder mended the entry from a binned copy once most holders agreed.

**Fix:** a binned copy is put back only once every node that has not been removed has been asked about later restores.

**Test:** `tests/one_answer/test_denials.py::test_two_old_disks_do_not_mend_an_entry_as_it_was_in_the_bin`, which fails at cb8a028.

**Cost:** while such an entry is damaged and any node is down, `ls` exits with 4. Start that node, or remove it.

# A5: a long file was saved in TINE_HOME without being read

**Status:** fixed

**Found by:** an independent reader of the journal.

**Showed:** The disk spoilt a long file's spool while its run went on. The run was `ok`, and a later `wait --out` could not give the file.

**Cause:** The vault took the spool over as it was.

**Fix:** Each such file is read back from the disk, past the page cache, before the run is saved. One that is not whole is saved like a short file, for which its task runs again.

That TINE_HOME has one copy and no bin is what it is for: a run there is reported as "not acknowledged", and later damage is an error that names the file.

**Test:** `test_a_long_file_that_the_disk_spoils_during_its_run_is_made_again` and `test_a_disk_that_fills_during_a_long_file_aborts_its_run_and_harms_no_other`, in `tests/semantics/test_long_files.py`.

**Cost:** one more reading and hashing of each long file, at the end of a run without a cluster. Not measured.

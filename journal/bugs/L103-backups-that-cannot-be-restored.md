# L103: a backup that succeeded cannot be restored

**Status:** fixed

**Found by:** an independent tester of backups

**Showed:** Each export exited with 0, and the import failed: after one bit of a shared file had rotted, even for runs that were added later; for a list of outputs of over 256 MiB; and under `ulimit -n 1024`. An import also held over half of a backup in memory.

**Cause:** The export never ran the reader, and judged a file by its size. Only the reader had the bound on the list. The import used the class that reads a job's inputs, which keeps 256 files open and each file's last chunk in memory, once for each of eight threads.

**Fix:** Every export is read back with the import's checks, and each `export --all` hashes the whole backup ([A7](A7-damaged-backup-stays-damaged.md)). Writer and reader share one function that checks a manifest, whose bound is that of any record, 2 GiB. An import keeps only hashes of the shared files, up to 32 MiB a thread, and opens a file for each read. The format is unchanged, so earlier backups can be read.

**Test:** `tests/durability/test_backups.py`: a wrong bit, a list of over 256 MiB, and an import with 128 descriptors.

**Cost:** An export reads and decompresses all that it wrote, and loads the input log. Not measured.

## Found by an independent tester of that fix

**Showed:** A regression. If the folder had a whole export of a run that the cluster no longer had, each `export --all` exited with 4, called that file damaged, and advised deleting it.

**Cause:** The check demanded the shared files of every export, though a whole one has them inside.

**Fix:** It goes by the export's kind, as an import does.

**Test:** `test_a_whole_export_in_the_backups_folder_is_not_called_damaged`, in `tests/durability/test_backups.py`.

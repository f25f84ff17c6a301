# W3746: forgotten files in the list's folder are missed, and `remove_all` fails a sound bench

**Status:** open

**Found by:** an independent tester of the judge.

**Showed:** a bench passed without a file beside its list if it opened that by an absolute path, found it by `glob("*.hex")`, or it was called `program.v`. And one that called `remove_all("waves")` and made it again failed if a plain run had left that folder, where 0.7.0 passed it.

**Cause:** only relative names were digested, and no `*.v`. A listing notes nothing. `remove_all` opens its folder, which counted as a read.

**Fix:** in part. `remove_all`'s open is no read, and `*.v` are among the names. To digest absolute names would double that part of a job, and fail a bench that tries such a path before the file that it was given. A listing would have to be compared with the submitter's.

**Test:** `tests/commands/test_forgotten_files.py`. The absolute path and the glob are expected to fail.

**Cost:** none.

**Breaks:** P96.

**Known issue:** A bench passes without a file beside its list if it opens that by an absolute path, finds it by listing a folder, or it is named like a source, such as `*.sv` or `*.h`.

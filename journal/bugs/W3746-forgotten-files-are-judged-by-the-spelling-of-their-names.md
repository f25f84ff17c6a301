# W3746: forgotten files in the list's folder are missed, and `remove_all` fails a sound bench

**Status:** open

**Found by:** an independent tester of the judge.

**Showed:** a bench passed without a file beside its list if it opened that by an absolute path, found it by `glob("*.hex")`, or it was called `program.v`. And one that called `remove_all("waves")` and made it again failed if a plain run had left that folder, where 0.7.0 passed it.

**Cause:** only relative names were digested, and no `*.v`. A listing notes nothing. `remove_all` opens its folder, which counted as a read.

**Fix:** none yet.

**Test:** `tests/commands/test_forgotten_files.py`, which is expected to fail.

**Cost:** none.

**Breaks:** P96.

**Known issue:** A bench passes without a file beside its list that it opens by an absolute path, finds by listing a folder, or that is named like a source, such as `program.v`; and `remove_all` of a folder that a plain run left fails it.

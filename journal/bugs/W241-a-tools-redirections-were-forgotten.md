# W241: the runtime forgot the files that a tool's redirections opened

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** In a direct start, `popen("z3 -in < bad.smt2")` and then an `ifstream` on another file fed z3 that other file. A test whose own input the boot's tool had read was not refused, and passed.
A child's `> /tmp/answer` did not come with the join, and a later round that emptied that file failed as if it were stale.

**Cause:** The files are opened in the forked process, whose stores are all undone at its exec. The runtime's tables of files are among those. The node kept what the opens did, and the parent rebuilt only the descriptors.

**Fix:** The forked process notes each path that it opens or looks up, and its parent uses them again, in order. Files that the first opens made are removed just before, so that the second make them.
To put the opens off until then was weighed, but a forked process may open or `stat` what it has just made.

**Test:** `tests/semantics/test_redirections_of_tools.py`. Six of its first nine cases fail without the fix; the others are sound programs that lie near.

**A tester of the fix** found that it dropped an `O_APPEND` that `fcntl` had set, and failed `cat < file > file`. That flag now comes back, and the files stay open until all are. Three more cases show those.

**Cost:** Each such file is opened twice; not measured. Over 256 paths between a fork and its exec are refused. A program gets the fix when it is built again.

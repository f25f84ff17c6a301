# L178: a direct start loses part of a file that one task writes while another removes or renames it

**Status:** fixed

**Found by:** a tester of the fix of [A28](A28-small-differences-from-linux.md), which caused it. No release had it.

**Showed:** A child wrote "FAIL: 3 errors; PASS" to a file that its sibling renamed. The folder got "PASS", with exit 0. An append beside a removal lost the old bytes,
which the root still read. A root that renamed a file before the writer's join read bytes by the new name that the folder did not get.

**Cause:** A child's removal came to reach the folder, and nothing compared it with the writes of tasks beside it. Also, a child renames by copying, and its record of that write
outlived the name, so it was used for another task's output. That cut a file even with no race: a grandchild renamed it, and its parent wrote it after the join.

**Fix:** A will lists the names that the child wrote, and those of the user's files that it moved. The join compares them with what the parent did or joined since the fork, and logs a dispute.
The command then refuses by name, and changes nothing. A child takes back its record of a write when the output loses its name. The command also refuses a write by a child's tool to a name that has since lost or gained a file.
Failing the parent at the join was weighed, but a failed task's files are delivered. Tasks that each only remove or rename one file lose nothing, and go on working.

A tool's file is opened between fork and exec, whose memory is undone, so the join did not know of that write. Since the fix of W241, the parent opens it again when the tool starts.

**Test:** `tests/commands/test_direct_start_disputes.py`.

**Cost:** In a direct start, each child that writes a file leaves a will with its path. The program runs to its end before it is refused.

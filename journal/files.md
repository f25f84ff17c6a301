# Files that lose their names, and text that is sent to a file

**The problem.** Programs written by others found three silent errors. A refused `rename` deleted its target. A file that was
unlinked while open became `/dev/null`, so the usual temporary file read back empty. And a root that sent its stdout to a file
made every child that printed a second maker of that file.

The first two had one cause: the node knew a file only by its name in `/out`, and the runtime built the rest from copies and
removals. Reading for that cause found four more. `renameat2` ignored its flags, and so replaced a file under `RENAME_NOREPLACE`.
A file that a rename replaced while it was open was lost as well. `F_SETFL` ignored `O_APPEND`. A read-only shared mapping
went on showing old bytes after a `write`.

**Nameless files.** Compared by argument.

| How | Verdict |
|---|---|
| Inodes, and a table of names, in the node | The honest model, but conflicts and results are by name, and both would need translating |
| Keep an unlinked file's bytes in the task's own memory | A temporary file of gigabytes would be copied, and count against the heap |
| **A second kind of name, which is inherited and never merged** | Chosen. To unlink is to rename to such a name, and the last close removes it |

The node now renames in one step, and copies nothing. `/tmp` came with this for a few lines, and `tmpfile` needs it. A child that
changes an inherited scratch file copies all of it first, since a file's chunks must have one origin. A stale shared mapping is
now a failure that says so; making such mappings work is left for later.

**Redirected text.** Our first idea was that every child writes to streams of its own, and that the parent's runtime copies them
to its descriptors after the join. That is wrong twice. A program that keeps `dup(1)` to report progress would have those lines
sent to the file too. And after a conflict the parent never runs again, so the text of the children before it would be lost. So a child has two
more streams, only for a descriptor that was a file at the fork, and the node appends them at each join to where the parent has said.
A program that never redirects makes no extra call.

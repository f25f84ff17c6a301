# How a direct start changes its user's folder

**The problem.** Ten reproducers ([L105](bugs/L105-a-direct-start-destroys-files.md), S104, W115) had one cause. The command had only the run's outputs and a set of removed names. That cannot tell
writing through a link from replacing it, an append from a rewrite, or a rename from a copy.

| Option | Verdict |
|---|---|
| Make each call on the host as it happens | Not built. An attempt that is lost repeats its uncommitted calls, perhaps differently, and a child would see its siblings' changes |
| Have the command remember the changes as it is told of them, as it did for removals | Not built. It hears from lost attempts too, and cannot tell tasks apart |
| Keep the changes in a hidden output, to which children append | Not built. An aborted run loses the root's files, and that is when the rename of a log matters |
| Log each change, and read the saved input log at the end | Chosen. The log has each task's one true history, and no format changes |

**One name for each file.** The runtime resolves links, so two spellings of a path are one output. A place outside the folder needs an output's name too, and gets `.tine-linked` and its absolute path.
The host's folder stays as it was during the run, so the runtime keeps a map from each path to the one that the host has for it.

**Contents are not logged.** A file is written once, at the step where it was first opened, with its last contents. So it is whole before any later step can remove the file that it came from.
Drafts that are renamed into place were rejected: they break hard links and other processes' descriptors. Room is reserved before a file is overwritten.

**Children.** Rule 8 merges only their outputs, and the root goes on seeing what a child removed. To apply such a removal would contradict what the root was told. So a child's
notes say only how each output came to be: appended, rewritten, or put in the place of a name that it had freed.

**Wrong guesses.** All eleven reproducers held on the first build, while 33 of the first 41 seeded comparisons with a plain build failed: `EACCES` for `ENOTDIR`, and an abort on listing a new folder.
Of 400 seeds, one then found that a `chmod` was not seen through a hard link. `getcwd` was to stay `/out`, but `realpath` works out `..` from that text, so it now gives the host's path.

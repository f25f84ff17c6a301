# An incomplete answer exits with 2

**The problem.** `blame`, `diff` and `replay` each had cases that they could not cover. Each case had its own warning, or none, and most exited with 0 ([A24](bugs/A24-diff-passed-over-signals.md), [A25](bugs/A25-blame-missed-writers.md),
[W200](bugs/W200-a-netlists-flip-flops-were-dropped.md)). A script took those for whole answers.

| Option | Verdict |
|---|---|
| Cover every case | The record cannot tell a moved block from one that was used again, or say where an ancestor sent a stream. Old programs lack the names |
| Refuse, with no answer | The part that can be answered is usually what the user wants |
| Answer, name the gaps, and never exit with 0 | Chosen. One list, `Omissions`, and one function that turns it into an exit code |

A difference that was found still exits with 1, since no gap can undo it. A search for siblings found three more gaps in `replay --task`: what the task appended to an inherited file, files that the record
lacks, and a task with more than eight streams.

**Seeds** ([W331](bugs/W331-diff-compared-different-seeds.md)). Two nights always have different seeds. To exit with 2 whenever they do would also hit every directed test, which compares well. Entropy is not in the input log, so
steps and records gained one flag that says whether the task drew any. A listed test of which that is not known, as in a run of an earlier release, is taken to have drawn.

**Guesses that went.** A changed task kept its recorded children if a hash of its allocations and the return addresses on its stack still fitted, and waited up to 10 s to find out ([A23](bugs/A23-children-do-not-see-gdbs-changes.md)).
Now its later children always run anew. A model that is made again at time 0 may be a new scenario or not, so it gets no date at all ([W204](bugs/W204-a-destroyed-model-resets-the-time.md)).

**`stepi`** ([A57](bugs/A57-smaller-breaches.md)). gdb's protocol names one watchpoint in a stop, so a second takes a stop of its own, and gdb counts that as a step. Taking the step first would lose a value if the next instruction
writes the same place, and the stub cannot tell a user's step from gdb's own step over a breakpoint. So a hook before `stepi` and `nexti` first has the other hits reported.
A hook after the command, which made up the lost steps, was built first. At gdb's prompt that runs while the task is still moving.

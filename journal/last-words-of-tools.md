# When a tool's reply may be believed

**The problem.** A wrapper script prints "Killed" or "not found", and only then exits with the code that says so. By that time the task may have read the line, failed, and committed both
([W101](bugs/W101-a-fault-changes-the-answer-of-a-test-with-a-tool.md)). Only the last option was built.

| Option | Why not |
|---|---|
| Hold stderr back until the next stdout | After `2>&1` they are one stream, and a wrapper may complain on its stdout |
| Wait a few milliseconds after each reply | A test makes millions of exchanges, and on a busy host no such time is enough |
| Trace the tool's processes, and see a death before its parent does | "Not found" has no death, and a wrapper may kill its own solver on purpose |
| Hand the reply over at once, and confirm the tool before the log is committed | |

Nothing leaves an attempt before a commit, so an attempt that read last words is simply lost. Commits are rare, and can afford a look at `/proc`. A tool is confirmed when it has exited soundly, or when two looks
in a row find all its threads blocked with the same processor time. A wrapper on its way out is runnable, however busy the host. So only two cases need a bound: a tool that works on, for 0.2 s of its own
processor time, and one that sleeps, for 3 s. A wrapper that takes longer than that between its complaint and its exit cannot be told from a solver that has printed a warning.

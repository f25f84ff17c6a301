# Loading large programs

**The problem.** A night has up to 900 programs of up to 300 MB, most of which is debug information, and any may run on any of 400 nodes. Each node fetched all of each file, held it in memory, and did so again after a restart.
[NPG1](bugs/NPG1-a-burst-of-one-program-was-aborted.md) had made runs of *one* program share it. But a burst of different ones still passed `--memory`, and then a job was aborted with no fault.

Only the chosen options were built.

| Question | Option | Verdict |
|---|---|---|
| How does debug information stay behind? | The client splits the file | A new field in the job, and nothing for saved runs |
| | Strip it on the node | The ELF header is loaded, so a program could see the change |
| | **Read the headers, and then only the ranges that are needed** | A file is already a tree of chunks, so nothing that is stored changes |
| And the line tables? | Fetch them when a task fails | A failure's reason is part of the answer. It would then wait for the network inside a fault's handler |
| | **Always** | `.debug_str` comes too only if a line table names its files there, which clang and GCC do not |
| What outlasts a restart? | The finished image, under a checksum | A byte that changed in memory before the sum was made would be believed for a week |
| | **The chunks, each under the hash that the job gives it** | Nothing need be synced or locked. Since rules 11 the link does the scan, so the rest of loading is a copy. For rules 10 the scan's result is kept too, sealed with the build |
| Who waits when programs fill half of a node? | Every task | Two jobs that each hold one node, and have a child waiting on the other, would wait for ever |
| | **Only a root** | A job that has not begun holds nothing, and one that has can finish on its lead. A worker gives the task back, at no cost in attempts, and takes no more of that run's for 10 s |

A root whose run has lost a lead is the exception, since its program may be held on other nodes. It waits only while another root runs on its node.

## What is left

- A holder of the program still stores all of it, so that it can be debugged.
- Waiting roots have no order, so a very large program can be overtaken by smaller ones. Only the lead's log says what such a job waits for.
- The disk's cache is trimmed only when a program is loaded. Until then it may keep the program of a run that was purged.
- The scan of a program of rules 10 takes ten times its code, and that is not counted in deciding who waits.

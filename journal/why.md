# Naming a failure's cause by trials

## The problem

A trial of 0.6.0 on four public designs found each planted bug with `tine diff` in under 10 s, but only because the user had kept last night's programs. Tine had saved them, and no command could run them anew.
And `diff` of two nights compares two seeds, so it names signals that have nothing to do with the bug.

## A test has three parts

Its program (for a command, its images), its inputs and its seeds. `tine rerun` makes a run of one test with each part from any saved run, and `tine why` is a search over such runs.
A cause is named only from two trials that differ in one part, of which one passes and the other fails with the same error.

| Option | Why not, or why |
|---|---|
| Bisect over each night's whole definition of the test, then split the one change that is found | Simple, and sound when new firmware needs new RTL. But with stimulus that is generated each night, it names the night whose stimulus first met the bug, and not the build that brought it |
| **Vary the program first, with tonight's inputs; vary the inputs only if the last good program fails too** | Chosen. It names the build in that case. Old inputs with both programs cover the case of firmware that needs new RTL |
| Stop at "a new seed found an old bug" | The next question is always which build, and one more round answers it. So the search goes on |
| Believe the failed run, and spare the trial that repeats it | A bench that seeds itself from the clock would have some build blamed by chance. That trial runs beside the others, so it costs no wait |
| Give trials the failed run's input log, so that such a bench repeats | A test that passes runs longer than one that failed, and Verilator's summary reads the clock at the end. Each passing trial would be aborted for lack of an entry |

Two errors are the same if their signatures are, **but for lines' numbers**. The first plan used the morning report's signatures as they are. But any edit above an assertion moves it, and then every older build had "another error".
The price is that two bare assertions in one file look alike, so the other line is always quoted.

## Rounds, not steps

The aim is 30 s and five runs of the test, and comparing signals takes two or more of those. Bisecting ten builds one at a time takes up to five trials besides. So four run at once.
The record says where to look first: the last good run and the one after it decide most cases in one round. With no pass known, places are spread geometrically back from the first failure, since a year-old program seldom runs today's test at all.
The unit test finds every first bad run of 10 in two rounds, and of 365 in six.

Each trial is a process. Threads were the first plan, but a process's memory budget is its only one, so it cannot host two runs. Detached runs would have had to fork a process that already had threads from comparing signals.

On VeeR EH1 and Hummingbird E203, one round decided, and the whole search took about three times as long as the test ([the figures](../docs/why.md#how-long-it-takes)). The builds before the bug differed in comments,
and those after its first only in a symbol of the link. Neither design was built for tracing, so Verilator had optimised the faulty wire away. The first signal was the nearest that it kept, and its lines lead to the ALU but do not include the faulty one.
Two earlier bugs in E203's shifter never made CoreMark fail, and were replaced.

## Drivers first

| Option | Why not, or why |
|---|---|
| Order the differing signals by when they were stored, in a replay | It needs nothing from the link. But a signal may differ because it was *not* stored, traced wires are worked out afterwards, and Verilator copies expressions |
| Keep the design's graph in the program | It could mark the roots exactly, at the size of a netlist in each program |
| **Keep one number for each variable** | Chosen. The link already reads Verilator's tree for `blame`'s lines. It now also notes what each assignment and its conditions read, and ranks the strongly connected components |

A register depends only on its events here. With its data inputs too, nearly all of a processor would be one ring.

## Where a diagnosis is kept

The first idea was a small run of its own, as an excerpt is. But it would have its writer's groups, so some who may read the failed run could not read it; and every list of runs would have to hide it.
In the failed run's entry it has exactly that run's readers, follows `assign`, goes with `rm`, and comes with the list of runs at no further request. It is bounded to 32 KiB, since etcd holds it.

## A rerun has a name of its own

The scheduler's history, `--out` folders and "new" all go by a job's name, so "rerun of RUN" keeps it out of each. One case was missed at first: a second rerun was old beside the first, which took "a new error" from the night's group in `tine ls`.

## One test's export

Cutting a record down to one test would break its hashes. So the test is run once more, alone, with its logged values, in a scratch home, and that run is exported. Its verdict and files are compared with the record's first.

## Opening at the first error

The time is read from the error's own line. Finding it by replay would need the moment at which a line was formatted, and a bench's text lies in its buffers for long after that.
`%t` prints steps unless `$timeformat` changed that, and then nearly always with a unit. One replay to that time shows whether the test went on; if it did not, `--end` is still the call that failed.

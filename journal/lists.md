# A list of tests inside a run

## The problem

Real benches are processes. They read plusargs, open files by relative paths, call `exit`, and check scoreboards in static destructors. As a child
of a hand-written runner such a test ran no destructor, so one that failed natively passed. One that printed `UVM_ERROR` and exited with 0 was `ok`.

## Decisions

| Question | Options | Chosen, and why |
|---|---|---|
| What is a test, to the guest runtime? | A child that also runs exit handlers; or the root itself, going on as after `fork(2)` | The root. The runtime asks `is_root()` or a task's depth in some sixty places, and the first option needed a third answer in most. The second needed four: its stacks, its name, how deep it may fork, and when it sends text. It also lets a booted program fork from any depth of calls |
| Who reads the list? | The root, into its heap; or only the node | The node. A list in the snapshot would move every address with its length. A test is not even told its index, which would lie in its dead stack |
| Its working folder | `/out/NAME`; or `/out`, renamed by the node as the test ends | `/out`. We had built `StartInFolder` for the first, and it was the wrong guess: `../x` and `/out/x` would let two tests conflict and end the night, and a boot's open files would have to move |
| Its files | Inputs of the job; or a layer of the address map for each test | A layer. Inputs lie in order of name, so leaving out one test would move the others' files. A sandbox unmaps only the layers that differ from its last test's |
| Its text | The transcript; or two scratch files that become outputs | Files. They go into packs on the worker, and checkpoints and a shared boot have them with no more code. The cost: stdout and stderr are not interleaved, and a test's text cannot be read until it ends |
| When is the verdict made? | As text is written; or by reading it all at the end | At the end, on the worker. A log may be rewritten or renamed, and there is no state to checkpoint. A test whose first error comes early still runs on, as it does natively |
| A conflict within a test | End the job, by rule 4; or fail the test | Fail the test. Nothing of it is merged, and the tests after it would lose their files |

## What a test costs

Processor time for each test, with the node's and the client's, on a host whose 32 cores had a load of 37. Native is `xargs` on the g++ build, with no search of its log.

| Test | Tine | Native |
|---|---|---|
| Verilator's `make_hello_binary`, 6,000 seeds | 0.64 ms | 5.3 ms |
| The same, 60,000 seeds | 0.65 ms | |
| An empty C++ `main` | 0.51 ms | 1.6 ms |
| Filling 64 MiB | 79 ms | 74 ms |
| Printing 176 MB in 2 million lines, with a `pass` and a `fail` | 1.55 s at first, and then 0.97 s | 0.27 s |

We had expected the C library's start, with its trapped `cpuid`s, to be the worst, and had planned to fork after it. It is well under `execve` and dynamic linking, so it stays.

Text was the worst. Each line took two calls of RE2 and four searches for a simulator's error. Now a line is ruled out as an error by its first bytes, and each pattern is first tried
on all the whole lines of a 64 KiB chunk, as `(?m)PATTERN`. The two were measured only together. That would be wrong for `\A`, `\z`, `(?-m)` and lines that end in CRLF, so those are still searched one by one.

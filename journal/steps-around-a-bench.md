# Steps around a bench

## The problem

A regression of a processor generates a program, compiles it, simulates it and compares the trace with a model's. In a trial the simulations took 6 s on the cluster, and the other steps 55 s on the
user's host. Commands could already be tests, but a command cannot start a bench that `tine c++` linked, and a bench built by g++ has no `peek`, `blame`, `wave` or gdb.

## Where the steps run

| Option | Result |
|---|---|
| Three tasks, forked by the root | The root would need each test's files before it forked its bench, so a fork for each test and 3 times the steps. A test would no longer be task `0.k`, which reports, `--task`, packs and `--failed-in` all assume |
| A runner that wraps two `CommandAttempt`s around an `Attempt` | It would need its own checkpoint, around the bench's, and a way to hand the bench's children the files |
| **Inside the bench's `Attempt`** | Chosen. `TestSteps` is called twice, and has no state of its own between the calls |

A step is a `CommandAttempt` whose `TestPart` has been given another setup. So it has the same timeouts, warnings and search for errors as a test that is a command, with no code of its own for those.

## How the bench gets the files

**As inputs**, like `files`, was the first guess. Inputs are mapped and cost no copy. But a child works out its inputs from the list alone, the pager takes their blobs to have no origin, and a
checkpoint leaves them out. Each of the three would have needed a second case.

**As the bench's own outputs**, already there when it starts, needs none. Forks inherit them, checkpoints save them, the bench may change them, and they are delivered. The cost is two more passes of
hashing over what `before` wrote.

The node knows only files, and the bench's runtime knows folders, links and which inputs are hidden. So the other changes go both ways through one scratch file, and no call was added. The kernel finds
what has gone by comparing its tree with a fresh view of the images, and `after` gets those as entries that remove a name. Without that, `rm -f signature` in `before` would have left last week's
signature, from the list's folder, for `after` to compare: a false pass.

`before` hands on what it wrote anywhere, and not only below the list's folder. With only that folder, `make -C ../firmware` would have left `after` a stale program from the image.

## Ages and links

Files first had one age, and links to files were copies. Both gave wrong passes (W713 to W715). Each part now passes on the order in which it wrote, and `after` finds the files a second apart. True times
would have made the saved record of `before` depend on its clock, and the bench has none that compares with a step's. Comparing contents would have missed a stamp that the bench writes again unchanged.

A link stays a link wherever the bench can follow it. Otherwise the bench is lent a copy, which is taken back at its end. Writing a changed copy back was rejected: until then, the bench could read stale bytes by another name.

## Not running `before` again

| Option | Result |
|---|---|
| Run it in each replay | Right, since the images are saved. But `blame` and gdb replay many times, and a generator may take a minute |
| A kept checkpoint at the bench's start | Only the same build can use one, and those of passed tests are rationed |
| In the input log | Every byte would be synced on three nodes before the bench could start, and `--input-log` would repeat a `before` that had since been mended |
| **Among the test's outputs, under a name that is not delivered** | Chosen. Packs, repair, export and expiry needed no change. It adds a record, and only those contents that no output has |

It is a cache. If it is damaged or has expired, the step runs.

## Choices that a user sees

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does `after` run when the bench has failed? | No | Its mismatch would hide the cause, and it could remove the log that has the error |
| Does the text of `before` count for `pass`? | No | `make` echoes its recipes, and a generator prints its own PASSED |
| Which text does `after` find? | The bench's | With a compiler's warnings before it, `diff stdout.log golden` would fail |
| `{name}` of a test with seeds | The key's value, `add` | With `add-3`, the common `files = { "p.hex" = "{name}.hex" }` could not have seeds |
| `${name}` and `${seed}` | Left to the shell | `for name in ...; do ... ${name}` would have become `$add` |
| `before` with `branch_at` | Refused | A boot that had looked for a file would have to refuse each test that `before` then gives one, and most cores load their program at time 0 |

## A real flow

PicoRV32's torture bench, unchanged, with a bug planted in its shifter. `before` is a makefile that runs a generator in Python, clang, lld, llvm-objcopy and the project's `makehex.py`. `after` is
a model of the instruction set in Python, which reads the bench's text. In two runs of 60 seeds, all 120 verdicts, reasons and programs were those of the same three commands on Linux; 13 failed.

| Processor time, on a host with a load above 100 | |
|---|---|
| 60 tests, natively | 18.7 s |
| The same, as tests with steps | 37.9 s |
| That makefile as a `command`, and as a `before`; medians of 12 | 0.58 s; 0.57 s |
| `peek --end`, `blame --end` and `wave` of a test whose steps took over 6 s | 0.1 to 0.2 s each |

So a step costs what a command does, and the factor of two is the kernel's cost of starting six short programs. `replay --task`, and gdb when it is let run to the end, still run `after`.

## Not done

A step takes no checkpoints. A test that a shared boot refuses is still failed, and not run alone from the start: a test's memory would then not begin at its fork's snapshot, which checkpoints and
`peek` assume. That would also let `before` go with `branch_at`.

# How long the tests take

`make test` must take under 15 minutes on 8 cores. It took about 17. That figure is from an earlier run, and we did not repeat it.

It ran ctest and then pytest, so each left cores idle while its last tests ended. One shard of `node_test` runs for minutes after the rest.
pytest had 6 workers, and xdist gave each a few dozen neighbouring tests at once. So one worker could get all of a slow file.

## What we tried

Each ran once, on the same quiet machine of 8 cores, from a finished build, with no test program compiled yet.

| | Time | Processor time | Highest load | Failed through load |
|---|---|---|---|---|
| 12 workers, with `ctest -j 4` beside them | 10 min 45 s | 4,950 s | 91 | 1 |
| 8 workers, one queue, files spread | 11 min 32 s | 4,900 s | 44 | 0 |

The machine lacks Chromium, Slurm and the sanitizer's library. So 8 tests of the dashboard and 2 of Slurm did not run, and one of the compiler failed. The times leave those out.

**We chose the second.** It is slower, but a fault test on a starved host is likelier to fail for no fault of Tine's.

- ctest's tests are in pytest's queue ([unit_tests.py](../tests/unit_tests.py)), with one worker for each core, up to 16. `make unit-test` still uses ctest alone.
- A worker takes one test at a time ([scheduling.py](../tests/harness/scheduling.py)).
- Each file's tests are spread over the run, so tests that wait lie beside tests that compute. Files of few tests, which have the slow ones, end early. This needs no list of durations to keep true.

No test's work, limits or seeds changed. The one that failed had [read only part of a terminal](changed-tests.md).

## Wrong guesses

- **That the tests mostly wait.** The runs kept the cores 96% and 88% busy. A third of that is in the kernel. 4,950 s on 8 cores is over 10 minutes, so order has little more to give.
- **Longest first.** We wrote it and did not run it: it starts the heaviest tests together, with the fault tests among them.

## Where the time goes

Seconds in the first run, so under load:

| | |
|---|---|
| `test_model.py` | 1,392 |
| `test_contract_programs.py` | 988 |
| `node_test`, of which one test, `KeepThePromisesUnderRandomFaults`, is 259 | 657 |
| `test_one_answer.py` | 475 |
| `test_node_counts.py` | 462 |

Each program is already compiled only once. Spreading has a cost: what a file's tests share, such as the standalone answers of `test_node_counts.py`, is made once in each worker that gets one.
Every further 500 s of processor time will add a minute. The slowest shard of `node_test` took 230 s and ended only half a minute before the run; if it grows, split its test.

## A second target

By e3333e2 all the tests took 14 minutes with 16 workers, so about twice that on 8 cores. Those that start or simulate a cluster take about half of the time, and are now `make cluster-test`.
CI names both targets at once, which keeps the one queue.

## A third target: all of CI in 18 minutes on 32 cores

At d6533750 CI took 35 minutes, with 16 workers. A sample of 1,057 tests, under load, took 6,800 s and 3,000 s of processor time, without their clusters' nodes. So the tests wait for over half of their time.

| Change | What it gained |
|---|---|
| Lint remembers each check that passed, by the hashes of its inputs, and checks a header through a source that includes it | Five files: 28 s, and 0.7 s the second time. With nothing remembered, all of lint still takes about five minutes |
| 32 further workers, each of which starts a test only while a core is idle | Not measured by itself. They ran about a quarter of the tests |
| Tests that are known to be long start early, and the scheduler's unit tests are in four shards | Not measured by itself |
| ccache keeps the objects of Verilator's library | Not measured by itself. A model's own objects name their folder, so they are never shared |

The first whole run of the 4,074 tests took 24 minutes, with other builds beside it, and its last five were two tests that hung.

More workers without the gate were not tried, since a starved fault test fails for no fault of Tine's. Nice does not help here: each node is a session of its own, and Linux shares the processors between sessions first.
Not done: compiled test programs are kept only within one build's folder, a link still takes a second, and the three tests that sleep for 15 to 60 s still do.

## Fields that are tied only when used

`-ftime-trace` of `admission.cc` showed 396 instantiations of `std::tie`, which took 38% of its time: `TINE_FIELDS` made two tuples for every struct of every header, used or not. They are now
member templates. In processor seconds, on a busy host: `admission.cc` 17.8 to 13.0, `job.cc` 15.6 to 12.8, `children.cc` 16.0 to 14.0. That is less than the trace promised, since the first
tuple also paid for instantiating its members' types.

Tried and not taken: `-O1` saved 8%, and `-O0` 24%. A precompiled header of the standard library saved about 2 s a file, but ccache shares such objects only with looser checks.

# A fair race with Dask and MPI

**The problem.** It is easy to beat a system by using it badly. These are the choices in `bench/peers`. The figures are in
[performance.md](../docs/performance.md).

| | What we chose | Why |
|---|---|---|
| Task code | The same headers, built by the same clang with the same code generation flags. The peers' has no marks or ticks | One MPI worker took 2.76 s for tests that the plain build ran in 2.79 s (measured, once) |
| The warm state | A peer's worker boots once, and copies the model's bytes back before each test | Cheaper than `fork()` or Verilator's checkpoints. It isolates nothing: a hung test would hang the worker |
| What is timed | For Tine, the whole `tine run`, with the upload and the acknowledgement. For Dask, from a connected client. For MPI, from when all ranks are connected | Every doubt goes against Tine |
| Transport | TCP over loopback for all. Only Tine encrypts | MPI's shared memory would not exist between hosts |
| Dask's processes | The scheduler apart from the client; as many workers and threads as Tine has nodes and slots; no spilling, compression or profiling | The native code releases Python's lock |
| Dask's regression | Four tests to a task | Its manual advises tasks of 100 ms. Tine and MPI take one test at a time |
| Empty tasks | One message, future or child for each. Dask gets a fortieth as many, and rates are compared | With as many, it alone would take over a minute |
| The storm | In Dask, the shares are futures, and it may run a reader where its data is. In MPI, tasks are dealt round and writers send straight to readers | Through MPI's master it would be a storm indeed, and no ceiling |
| MPI's master | An extra rank, so that no slot is lost to it. Each worker has a second task waiting | |

**MPI spins while it waits.** With one rank more than there are cores, that takes time from the workers: in two runs of a
regression that needs 72 s of CPU, MPI used 94 s and 110 s (measured, on a busy machine), and in our first races it came last. So
while tasks are long, its ranks nap between looks. For empty tasks and the storm they spin, and yield.

**Answers.** The three regressions must agree on every test's cycles and every bin of coverage, which also shows that the
restored state is the warm one. The storm's readers check every byte against the seed, and the empty tasks' sum is checked
against a plain loop.

## On a quiet machine we lose

Our first races were at a load of over 100, and Tine beat Dask by 1.55 on the regression and 1.40 on the storm. On a quiet machine
of 8 cores those became 0.98 and 0.64. We had suspected as much: Linux shares a busy processor between sessions, and each node is one.

**The regression.** In four pairs of runs of one seed, the whole host used 6 to 9% more user time for Tine than for MPI. We
found a store-forwarding stall that takes 15% of the model's time, and hoped that it was ours. The plain build has the same instructions. The rest
is mostly [ticks](ticks.md), in loops that are bounded only by a counter in memory, and we found no sound way to drop them.

**The storm**, repeated on one cluster, takes Tine 1.5 to 1.7 s and Dask 0.7 to 1.0 s. The first on a cluster is slower for both, as this machine's host
must supply its memory. Both send 1.2 to 1.4 GB. Tine's 10 core-seconds are spread thinly (one profile):

| Fresh pages for the cache | Sockets | Encryption | Copying and the heap | Bookkeeping | The sandboxes' mappings | Hashing | The program |
|---|---|---|---|---|---|---|---|
| 25% | 12% | 12% | 12% | 11% | 9% | 4% | 4% |

| Tried, in four turns each of two warm storms | Seconds | Core-seconds | MB sent | |
|---|---|---|---|---|
| Before | 1.56 (1.47 to 1.64) | 10.5 | 1,390 | |
| Huge pages for the cache (`2ed319c`) | 1.45 (1.23 to 1.57) | 9.3 | 1,370 | Removed. On another virtual machine a storm of 12 GB went from 2.0 to 2.3 s to 3.5 to 6.0 s |
| And [less reading beyond a scan's end](fetching.md) | 1.42 (1.30 to 1.56) | 9.2 | 1,190 | Kept |

No such saving closes a gap of two times. What would is not to move the data: the parent could learn where child *i* reads from the first few, and lend
each to the node that holds its part. We have not built that, since every rule of lending is for ranges of children. Dropping copies once they are read
would save half of the fresh pages, but have a hot snapshot fetched twice.

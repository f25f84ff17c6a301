# A trial of speed, on three programs that nobody tuned for

A language model that had read only the README and docs/ wrote three benches, which are in [bench/shapes/outside](../bench/shapes/outside). These are their
**first** runs, at 75c44e29, with `tine c++ -O2`. The plain builds have clang's `-O2` and the Makefile's `PLAIN_CXX`; the one that forks uses
[Unix `fork`](../bench/plain/tine/tine.h). The host had a load of over 100, so each pair ran together, pinned to one core. Times are user and system, of all processes.

| Program | What it does | Plain, s | Tine, s | Ratio |
|---|---|---|---|---|
| `dma_scoreboard` | A list of 12 tests, with a `timeout`. A sparse RAM, a hashed scoreboard, and 810,000 flushed lines in all | 4.35 | 11.12 | **2.56** |
| `flash_warm_boot` | 3,000 tests of about a millisecond, forked from a boot of 40 MB, with summed coverage | 9.77 | 7.52 | 0.77 |
| `mesh_soak` | One test of two million cycles, which reads the clock in each and writes 125 MiB of VCD | 5.43 | 6.63 | 1.22 |

All text and every file equalled the plain build's, byte for byte. Each program built and ran at the first try. The second ratio owes much to the cost of Unix's `fork`:
`tine profile` gave 3.6 s to the program's own work, and 3.1 s to starting and merging tasks.

## The first was slow because of `timeout`

Run again, three together, it took 4.51 s plainly, 10.31 s as it is, and **4.68 s without that line** of the list. `max_ticks` cost nothing.

The first guess, that each flush paid, was wrong: it is as slow with no log. `perf` shows ordinary loops calling `__tine_end_of_slice` all the time. A smaller program does it too: three
million insertions in an `unordered_map`, and then ten million lookups in a small `map`, take 0.8 s, or 3.6 to 4.1 s with a `timeout`. With 400,000 insertions the `timeout`
costs little or nothing. Release 0.3.0 took 5.2 s with it.

`tine profile` was no help here: it counted all of that as the program's own work.

That was [NRI3](bugs/NRI3-timeout-checked-at-every-tick.md). With its fix, at 1e1a42d6, the three unchanged programs gave 1.03, 0.75 and 1.18, and the same answers. Those are no longer first runs.

# Random numbers after one boot

The README boots a bench once and forks its tests. With UVM 2020-3.2 on Verilator 5.052, forked during the reset phase, four tests that each called `randSeed`
printed the same items, the same `$urandom` in the driver, and the same `std::randomize`. The run was `ok`. A plain `fork()` does the same, but Tine recommends the pattern.

`randSeed` restarts the thread's generator. What stays behind:

| State | Seen in |
|---|---|
| A bench's own variable, given to `$random(seed)`, `$urandom(seed)` or `$dist_*`. The first two then restart the thread's generator from it | 5.006 on |
| Each object's `VlRNG` | 5.020 on |
| The rest of a `randc` cycle, which is an LFSR | 5.020 on |
| Each process's `VlRNG`, from which `$urandom` draws and new objects are seeded | 5.052 |
| The solver's batch of answers | 5.052 |
| `uvm_global_random_seed` and its table, from which every later component, sequence and phase is seeded | UVM |

| Option | Verdict |
|---|---|
| List the live generators, and seed each | Not built. UVM would undo it at the next phase, with `srandom` of a number from the boot. It also writes to every object in every test |
| Reseed from SystemVerilog | Not built. A bench must be changed, and cannot reach another's processes |
| A new call, `tine::reseed` | `randSeed` would go on giving one stimulus in silence |
| Refuse `randSeed` in such a child | Clear, but UVM could then not share a boot |
| **Mix each number with the seed as it is drawn** | Chosen. It needs no layout and no list, and `get_randstate` and `set_randstate` still repeat a sequence |

The pass finds the few functions that return a number, by name. Mixing is a permutation of 64 bits. An exclusive or alone would keep the differences between
one test's numbers in every other. `$dist_*` has only 32 bits of state, where a mixed step could fall into a short cycle, so its increment changes instead.
`randc` begins a new cycle; the other choice was to fail any test that met a cycle from the boot.

Mixing starts only in a child whose simulator ran before the fork, and only once the bench has a second generator. Anything else still equals a plain build, which is how a
test is taken to another machine. The price: a checker that makes the boot's numbers again, from the same explicit seed, gets others.

**Tried:** that UVM bench, whose nine kinds of number now differ between seeds and repeat for one seed; and `tests/semantics/test_reseeding.py` on 5.006, 5.020 and 5.052.
**Not tried:** dropping the solver's batch, since a task cannot start a solver.

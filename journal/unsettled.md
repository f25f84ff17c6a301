# What is suspected, and not shown by a test

An open bug has a test that is expected to fail. These have none, so they are not among the README's known issues. None is known to be fixed, and none is by design. Whoever shows one should give it a page and that test.

## Lost data, a wrong answer or a leak

| What is suspected | Source | What is missing |
|---|---|---|
| At an abort, a child that had ended is dropped if its files were lost with its node and are not made again in 15 s, or if unsaved files pass 16 GiB. Rule 17 says that it is kept | [commands.md](../docs/commands.md) | A test must kill a node between a long child's end and its saving, or write 16 GiB. The abort could wait, as it does for shown text |
| A member of etcd that dies while a seat moves has old seats on a sound disk, and so counts as a third old disk | [replacing-members.md](replacing-members.md) | A kill within that moment, and two old disks. The newcomer could wait until the voters have saved the change |
| Four of the eight ways to drop shown text were mended by reading | [L340](bugs/L340-an-abort-fell-back-on-less-than-was-shown.md) | Tests of ways 1, 3, 5 and 8 |
| A rerun with a log of 0.6.0 believes that it cannot time out | [H700](bugs/H700-a-rerun-that-hangs-is-never-stopped.md) | Such a log among the frozen data. No fix is known |
| A node of 0.6.0 misses a revoked user's excerpt, and old tombstones have no owner | [S460](bugs/S460-a-revoked-users-excerpt-went-on.md), [S130](bugs/S130-import-takes-the-assigned-owners-copy.md) | Builds of those releases. No fix is known |
| A wild access to the monitor, or an undefined flag in assembly, can give two outcomes | [W18](bugs/W18-wild-loads.md), [A22](bugs/A22-a-flag-past-a-computed-jump.md) | For the flags, processors of two makers. [limits.md](../docs/limits.md#what-tine-cannot-rule-out) still has both |
| A `--file` log that was shown and then rotated is lost at `cancel --task`. Saving whole files may outlast Slurm's `KillWait` | A tester of cancels | The first was seen once, and the second is from reading |
| `pass = "result.*[A-OK]"` passes `TIMEOUT`, and a file that only `before` wrote meets `expect` | A tester of the judge | Each was seen once |
| A second simulation's success clears the first's OSVVM errors. Any error line is taken to explain GHDL's failing status. A cluster's refusal, as for a quota, leaves no run in its night | The same | They are from reading |
| Lowering `RLIMIT_STACK` from a coroutine can unmap stack that is in use | A tester of the kernel's calls | It is from reading |
| Colleagues' diagnoses can fill a run's 32 KiB and keep out the owner's. An import passes over a cause if the run already has a diagnosis with none | A tester of diagnoses | They are from reading |
| A cluster at level 10 imports a run of rules 16. One damaged data folder stops the import of those beside it | A tester of backups | The first was seen once, and the second is from reading |
| `vvp -n sim \| head` passes with a late `$error`, if the text fits in the pipe or SIGPIPE is ignored | An independent tester of recent fixes | A test. 0.7.0 does it too |
| A link to the job's own `--out` finds nothing, and the earlier files are then removed | An independent tester of recent fixes | A test. 0.7.0 does it too |
| After a `vfork` child raises its stack limit, its parent's stack is larger too. With only `SO_RCVBUF` lowered after connecting, TCP holds 1 MB where Linux held 3.9 MB | An independent tester of recent fixes | A test, and a program to which either matters |
| A cluster's own refusal, as for a quota, may leave its night green | An independent tester of recent fixes | It was not tried |
| `--input-log` of a private run may give its live values to a shared one | From reading, for [S3948](bugs/S3948-private-included-and-live-files-are-shared.md) | A test |
| In an export of one test, `stat` shows another mode for a withheld file, so a test that chooses by that may take another path to the same verdict and outputs | From reading, for [W3952](bugs/W3952-chmod-unmarks-a-withheld-file.md) | A test |
| If a lead dies between saving a test's files and logging its cancel, the test runs again. At a later cancel or abort, a small file that it has rewritten in place, or cut, keeps its old bytes beside newer logs | From reading only, by a second reader of [the endings](endings.md) | A kill at that moment. Those bytes were never shown. `ShownText` could prefer a parting look that is complete and not old |
| While an abort waits for room, `tine rm` lets it end with less or with no results, so a restore from the bin lacks what was shown | From reading only, beside [L3636](bugs/L3636-rm-gives-up-text-that-absent-nodes-have.md) | A test. Only a purge should end those waits, as it does for absent holders |
| No test loses a node after a lead has begun to retire its old rounds' blocks at once | [shuffles.md](shuffles.md) | That test. No failure has been seen |

## A wait, an abort or an error

| What is suspected | Source | What is missing |
|---|---|---|
| A task that fits a fresh node ran over 70 times as long on a used one | [H861](bugs/H861-a-share-includes-the-node-s-own-memory.md) | It shows only as time, within a few mebibytes of the bound. The node could trim its heap first |
| `peak_memory_bytes` can pass `--memory` | [H863](bugs/H863-the-peak-counts-what-is-set-aside.md) | It came in one of 20 turns, and its cause is inferred |
| Under Verilator 5.006, a split table of modules takes away the gain of skipping, with no note | [skipping.md](skipping.md) | A sign other than time. In one run each on a busy host, an idle model took 0.20 s of processor time, 0.59 s with `--output-split-cfuncs 15`, and 0.40 s so split with no skipping. Its ticks did not show that |
| A parent fails if it looks below a scratch name that one child left as a folder, and the next as a file | [A19](bugs/A19-a-join-drops-names-and-pipes.md) | It was seen once. Small programs with `access`, `stat` and `open` did not repeat it |
| Of 900 submissions on three cores, 338 were refused. With etcd 7 s late, one was silent for 300 s | [H186](bugs/H186-a-slow-etcd-counts-as-away.md) | That overload has not been run again |
| A job that fits alone can be aborted for others' holes in the heap, and a takeover with a large log may pass `--memory` | [H2502](bugs/H2502-a-new-lead-passes-its-memory-with-a-large-log.md), [H963](bugs/H963-a-job-is-blamed-for-the-holes-of-others.md) | A heap with such holes, made at will. The takeover was never tried |
| A hung member's ports may be given away. After a power cut while a member catches up, all seven are needed | [H472](bugs/H472-drain-takes-a-hung-members-ports.md), [L681](bugs/L681-a-promoted-learner-hides-its-log.md) | Two faults, each at its moment |
| The administrator's commands may stall after the nodes and etcd go back behind that folder. A job with 4 MiB of stdin was aborted in 2 of 8 trials on a small, full node | [attacks.md](attacks.md) | Nobody has followed either lead |
| After a node restarted, a run with `--verify` sometimes left a test waiting for a slot for over a minute | The test of [L3764](bugs/L3764-a-verified-run-that-loses-its-lead-keeps-no-running-test.md) | Its cause. A second reader saw it in none of nine rounds, so the test restarts nodes again |
| In Java, connecting, sending on and disconnecting a `DatagramSocket` throws "Protocol not available" | An independent tester of recent fixes | A test. 0.7.0 does it too |
| `ghdl -r --help` in a script fails its test, which 0.7.0 passed | An independent tester of recent fixes | A test |
| `--out` ends with "Not a directory" if an output turns from a file into a folder, and the old file was an input | An independent tester of recent fixes | A test |
| An abort's memory grows with every test that was ever stopped, since `TestsOnNode::left_` is never erased. Each node gives up to 256 KiB for each, even one that has since ended, and 96 MiB in all. So 10,000 preempted tests with long logs could bring a lead 2.5 GiB. It came with [the sealing of stopped tests' files](endings.md) | From reading only, by a second reader | A test, and a lead that names the tests that it still lacks. To erase at a result is not enough: it misses a test that ends on another node, and loses its logs if the result never reaches a lead |
| With a lead at a quarter of its speed, a job of 40 GB had one task unfinished when it was cancelled after 70 s | [slow-machines.md](slow-machines.md) | It was an intermediate build of the new fetching, and no log was kept. So it is not known whether that task was slow or stuck |
| On 1,000 nodes, `ls` once stayed partial for 170 s while a second machine with an index lost connections | [control-at-scale.md](control-at-scale.md) | A deputy is now asked as well, which has not been tried against such a machine |

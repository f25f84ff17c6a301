# The journal

Each page records one decision: the problem, what was tried, what was measured, and what was chosen. A page's figures are
those of its time; [docs/performance.md](../docs/performance.md) has the latest. Read
[docs/architecture.md](../docs/architecture.md) first.

"The first design" is the plan that was written before any code, and is not kept here. A page that departs from it says what it was.

**Running one task**

- [Sealing a task in](sandbox-seal.md)
- [Handing the turn between a node and its sandbox](sandbox-doorbell.md)
- [The compiler driver](compiler-driver.md)
- [Marks](marks.md)
- [No marks where nothing is kept](two-bodies.md)
- [Long functions: building UVM](long-functions.md)
- [Ticks](ticks.md)
- [Skipping idle logic](skipping.md)
- [Signals and limits between whole operations](whole-operations.md)
- [When a tool's reply may be believed](last-words-of-tools.md)
- [Wild addresses above the task's memory](wild-addresses.md)
- [A heap that children can allocate in](guest-heap.md)
- [Addresses for deep trees: pick at random, and check at the join](common-heap.md)
- [A slot changes threads every millisecond](slots-and-cores.md)
- [Keeping the libraries' bookkeeping out of conflicts](library-bookkeeping.md)
- [What is never merged, and why the default is to merge](never-merged.md)
- [Closures and return values](closures.md)
- [What a free writes](frees.md)
- [Streams: one rule in place of guesses](streams.md)
- [The working folder, and calls on files that do not pretend](working-folder.md)
- [No call pretends](calls.md)
- [A log that is flushed for each line](outbox.md)
- [A clock that is read in each cycle](clock.md)
- [Random numbers after one boot](reseeding.md)
- [Files that lose their names, and text that is sent to a file](files.md)
- [The same program files on Intel and AMD](two-processors.md)
- [Telling code from data](code-and-data.md)
- [Five rules in place of the cases at a join](rules-at-a-join.md)

**Unchanged benches**

- [A list of tests inside a run](lists.md)
- [A test's timeout](timeouts.md)
- [Reading, debugging and cancelling a running test](live-tests.md)
- [Seeing simulated time](simulated-time.md)
- [One boot for all tests](branching.md)
- [Summing coverage](coverage.md)
- [Ranking tests by coverage](ranking.md)
- [JUnit under 30 MB](junit.md)
- [Tools: a solver beside the task](tools.md)
- [Starting a program directly](direct-start.md)
- [Reports by tests, and nights](reports-by-tests.md)
- [Telling short hexadecimal from words](signatures.md)
- [Waivers, excuses and a gate on new failures](waivers.md)
- [A job's history](job-history.md)
- [Knowing which files `--out` wrote](receipts.md)
- [Public designs, from lists](public-designs.md)
- [A trial of lists](trial-of-lists.md)
- [How a direct start changes its user's folder](direct-delivery.md)
- [Two trials of commands](trial-of-commands.md)
- [A trial of debugging](trial-of-debugging.md)
- [A trial of speed](trial-of-speed.md)
- [What reaches a test: variables, plusargs and seeds](what-reaches-a-test.md)
- [How a command joins a list](commands-in-lists.md)
- [Steps around a bench](steps-around-a-bench.md)
- [A kernel for commands](command-kernel.md)
- [The time that a command's work takes](time-of-work.md)
- [Commands on a cluster: long files, checkpoints and large images](commands-on-a-cluster.md)

**Memory and joins**

- [Paging: the node decides, and blocks stay writable](paging.md)
- [Sparse writes: the kernel copies the page](sparse-writes.md)
- [Dense writes: fewer system calls for each block](dense-writes.md)
- [Large state: slabs](large-state.md)
- [Sparse memories: spans](sparse-memories.md)
- [Undoing a test that keeps nothing](undoing-tests.md)
- [Reading a table of gigabytes](reading.md)
- [What a block costs to make, map and free](huge-slabs.md)
- [Joins: describe the merge, and let the reader do it](joins.md)
- [Patches: scattered writes as a shuffle](patches.md)
- [Closed patches: conflicts checked where the stripes lie](closed-patches.md)
- [Joining ahead](joining-ahead.md)
- [Asking for a whole stretch, and not waiting for one holder](whole-stretches.md)
- [The index, and the lead's work for each block](the-index.md)
- [Spilling only what does not fit](spilling.md)
- [Reducers: fold integers where they were made](reducers.md)
- [Retiring old snapshots](retiring.md)
- [Making `--memory` a bound](memory-budget.md)
- [Children that are never joined, and other ways past the budget](unjoined-children.md)

**Spreading work over nodes**

- [The transport](transport.md)
- [Scheduling: owners lend, idle nodes pull](scheduling.md)
- [Placement: children run where their data is](placement.md)
- [Scouting: run a child for a moment, to see where its data is](scouting.md)
- [Memory is kept and cleared, not thrown away](kept-memory.md)
- [Ranges: why blobs are still asked for one by one](ranges.md)
- [Fair share, priorities, and starting at once](fair-share.md)
- [Finding blobs: ask down the fork tree](finding-blobs.md)
- [Fetching over real links](fetching.md)
- [Waiting less for other machines](read-ahead.md)
- [Shuffles and tables: columns, and forks that stay at home](shuffles.md)
- [Recovery: soft state, and results named by their task](recovery.md)
- [Taking a checkpoint](checkpoints.md)
- [Keeping checkpoints, and going on from them](resuming.md)
- [Longest first, and placing by memory](longest-first.md)
- [Preemption, stopping a node, and slow nodes](preemption.md)
- [Slow machines, first nights, and the copies of checkpoints](slow-machines.md)
- [Time left](time-left.md)
- [One queue of waiting jobs](one-queue.md)
- [Loading large programs](loading-programs.md)
- [Not waiting for a node that is paused or cut off](silent-nodes.md)
- [One judge of nodes' health](health.md)
- [Standalone mode: no daemon](standalone.md)

**Keeping results**

- [etcd's members, and who is alive](etcd-membership.md)
- [Old disks, lost quorums, and one answer for each run](forgetting.md)
- [Proving that a site's etcd has forgotten nothing](proving-site-etcd.md)
- [What `recover` starts from, and what else the sweeps found](recover.md)
- [What 350,000 seeds of unclean faults found](sweeps.md)
- [Putting runs back](putting-back.md)
- [Nodes that do not know what they have missed](stale-nodes.md)
- [Four rules against stale state](stale-state.md)
- [A power cut after which one host stays down](one-absent-host.md)
- [When the cluster may say that there is no such run](denials.md)
- [A disk that lacks a run proves nothing](absence.md)
- [When etcd restarts, and nobody asks what it forgot](hidden-restarts.md)
- [Who leads a run, and who notices when it dies](leads.md)
- [The input log on a cluster](input-log.md)
- [The vault: packs under an SQLite index](vault.md)
- [What counts as a copy](what-counts-as-a-copy.md)
- [Wrong bytes in a vault, and in the other stores](wrong-bytes-on-disk.md)
- [Right bytes in the wrong place](misplaced-bytes.md)
- [Acknowledgement, repair and collection](acknowledgement.md)
- [Repair](repair.md)
- [An index of the runs, and restarts that rewrite nothing](run-index.md)
- [Listing a night without visiting it](listing-a-night.md)
- [Where copies go: copysets and racks](copysets.md)
- [Where copies go when disks are full](full-disks.md)
- [Saving results where they are made](packs.md)
- [Letting passing tests' files go](expiring-files.md)
- [What an aborted run keeps, and what a failure says](aborted-runs.md)
- [`--verify`: computing a run twice](verifying.md)
- [Formats that evolve: added fields, and a level](formats-that-evolve.md)
- [Believing etcd: two members, and a checksum](believing-etcd.md)
- [Wrong bytes in messages](wrong-bytes-in-messages.md)
- [An etcd that the site already runs](site-etcd.md)
- [A leader of etcd that commits nothing](stuck-leader.md)
- [One history of the configuration](one-history.md)
- [The bin, and what it takes to delete](bin.md)
- [Late requests, and too few witnesses](late-requests.md)
- [Adding, draining and replacing nodes](changing-a-cluster.md)
- [Overload, intruders and fuzzing](security.md)
- [Private runs, revocation and quotas](private-runs.md)
- [What was shown is never replaced by less](shown.md)
- [Never trust an absence in etcd, and check rights in the write that acts](absences-and-rights.md)
- [Overload must not feed itself](overload.md)
- [Transient nodes](transient-nodes.md)
- [The nodes replace a dead member of etcd](replacing-members.md)

**Looking back at a run**

- [What a saved run keeps](trail.md)
- [gdb on one task](debugger.md)
- [gdb on a command](gdb-on-commands.md)
- [A debugger that says when it does not know](honest-peek.md)
- [Keeping checkpoints with a run](kept-checkpoints.md)
- [From an RTL name to bytes](rtl-names.md)
- [Names in a hierarchical build](blocks.md)
- [Stopping at a time, and watching signals](signals.md)
- [gdb backwards](going-back.md)
- [The page, the timeline and the morning report](dashboard.md)
- [An incomplete answer exits with 2](incomplete-answers.md)
- [A design is read once, by Verilator](rtl-from-verilator.md)

**Testing and installing**

- [Testing the contract from outside](contract-tests.md)
- [The promise checker](promise-checker.md)
- [Its runs, and the simulator's sweeps](promise-runs.md)
- [The promises, checked from outside](outside-checks.md)
- [An independent check of the new rules](new-rules-check.md)
- [Bugs, one page for each](bugs/README.md)
- [The seeded simulator](simulator.md)
- [Attacks by people who had not seen the fixes](attacks.md)
- [Tests that changed, and the test for each finding](changed-tests.md)
- [How long the tests take](test-time.md)
- [Installing, services and batch jobs](installing.md)
- [One archive for a farm's hosts](bundle.md)

**Measuring**

- [The baseline](baseline.md)
- [What Tine costs on one core](overhead.md)
- [Ordinary programs: how we judge them, and what is left](ordinary-programs.md)
- [Saying why a job is slow](profile.md)
- [What a task, a fork and a job cost](fixed-costs.md)
- [The night: what it measures, and where its time goes](night.md)
- [The night: where work runs, and what a dead lead takes with it](night-placement.md)
- [The real night](real-night.md)
- [Where the night's cores go](where-the-cores-go.md)
- [Growing to a thousand nodes](growth.md)
- [A fair race with Dask and MPI](peers.md)
- [Commands that grew faster than their input](interface-times.md)
- [Bulk data: what each block of a storm costs](bulk-data.md)
- [What a listed test's own code costs](faster-models.md)
- [A long file in one pass](long-files.md)
- [Measurements up to 0.4.0](measurements.md)
- [Measurements from 0.4.0 to 0.6.0](measurements-later.md)
- [Measurements of 0.7.0, in turn with earlier releases](measurements-of-0.7.0.md)
- [The real night on separate machines, and on hundreds of nodes](night-at-scale.md)
- [Separate machines, again: two processors, 200 GB, and 1,000 nodes under faults](farm-again.md)
- [The control of 1,000 nodes](control-at-scale.md)
- [Where the time goes: the night on 80 machines, and the job of 200 GB](where-the-time-goes.md)
- [The night's traffic, its nodes' work, and first nights](night-traffic.md)
- [The whole night](whole-night.md)
- [A failed test's page](test-page.md)
- [Naming a failure's cause by trials](why.md)
- [What a task that forks costs](trees.md)
- [Inline forks that nobody can tell from real ones](inline-forks.md)

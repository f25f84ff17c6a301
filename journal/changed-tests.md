# Tests that changed, and the test for each finding

When a fault test fails, the system is fixed. A test may change only if it was wrong or the contract overtook it, and then it must
be as strict. So somebody who wrote none of the changes since 1d053b8 read each one, and ran the outside findings again.
All figures were taken at a load of 60 to 110 on 32 cores.

## Changes

| Change | Verdict |
|---|---|
| `Shown.TheWaitEndsWhenTheHoldersAreRemovedOrTheRunIs`, now `...IsPurged` ([L3636](bugs/L3636-rm-gives-up-text-that-absent-nodes-have.md)) | It asserted the bug. It now demands that the run still waits in the bin, and that a purge ends it |
| `test_a_test_that_gave_way_keeps_its_logs` ([L3761](bugs/L3761-a-test-that-gave-way-loses-its-logs.md)) | Its command's case named a program too, so it was refused before it began. It now runs, and a command is also cancelled by itself |
| `test_a_cluster_takes_commands_only_once_its_upgrade_is_finished` ([H3520](bugs/H3520-upgraded-clients-cannot-run-commands.md)) | It asserted the bug at level 10. That case now has steps around a bench of rules 16, which must still be refused |
| `Kept`, in `shown_text_test.cc` ([endings.md](endings.md)) | It follows the code, and still demands that a cancel and an abort leave the same |
| `OnlyShortTasksWithLittleDataWhoseSiblingsHaveWaited...` lost its "little data" ([whole-stretches.md](whole-stretches.md)) | Overtaken: tasks with much data now give up their slots too, and the bytes on their way bound them. Its other three cases are the same. Not yet read by a second reader |
| `CopiesThatAreReadOnceDoNotPushOutThoseThatWereWantedAgain` now reads its copies ([spilling.md](spilling.md)) | It only put them. A copy that was dropped unread was fetched too soon, and is no sign of a table. Its demands are the same |
| `BulkDataStaysAndAWiderForkEarnsMoreOfTheRest`, and `OnlyTheLatestHeadsAreRemembered...` ([the-index.md](the-index.md)) | The bounds of the first are the same, but a fork now sends all of its small blobs or none. The second has ten times the heads, since the bound is now in bytes |
| In `ANewLossOvertakesABacklog` each run of the backlog has a file of its own, where all shared one ([NOA1](bugs/NOA1-repair-falls-behind.md)) | Its demands are the same. Runs that only follow a shared file no longer fill a holder's four messages, which the test needs before the loss |
| `test_a_program_cannot_take_memory_between_two_looks` stops the node while the program takes memory ([K35](bugs/K35-taken-over-monitor.md)) | Stricter: the same bound and the same 125 MiB, but the node can no longer win a race, so it shows its bug every time. |
| `test_max_ticks_stops_a_loop_in_a_file_of_assembly` has moved to `test_assembly_files.py`, and its `--timeout` is 60 s, not 5 ([H10](bugs/H10-hangs-past-max-ticks.md)) | As strict: the loop never ends, so any timeout fails it. The old test, with a prebuilt object, is still expected to fail. |
| `test_a_number_is_no_way_into_padding_or_an_instruction` spells its number as a number, where it used a label ([K24](bugs/K24-what-the-scan-cannot-see.md)) | As strict: the word has the same value, and the test checks that. The linker now tells the scan that a label is a true address, and a flag that is read there must trap. |
| `test_a_program_cannot_take_memory_between_two_looks` stops the node while the program takes memory ([K35](bugs/K35-taken-over-monitor.md)) | Stricter: the same bound and the same 125 MiB, but the node can no longer win a race, so it shows its bug every time. Not yet read by another |
| `test_max_ticks_stops_a_loop_in_a_file_of_assembly` passed for a while, in `test_assembly_files.py`. It is again as at e3333e2, and expected to fail. `test_its_object_is_the_same_each_time_and_names_its_lines` no longer looks for a tick | The fix that they tested was undone, since it gave wrong values ([NNZ1](bugs/NNZ1-ticks-changed-files-of-assembly.md)). As strict as at e3333e2. Not yet read by another |
| `test_a_number_is_no_way_into_padding_or_an_instruction` spells its number as a number, where it used a label ([K24](bugs/K24-what-the-scan-cannot-see.md)) | As strict: the word has the same value, and the test checks that. The linker now tells the scan that a label is a true address, and a flag that is read there must trap. Not yet read by another |
| `test_admitted_holes.py` no longer runs the scenarios of [NF1](bugs/NF1-two-voters-lacked-a-second-late.md) and of a slow copy ([NX7](bugs/NX7-proposal-on-one-disk.md)) as expected to fail | Both are unchanged, and `node_test` now runs them and demands that they pass. NX7 has a new scenario that is expected to fail |
| The model's `written()` | Overtaken: a `shared_ptr` count stays a net change at any depth. The old rule is now one of the wrong models that must be caught |
| The model's `_nudged_at_a_step` | As strict, since it still names exactly one `other`. But it was fitted to the system after seed 322, where rule 4 can be read both ways. The contract now says which |
| `xalloc` left a contract program | Overtaken, and a departure from "iostreams never conflict": two siblings would get one index. A program demands the conflict |
| `siblings_that_take_one_number_conflict` became `siblings_get_different_numbers` | Wrong: it demanded the conflict that is K68, to show that no two tasks get one index. The new one demands that itself, of six tasks at three depths |
| The reader of `reader_that_a_child_refilled_fails` keeps its count | It kept nothing, so it was the valid program that rule 8 promises to run (W17). It is now a reader; its assertions and failure are the same |
| Three expected failures in `test_open_holes.py`: W19's, NM1's and K68's | Each program now passes: as `moved_by_hand_optimised/fixed`, as the first case of its test, and within `siblings_get_different_numbers`. Each mark went to a program that still shows the bug |
| `hcreate` left another | Overtaken, but nothing demanded the conflict, and the contract was silent. **Both added** |
| `Ticks.SpareALoopThatMustEnd` | Overtaken by rule 12. It is now bounded on both sides |
| The unjoined `joins` hog | The system's threshold was lowered (`Attempt::IsRunShort`). The test's 64 MiB and 3 s are the same in every draft that we found |
| `flip_in_vault` reseals the index | As strict: its assertions are the same, and the single flip has a test of its own |
| `silence_test.cc` became `judge_test.cc` | It had lost "a probe every second", and 500 ms had become 600. **Both restored** |
| `test_a_private_cluster_takes_its_log_from_home...` | Wrong: it demanded `acknowledged` of a run whose replicas were deleted, which the contract forbids (L23). It now demands the opposite, in the result and the last line |
| `test_run_says_so_if_it_has_shown_text...` became `test_a_run_is_aborted_if_its_spoilt_log...` | Wrong: it demanded a result that contradicts shown text (L24). The fault and exit code 4 are the same, and now no such result may exist |
| `StoredFormatsChangeOnlyWithTheirVersions` has another size for an entry | As it asks, the version rose with it |
| The simulator's "is served" allows a run with a lost part, after a catastrophe | As strict: it is the predicate that `acknowledged` was before L23 (unclean seed 7100024, whose program was lost on all its holders) |
| The simulator lets a proposal be given up if a holder wrote it in seeking proof | It was wrong: it allowed that only for one put back in a new era. In both cases etcd never chose the result, and no client was told. Seed 972 lost the one disk that had it. What clients are told is judged as before |
| `ALeadThatHasNotHeardOfANewEraSettlesNothingOnThoseWhoHave` pauses the lead first | Its premise failed when etcd's reply took over 1 ms: the lead's word was not delayed, and came before the news. The assertion and seeds are the same, and it fails without `CheckIsNotSettledLate` |
| `repair_queue_test.cc` | The same orders and sizes, through the new interface |
| `ResumesFromItsDiskAfterAllHaveStopped` starts all three | Overtaken: two of three cannot prove that they have forgotten nothing. A new test demands that they wait |
| `StartsOverFromTheSurvivor...`, and repair on three nodes, use `recover` | Overtaken: going on without proof is the administrator's command |
| Two cases of `charter_test.cc` | Likewise, but "never while most logs may be there" had gone. **Restored**, in `member_test.cc` |
| Tests that purge the bin, or shorten its time | Overtaken. They still wait for the space |
| `NoRunExpiresByTwoWrongClocks` ends at the bin | The step that destroys data had lost its test. **Added** `NoRunIsPurgedByTwoWrongClocks`, which fails if the witnesses' clocks are ignored |
| `ModelClient` | Stricter: it judges every reply, and counts copies on what was synced. It chooses nodes as the real client does |
| Simulator: aborts after `recover`; settled to recorded in a new era; purged runs | Sound. A changed result is still a breach, and a small job afterwards may not be aborted |
| Simulator: once etcd had forgotten anything, no write or logged value of any run was judged | Too wide. **Now only the runs that it forgot.** 450 seeds of the three faults that make it forget gave no false alarm |
| Simulator: any node might fail to start twice | Too wide. **Now only if files vanished during that start** |
| Simulator: no tidiness of a broken node | Sound for that node. But beside a lasting fault, sound nodes may also keep a replaced lead's log. That can hide a leak, not a loss |
| Simulator: after a change of seats and any damage, the administrator recovers a stuck etcd | Wide: it could hide a needless wait. Clients' answers are still judged. Left |
| Checker: a record that a replaced lead left behind | Right, but on reading the same record again it forgot a file that no node pinned any more. **Mended**, by reading alone |
| Checker: `restore` may say "cannot tell" for 90 s after `recover` | Rule 19 allows the reply, but the limit was set after waits of 42 to 59 s. Putting runs back has since been batched. **It should be measured and lowered** |
| Formats, addresses, a sixth channel, the planted patches | They follow the code |

## Later changes

A second reader, who had written none of them, read the changes from c92bc4b to 8a30a7a, and some of those above again.

| Change | Verdict |
|---|---|
| The first reader's tightenings | Sound. One case is left: a checker that has never seen a file pinned cannot miss it, unless a client sent it or was given it |
| `moved_and_unopened_streams`, `child_puts_something_in_a_streams_place` | They were wrong: they demanded that a child's `open` be lost at the join, against rule 3. As strict, and another program demands that using such a stream fails |
| `plan_test`, `test_cluster_commands`: four nodes have four members | Overtaken by rule 19. The cases on spreading and on keeping the quorum were rebuilt so that they still choose. But the simulator demanded that etcd forget nothing only of five members. **Now of four too** |
| `era_store_test` lost `is_disk_blank` | That moved to `Vault::HasKeptAll`, which had no unit test. **Added** |
| `charter_test` lost `BestSurvivor` | It moved to `survivor_test`. That a member with no log may be chosen is new, and is tested |
| `frame_test`, `wire.py` | They follow the format, and ask more |
| `an_entry_that_no_member_can_read...` | It failed, and the system was changed, not the test |
| A restored etcd: the run "is led once" | Wrong, since settling a run that is put back takes a lead. It now compares the answers again with every node back. That is what rule 19 promises, but it would miss a needless second computation whose result was dropped |
| Lost vaults: `wait` does not say "there is no run" | Too weak: another answer would have passed. **Now the same answer, or exit code 4 and no text** |
| A lone member's flipped key | Stricter: the job must still be running. It steers clear of a write that is only in etcd's log, which would lose the job. One node acknowledges nothing |
| `ASlowSubmissionIsAcceptedOnlyWithAllItsCopies` pauses later | The new moment is a good one, but the old one had gone. **It has both** |
| `ALeadThatIsReplacedWhileStuckOnItsDisk...` has a longer job, and strikes later | The same demands. By its author it had passed without the fix |
| Simulator: a purged run may be put back if its entry was damaged | Rule 19 ends with the removal. But one flip excused every run, here and for settled ones. **Now only the run whose entry was flipped** |
| Simulator: a forgotten run may be put back with too few copies; a holder may put back its proposal | Narrow: only in a later era, never over a chosen result, and an answer still needs three copies |
| Simulator: with three disks emptied, a result that is only proposed need not be served | **A loosening after a failure**, beside a fix for one or two. It is beyond the promise of two disks. It counts disks over the whole seed, and one disk twice, which is wide. Left |
| The model of etcd: atomic steps, two histories, handing over, the order of asking, a log that is gone | Each brings it nearer to the shipped code. Writes to two histories now count as forgotten, which is itself a breach unless `recover` was given or the seats changed |
| The model administrator recovers a site's etcd, and removes lost nodes that the census awaits | It does what the messages say, and recovers only with three nodes struck. From then on the seed's aborts are excused, as after any `recover` |
| Checker: any record of the same answer is a copy | Sound. One record, with all that it names, must have three copies; records are not pooled |
| Checker: up to 40 s between lost disks beside a slow disk or a lasting cut | These faults are new, so nothing that was tested has been loosened. The wait ends with the repair, which must still take under 60 s. Nothing shows that 20 s would do there |
| Checker: `full_disk` stalls a disk if no small one is free | The old one could never end. But a run could have filled no disk unnoticed. **The summary now counts the stalls** |
| Checker: 90 s of "cannot tell" after `recover` | Rule 19 allows it, and only exit code 4 is excused. It was fitted to a failure, and **has still not been measured** since the batching. One run of 7,000 had needed over 93 s before that |

With the tighter checks, 500 seeds of the default unclean faults passed, as did 200 of `old-minority` and 200 of `etcd-flip,bin`.

## Findings

We ran each finding's own program or script against c92bc4b. **All 19 programs do what their headers expect, and all nine scripts exit with 0**,
that for the vault with all five kinds of damage. Only `flipped_bit_in_etcd` needed a change, to find an entry of the new format. It kept three copies
for 90 s, and the member was rebuilt. The wide reducer keeps to its budget (123 MB) by aborting the job.

We also ran these tests against 1d053b8. Each failed there, with the exceptions below. Names without a file are under `tests/programs`.

| Finding | Test |
|---|---|
| `blame_misses_writes...` | `test_peek.py`: `blame_finds_a_write_that_was_dropped_far_below` |
| `class_with_stream_base...` | `bookkeeping/class_derived_from_a_stream` |
| `closure_with_mutable_member...` | `fork/closure_with_a_mutable_member` |
| `crt_globals_never_merged` | `test_library_state.py`: `a_file_named_like_a_librarys_is_the_programs` |
| `demangler_breaks_memory_budget` | `test_limits.py`: `a_name_that_is_huge_when_spelt_out...` |
| `failed_rename_deletes_target` | `files/refused_rename_changes_nothing` |
| `float_reducer_breaks_memory_budget` | `test_limits.py`: `a_reducer_wider_than_the_node...` (1) |
| `freopen_stdout_conflicts` | `text/follows_the_parents_redirection` |
| `hang_escapes_max_ticks`, `negative_memset...` | `ticks/long_runs_optimised`, `ticks/hangs_in_the_library`. We stopped them after 30 to 250 s |
| `peek_and_blame_lie` | `test_peek.py`: `peek_and_blame_find_members...`, `peek_never_shows_what_the_optimiser_keeps...` |
| `pool_allocator_hands_out_twice` | `bookkeeping/pool_allocators_hand_out_once` |
| `reducer_place_freed_by_one_child` | `reducers/freeing_the_place_is_a_failure` |
| `replaced_operator_delete_is_skipped` | `heap/replaced_new_and_delete_see_every_object` |
| `shared_ptr_through_grandchild...` | `net_change/stays_net_change_through_joins` |
| `smashed_pointer_depends_on_memory` | `leaks/smashed_pointers` |
| `unjoined_child_aborts_the_job` | `test_limits.py`: `a_child_that_is_never_joined...` (2) |
| `unlinked_file_loses_data` | `files/unlinked_file_lives_while_it_is_open` |
| `xalloc_and_facet_ids_repeat` | `bookkeeping/numbers_are_given_out_once` |
| `flipped_bit_in_etcd` | `test_wrong_bytes_in_etcd.py`: `a_flipped_bit_in_a_running_member...`. The old code fails sooner, by hiding the run |
| `old_disk` | `test_one_answer.py`: `an_old_disk_makes_the_cluster_wait...` |
| `vault_breaks_under_a_node` | `test_broken_vaults.py`: `a_vault_that_breaks_under_its_node...` |
| `rotten_input_counts` | `test_broken_vaults.py`: `no_run_is_acknowledged_on_a_rotten_copy...` |
| `slow_disk_blocks_repair` | `test_health.py`: `repair_does_not_wait_for_a_node...` |
| `drain_forgets_logs` | `test_jobs_in_flight.py`: `a_job_outlasts_stopping_the_drained_replicas...` |
| `hung_disk` | `test_health.py`: `jobs_go_on_when_the_disk_of_a_holder...` |
| `deaf_node` | `test_health.py`: `jobs_go_on_when_a_node_cannot_be_dialled` |
| `partial_cut_leaves_no_lead` | `test_health.py`: `every_run_finds_a_lead_across_a_partial_cut` (3) |
| Three members lost for good | `test_one_answer.py`: `a_cluster_is_repaired_after_three_members...` |

1. **It passed at 1d053b8.** It read the node's peak as soon as the client heard of the abort, while the attempt went on allocating: 155 and 221 MiB in two more runs.
   It now reads the peak once the node has ended, and fails there with 1.06 GB.
2. Its cases `forks`, `joins` and `tree` pass at 1d053b8. The other four fail.
3. **It failed there only for want of a verdict on the nodes**; its 60 jobs ended (cut both ways). The stall is a race, which [the checker](promise-checker.md) met in one cut of six.
   No test provokes it for sure. We tried nine clusters of 1d053b8 that were cut while 14 to 48 jobs, flat or nested, ran on both sides. Runs changed leads up to 45 times, and none stalled.

The suspicions' tests use new interfaces, so we did not run them against 1d053b8.

| Suspicion | Test |
|---|---|
| A blocking `getaddrinfo` | `TlsTransport.ANameThatCannotBeLookedUp...` |
| The cache swallows a failed allocation | `CacheTest.KeepsASpilledBlob...`. The reader's loop: `DriverTest.AReaderDoesNotSpin...`, which spins without its fix |
| A failed `madvise` leaks | `Arena.IsNotChargedForAFrame...` |
| The tries wrap | `StuckNodes.ALeadThatGivesUpSavingARun...`, which fails if the lead gives up on one try only |
| A thread that cannot start | `WorkerPool.RunsAJobThoughTheHostHasNoThreadForIt` |
| What cannot be decoded is dropped | `DamagedRunTable.*`. The engine logs it, and goes on: `DriverTest.AMessageThatCannotBeDecoded...` |

## After both reviews

A third reader found the first two, and the change to `membership_test.cc`, as strict as before. A fourth checked the `SealLog` and `test_debug.py`; see below.

- `test_limits.py` read a run's peak from `wait4`, which once said 8 GB. A child starts with its parent's peak, and that was pytest's; a plain `true` shows it. A small process now starts
  the run. The limit is the same, and the three cases still fail at 1d053b8.
- The test of a log that moves as its cluster grows was rewritten to restart the first node empty, where it had destroyed it.
- `test_security.py` spells a `SealLog` by hand, and that request gained a field. `membership_test.cc` takes the revision out of an incarnation, which now has a nonce.
- `test_debug.py` interrupted a task once it saw the word "spinning", but gdb's listing of the source has that word, so the signal could come before the loop. It now waits for the task's own output,
  and looks for the loop's line in a backtrace.

**The `SealLog` is as strict as before.** The new byte is the absent `replica`. A request that cannot be decoded is answered with "malformed", not "may not", so the test cannot pass
by misspelling it. With `SealLog` added to `MayRelay`, it fails.

**`test_debug.py` had become a little weaker, and is mended.** It had required that gdb stop *at* the loop's line. A backtrace has that line wherever below the closure gdb stops.
The backtrace is gone, and the assertion is the old one. To keep the race away, the test waits for the task's output and then for 0.2 s of processor time, which only the loop can use.
A first try waited for the end of the output, and hung: under the debugger, the last part of a page is shown only when the task stops.

## Changes since 0e5e4f8

A fifth reader, who had written none of the system, read every change to an existing test from 0e5e4f8 to f35c14f, and the lines that later commits took out of newer tests.
The counts are from 3,000 seeds of unclean faults at 4fb52d3, from seed 20,000,000; they were taken by process id, and may be 5% low.
All of those seeds passed with the first two tightenings below, and the first 1,000 with all three, at f35c14f.

### Loosened, and now tightened

| Change | Verdict |
|---|---|
| Simulator: a holder may write a result, if that is exactly the lead's next write | The system needs it ([absence.md](absence.md)), but it was **too wide**: a replaced lead that ignores its epoch makes just such a write. Of 1,000 clean seeds, four caught that planted bug, and six do now. **The writer must now be without its proof of etcd.** Two of the 3,000 seeds need the excuse |
| Simulator: a damaged tombstone may be replaced by a settled entry, where it was a recorded one | As strict: one stage for another, and still only for the entry that was flipped. But the old excuse for a settled run going back to recorded had stayed, though nothing does that any more. **Removed** |
| Simulator: the administrator overrules with one node lost, where it took three struck | Rule 19 allows the wait, and every node is now needed for the proof. The order came in 43 seeds by the new rule, and in two by the old. In none was it the only excuse for an abort. But it would also have ended a needless wait. **It is now withheld while a sound node has its proof**, unless links are cut. The price is the system's: a cluster on a site's etcd that loses a node in its first moments needs `recover` |
| `ALeadThatFindsItselfReplacedResigns...` | Deleted in 7d7c8ec, with no reason given. It passes. **Restored** |
| `test_profile.py`: on a cluster, the path was `0.5.0, 0.5` and 80% of the work; then any path of 30% | A backup or a stall can break the first, though 15 runs at a load of 60 to 90 all met it. The second could be met by the root's waits alone. **The 30% is now demanded of one descendant** |
| `OneWrongByteInAnOpenIndex...` still flipped `index.db-shm` | It could not fail: it passes even with that file in use again. **Removed.** `NothingThatHappensToTheSharedMemoryFileMatters` does fail then, with SIGBUS, so it stands for the case that left `NothingIsSavedToAFile...`. The log's index is now in memory, where nothing hashes it |

### Left as they are

| Change | Verdict |
|---|---|
| Simulator: `recover` also goes by the members' own configurations | A loosening after failures, but a small one: it was never the only reason in the 3,000 seeds. The rule that it extends is the wide one. That one tried `recover` in 611 seeds, and from then on their aborts are excused. One abort of 435 had no other excuse. A needless wait for a quorum can hide there; a second answer cannot |
| Simulator: a mere proposal may be given up | Sound. It must have been seen to go back as a proposal over an open entry, and not be settled since. A client that was told the result still counts the abort as a breach. None of the 3,000 needed it |
| The model of etcd: generations in seats, and successors | It follows the shipped code, and calls it for the second |
| `fuzz/saved_runs.cc` takes a refused log for an empty one | Sound. That call only builds an input, and a damaged last copy must be refused, which `log_test.cc` demands. A crash in it is still found |
| `test_profile.py`: the idle share leaves out the wait for the program | Sound: the profile shows that time as a wait for data, for every slot |
| `test_a_sites_etcd_that_merely_restarts...` needs the two dead nodes back | Overtaken, and a real loss of availability. It now demands their names, and still no new era and no administrator |
| Three tests of a holder that missed a restore | Overtaken: they demand exit code 4 with no third disk, and then all that they did. The bystander has no copies, so the holder is still alone with its stale entry |
| `test_empty_disks_do_not_take_an_emptied_etcd...` looks for `n2` | As strict: the same refusals, and the run afterwards |
| `census_test.cc` adopts a proposal with no disk lost; runs go back as settled | The old test demanded a loss that rule 19 forbids. It has more cases now |
| `ARunThatWasPutBackIsRepairedWithoutWaitingForALead` went | Its state has gone. `ARunThatIsPutBackIsSettledAndRepairedWithNoLead` asks the same of whole nodes |
| `recovery_test.cc` was split | Its eleven tests are all there, with the same bodies but for one helper. The scenario of a stuck lead, which is newer, has its cuts changed and demands the same |
| `test_debug.py` stops in its loop again; `test_morning_report.py` reads to the end | As strict as at first; stricter |
| `test_limits.py` takes a budget as an argument | The old cases have the same 256 MiB |
| `make test` has one queue | It takes ctest's own list, fails if that is empty, and only reorders the rest |
| `scheduler_test`, `holdings_test`, `judge_test`, `disk_probe_test`, `log_test`, `run_table_test`, `children_test`, `test_model.py`, `test_cli.py`, `wire.py`, `test_overload.py` | They follow a format or an interface, and ask the same or more |
| Five planted bugs were brought up to date | The same bugs. At 4fb52d3, before the tightenings, the simulator caught all 16 that it can, the slowest at its 566th seed |

### The speed work, from f35c14f to c8a0027

| Change | Verdict |
|---|---|
| `Patches.ThatAreDamaged...` went from 3,000 rounds to 600 | Only for its time, which is 2.5 s. **Restored.** It keeps 40 bytes of each shape, so it never damages the new parts that have a bitmap |
| `packs_test.cc` was deleted | Packs have gone, and `patch_test.cc` compares what replaced them with a plain memory |
| `patch_test.cc` hands over by lines only up to `kMostLines` | That is the interface's limit. The other blocks take the general way, and are compared as before |
| `census_test.cc` names the lost disks | The same counts and demands |
| The schedulers' simulation, `driver_test`, `sandbox_test`, `large_table_changes_between_rounds` | Only added to |
| Three planted bugs no longer applied | **Brought up to date**, and each is caught within four seeds. Nothing in `make test` notices a patch that has gone stale |
| `superseded_test.cc`, `wire.py`, up to 2e3c2e2 | A host moved to a header; a version rose |
| Simulator: a file keeps what was synced of it across a crash in the middle of a rename (eff4e9c) | The model was wrong: the death of a process undoes no sync. Names and contents still count only once synced, and both planted bugs that skip a sync are still caught |

### A cluster's identity

| Change | Verdict |
|---|---|
| Three tests in `test_denials.py` run `tine node --found` on the emptied n0 | They need it to take itself for the whole cluster, which it no longer does unasked (L10). With the administrator's mistake added they demand the same of clients as before. `test_identity.py` demands that without it n0 does not start |
### The scan follows the flow of control

| Change | Verdict |
|---|---|
| The specimen's `unseen` macro hides its instruction by a computed jump, where it had a direct one | The scan now follows a direct jump, and would trap the hidden reading of the flags. The same instructions run, after `%rcx` has been saved, and the tests demand the same |
| `instruction_test.cc` calls `PatchCode` through a helper that makes its starts into functions | The interface changed. Every input and expected result is as it was |
### The round of bug fixes, from 04c87ab

| Change | Why it is as strict |
|---|---|
| `test_a_damaged_copy_of_the_program_aborts_one_run…` no longer expects an abort | The copy is now mended before the run (L20). It demands the right answer at the first try, and that the earlier run replays |
| `HalfWorkingCluster` cuts a connection in both directions | More is dropped, and nothing less (B12) |
## No count of lost disks gives up a result

Two cases of `census_test.cc` demanded that a recorded result be given up once three disks were counted as lost. That is what threw an acknowledged result away after two losses
([L6](bugs/L6-result-given-up-after-two-losses.md)). They now demand that it be kept, with the same inputs. The simulator still takes any second answer for a breach.

The simulator's administrator now also gives `recover` to a cluster of its own members when the nodes have told it to for 15 s, as it did to a site's. And it goes by the census that etcd has, not one that etcd has forgotten.
| `test_disks_that_end_up_in_other_nodes...` takes the marks off the vaults | With them the nodes refuse the vaults untouched, as `test_identity.py` demands (K18). Without, it demands the same of repair as before |
| The harness's `is_running` waits for every thread | Stricter. A killed node's first thread can end while others still hold its port, and `test_a_lone_member_with_an_old_disk...` once found that port in use |

## The simulator's client draws another id when one is refused

Since [S2](bugs/S2-chosen-ids-replace-results.md), a node refuses an id that may be a forgotten run's, and `ModelClient` then draws one that is marked with the era, as the real client does.
A second reader's verdict: needed, since it would otherwise be refused for ever, and no check was removed. But it was too forgiving. Had a node refused a *retry* its own id, the
job would have run twice, and the client would have followed the second run without complaint. **That is now a breach.**

| `test_cluster_etcd.py`'s impostor has a long queue, and shakes hands on each connection's own thread | At a load of 120 both its tests failed since it was never asked; we take it that the joiner's dial timed out behind the other members'. They demand the same |
`member_test.cc` reads etcd's log with a stream, since `ReadSmallFile` now refuses a file of 64 MB. It flips the same bit, and demands the same.
## A second reader, on the storage fixes

| Change | Verdict |
|---|---|
| The private cluster's `acknowledged` | The old test was wrong: the contract gives that word only to copies on three nodes, and these were deleted. The answer is compared as before |
| The spoilt log | The old test was wrong: it demanded a result that contradicts shown text. The new one has the same fault and demands more. The client's own last check ("the text above is not the run's") is still there, and no test reaches it now |
| The size of an entry | Right: the version rose from 5 to 6 with it, as the test asks |
| The damaged program in `test_cli.py` | Stricter: the same damage, no abort allowed, and the earlier run must replay |
| `HalfWorkingCluster`'s cuts | As strict: each connection that lost packets one way now loses them both ways, and the limits are the same |
| "Is served" allows a lost part after a catastrophe | As strict as at 04c87ab, where `acknowledged` did not know of lost parts. Without a catastrophe it is stricter, since a false mark now fails it |
| A proposal may be given up (seed 972) | Traced at 4a6089a. "Its result changed" was the wrong complaint, since nobody had been told one. But **the exception was too wide, and hid a bug.** It lasted for the run's life, and now ends once a copy has been proved. The job was aborted where it could have been run again: that is [NX7](bugs/NX7-proposal-on-one-disk.md), which is open and has a test that is expected to fail |
| `ALeadThatHasNotHeardOfANewEra...` | The test was wrong, and the pause only made that rarer: 1 seed in about 50 still failed. A "long delay" can be short, and a holder that settles *before* it hears of the era puts the run back as settled. **Replaced** by one that watches each holder from the moment when it hears. It passes 150 seeds, and fails at the first without `CheckIsNotSettledLate`. A sibling with a slow disk found [NX6](bugs/NX6-settled-behind-the-census.md). The replacement has had no second reader |
| `ARunIsNotCalledAcknowledgedWhile...` waits a minute first | Right: until its lead has collected its own copy of the files, they are not lost. The demands are the same |
| `AProposalThatIsAdoptedWithoutItsResults...` | Its first steps moved into a function, unchanged |
## `Program.SurvivesForgedSymbolsAndDebugInformation` (NW10)

A forged symbol can put a function's start inside an instruction. What follows then reads like a table, and since NW10 about one such file in 300 is
refused. The test still needs 300 forged files to load and to name their lines. Any refusal on the way must be that one, and there must be fewer than 15.
## A lead that hardly runs

`test_a_long_task_on_a_lead_that_hardly_runs_is_backed_up` is no longer expected to fail (NG7). It now holds the sandbox back for as long as its sibling for workers does, where it gave up after 30 s so as to fail quickly. The child would still take many minutes without a backup.

## `ShortRunCounter` is given a listing

`short_run_counter_test.cc` passes the table's own listing where it passed the table ([K65](bugs/K65-unreadable-runs-count-as-copied.md)). Its inputs and expectations are as they were.

## A second reader, on the scan, etcd and the simulators

| Change | Verdict |
|---|---|
| `test_cluster_etcd.py`'s impostor | As strict. Only its listening changed. It must still have been asked, and gives the same listing once |
| `member_test.cc` reads the log with a stream | As strict: the same bit, and the same two bounds |
| The specimen's `unseen` macro | As strict. `lea` and `jmp` change no flag and no x87 state, and `%rcx` has been written out before the first use |
| `PatchCode` through a helper | As strict: the same starts, inputs and results, and it must now succeed as well |
| `SurvivesForgedSymbolsAndDebugInformation` | Looser than it had to be: it excused that refusal whatever had been forged, and skipped the file. **Tightened.** A refused file must load once only its `.symtab` is put back, and must then name its lines like the rest |
| `ModelClient`'s breach for a refused retry | Stricter, and sound: it looks before the call, and spares only a run that may have been purged. It cannot see a retry whose entry etcd has forgotten, or has yet to write |
| `random_faults_test.cc` | Stricter: no job may need the guard against stalls, and there is one more scenario. The old seeds and limits stand |
| `driver_test.cc` | Only added to. Its transport now takes a `Lacking`, which is a new message; the old tests still demand every blob |
### A second reader of the changes for etcd, the census and the cluster's identity

The reader wrote none of them, and read up to 2dd571b.

| Change | Verdict |
|---|---|
| `census_test.cc` keeps a result with three disks lost | The old demand was L6 itself. The inputs are the same, and the outcome is as exact. One case still had its old name. **Renamed** |
| Simulator: the administrator overrules a cluster of its own members | **Too wide**: it would have ended a needless wait with five members, and excused the seed's aborts. **Now only on a node that knows of fewer** |
| Simulator: the census is the one that etcd has | Sound. The old one could be of a history that was forgotten |
| Simulator: a member counts lost quorums | It calls the shipped code. But a node with no seat saw no break at all, so it always vouched. **It now counts every start of a member** |
| Simulator: a client whose id is refused draws another | As the shipped one does. But a retry that was refused its own id would have run the job twice, unnoticed. Another reader found the same, and **that is now a breach** |
| `test_denials.py` founds the emptied n0 | As strict: the same state is reached, and no assertion changed |
| `test_misplaced_copies.py` takes the marks off | As strict for repair. What it no longer covers, `test_identity.py` demands to be refused untouched and then put right |
| `test_paused_members.py`, `continuity_test.cc`, `test_etcd.h`, `tests/promises` | Only added to, or a parameter renamed. The defaults of the checker are as they were |
| `run_table_test.cc` has another size | The version rose with it |

One change of that reader's own, which another should read:

| Change | Why it is as strict |
|---|---|
| `ARunWhosePurgeIsForgottenDoesNotCountAsCopied` lets the run count if every part is whole and pinned on three disks | It was wrong: it took the files to be gone after 60 s. In a quarter of its seeds a vault still has them, at 76cbc53 too, and repair makes true copies. A change elsewhere moved seed 1 there. A run that counts without its copies is a breach as before, and the seeds and timing are the same |

## A last reader, up to 76b2526

The reader wrote none of these, and built nothing: the tests were run, but no fix was taken out again. With this, every test file that has lost a line since 04c87ab has had a second reader.

| Change | Verdict |
|---|---|
| `ARunWhosePurgeIsForgottenDoesNotCountAsCopied` | The old premise was wrong, and a run that counts without its copies is still a breach. But it is **weaker in what it reaches**: only seed 0 of its two still loses the files, and nothing demands that one does. With the copies there, any reply passes. Traced in seed 1: two vaults spare all that was put since the submission, until repair pins the files. That is `Holdings::Expect`, which waits 10 minutes for a file that was offered and not pinned. So `ARunWhosePurgeIsForgottenLongAfterwardsIsShortOfCopies` was added: it waits 12 minutes, and has the old assertion. It passes 12 seeds |
| `ALeadThatHasNotHeardOfANewEra...`, replaced | As strict for the rule: the same faults and seeds, and it looks all through 5 s where it looked once. It excuses only a holder that has the run as settled once `AwaitPins` returns, which is what the census sees too. Like the old one, it does not demand that any word came late. It passes 40 seeds |
| `test_a_long_task_on_a_lead_that_hardly_runs_is_backed_up` | **Weaker than it was**: the backup may take 300 s, where it had 30. It was then expected to fail, and is not a test of 04c87ab. The child takes 9 s of a processor here and is given about one, so it still needs a backup. On a much faster host it might not, and unlike its sibling it does not demand more attempts than tasks. It should |
| `SurvivesForgedSymbolsAndDebugInformation`, tightened | Sound, and still **weaker than at 04c87ab**, where every forged file had to load. That is the cost of NW10. Only one refusal is excused, fewer than 15 times, and only if `.symtab` alone is its cause. The seed is the same, and 300 files must load as they were forged |
| `short_run_counter_test.cc` | As strict: the same listing, inputs and demands |
| `link_command_test.cc`, `forge.cc`, `model_task.h`, `simulated_node.*` | They follow an interface, or are only added to. No demand changed |
| `damage_test.cc`'s `pread` | The old fault strikes as before. The new one needs a hole, which no old test makes |
| `harness/command.py`, `harness/etcd.py`, `test_hostile_programs.py`, `test_peek.py`, `tests/promises` | New options with the old defaults, imports, and new tests. The checker's default kinds of job are the same, in the same order |
| The harness's `is_running` | Stricter wherever a test waits for an end |
| The simulator's breaks for a node with no seat, and its narrower excuses for proposals and for `recover` | Each is stricter than what it replaced |
| Three planted bugs | All the patches apply. Two are the same bugs. `acknowledge_onto_a_broken_index` now leaves the alarm's check in, so it is harder to catch. We did not see whether they are still caught |

## `replace` after `recover`

`test_a_node_that_is_gone_is_replaced_after_recover` is unchanged, but expected to fail: NJ1 undid that part of H19, which is open again. The new test beside it is no replacement, and a second reader found it weaker;
it has since been made to demand the successor. `test_a_long_task_on_a_lead_that_hardly_runs_is_backed_up` also demands a second attempt, which that reader found stricter.

## The vault, after cb8a028

| Change | Verdict |
|---|---|
| `ARunWhosePurgeIsForgottenLongAfterwardsIsShortOfCopies`, by a second reader | As strict. Its seeds, nodes, faults and assertion are those of the test before ed48076, word for word. Only the wait before etcd forgets differs, 12 minutes for 60 s, which makes the old premise true. The old test also failed, by accident, if a purged run's files outlived 60 s. No document promises that, and the new one still fails if they outlive 12 minutes |
| `ARuinedSaveAtTheEndOfAHomesLogIsNotTakenForATornOne` became `ASaveInAHomeOutlastsAnyDamageToTheEndOfTheLog` | Overtaken by NX4's fix: it ruined frames of a save, and the log now has none. It let the run be lost if that was said. The new one never does, goes further back, and also cuts the log short |
| `test_a_log_that_is_cut_short_after_a_crash...`, `test_a_large_run_can_be_removed_from_a_full_disk` | Stricter: no longer expected to fail, the run must be kept, and the space must be freed |
| `HoldingsTest` opens its vault as a node does | Its assertions are the same. Only nodes have `Holdings`. It opened the vault as TINE_HOME does, where the log is now emptied after each save, so that the next write syncs a new header |
## The scan, and forged symbols

| Test | Why it is as strict |
|---|---|
| `SurvivesForgedSymbolsAndDebugInformation` | It is again, word for word, as at 04c87ab. If the scan would refuse a file, it now first drops a symbol that cuts an instruction and that nothing refers to |
| `test_a_table_that_reads_as_a_function_keeps_its_bytes_or_is_refused` | The same table and demand, in its old place and five more, and no longer expected to fail |
| `test_max_ticks_stops_a_recursion_of_forks` | Its `--timeout` of 5 s stood for never, while it was expected to fail. Starting 60 sandboxes can take that long on a loaded host, and once did. It now has 60 s, and bounds the work instead: under 400 steps, where a host of any speed takes 308. A second reader agrees: without the fix it can never end, so no timeout lets it pass, and the bound on steps is new |
| `ticks/a_recursion_of_forks_is_a_failure.cc` and `Children.ARecursionOfForksStopsAtTheSameJoinInAnyOrder` | Overtaken by [NNC2](bugs/NNC2-sound-trees-failed-under-a-cap.md). The first demanded that a sound tree of 12 levels fail; both its trees now hang from a chain, so that they reach below 32 levels. (A whole tree of 34 levels was tried, and is aborted for memory with 4 slots in 64 MiB.) The second's tasks now lie below 32 levels, and its cap is doubled with the rule's divisor. Both assert what they did |
| `held` in `test_wrong_bytes_in_memory.py` | It can be given another program. The default is the old one |
## Bounds on requests and entries (K34, S5, S8)

| Test | Change, and why it is as strict |
|---|---|
| `test_a_request_cannot_swell_in_the_nodes_memory` | Its 60 MiB are now refused for their size before they are decoded, and it demands that. A second request, of 3 MiB, must still be refused as malformed |
| `ClientConnectionTest` | Its node is opened with the old bound on a request, since one test echoes 20 MB. No assertion changed |
| `test_an_etcd_that_is_nearly_full_says_so_and_a_purge_makes_room` | It demanded that a job with 480 KB of arguments be refused once etcd is half full. That rule has gone with large entries. It now demands that the job runs, and takes under 1,000 bytes |
| `test_etcd_hangs_up_on_a_node_that_has_been_removed` | It never passed. It now keeps a connection to both ports of every member, and waits for them to be closed, which follows the refusal of new ones by up to half a second |
| `test_more_runs_than_a_node_can_hold_at_once_are_all_listed` | Its hand-written requests are repeated while the node says "unavailable", as a client's are. Any other refusal fails it as before. It now also lists the bin |

A second reader checked the first four rows.

| Test | Verdict |
|---|---|
| `test_a_request_cannot_swell_in_the_nodes_memory` | As strict. The 3 MiB reach the decoder, and would swell to 72; the bound on memory is the same |
| `ClientConnectionTest` | As strict. The shipped bound has its own tests, in `test_greedy_requests.py` |
| `test_an_etcd_that_is_nearly_full_says_so_and_a_purge_makes_room` | Overtaken, but it would have passed with an aborted job. **Mended:** the job must be ok |
| `test_etcd_hangs_up_on_a_node_that_has_been_removed` | Weaker: a connection could live on for two minutes. **Mended:** 10 s from when new ones are refused |

## Starting over without `recover`

| Test | Change | Why it is as strict |
|---|---|---|
| The simulator's ordeal | An etcd that starts over by itself, while two nodes are leaving, excuses an aborted job | In that state the members asked for `recover`, and the model administrator's order excused the same. Any other such start is a breach |
| The simulator's check of writes | A damaged tombstone may no longer be written over | Stricter |
| `AJobOutlastsTheOnlyDiskThatHadItsProposalWhenEtcdRestarted` | It is enabled, and the test that ran it as expected to fail has gone | The same scenario |
| `ARunWhosePurgeIsForgottenDoesNotCountAsCopied` and `...LongAfterwardsIsShortOfCopies` | The nodes' tombstones are erased before etcd is restored | Otherwise the run now stays purged ([K63](bugs/K63-undone-by-etcd.md)), and there is nothing to count. The nodes have just what they had before, and the demands are the same |
| `test_no_job_is_taken_beside_two_old_members_of_three_however_etcd_has_grown` | It restarts the four new nodes after it kills `add` | They could go with that command. The faults and the demand are the same |
| `OneWithAnOldConfigurationEvictsNobodyWhoJoinedUnderALaterOne` | It passes the new floor of voters, as none | The same call as before |

A second reader added the last two rows, and found all but the first as strict. The two tests of a forgotten purge still stage what they did. The other changes of that commit only take marks off, or add tests.
**The first excuses a little more than it says.** It counts removed nodes as leaving, and not at the time when etcd started over. So once any two nodes have been removed, a needless start would excuse an aborted job, and a commit that etcd forgot.
A lost, denied or changed answer is still a breach. It has since been narrowed: see below.

## Crawling leads, and waiting for a log

| Test | Change | Why it is as strict |
|---|---|---|
| `test_a_long_task_on_a_lead_that_hardly_runs_is_backed_up`, and the same for a root | Another node must have begun the task within 27 s, and then finish it. At first the job had 30 s to end; then the child's had 300 | The task itself takes over 3 s on an idle host, and far more on a busy one, which says nothing of Tine |
| `test_a_job_goes_on_from_two_restarted_replicas_of_its_input_log`, which was expected to fail | Replaced by `test_a_job_says_which_replica_of_its_input_log_it_waits_for` and two scenarios. The third replica returns, after ten minutes in one | It demanded what `TwoOldCopiesOfALogDoNotVouchForEachOther` forbids: a lead cannot tell the two cases apart. See K55 |
| The simulator's ordeals | A job that has not ended in 300 s, and says that it waits for its input log, is cancelled, and must end in 300 s more | Only where its log can have been lost, in which case an abort was allowed already |
| `make promises` | Six more faults in 300, of the family `remaking` | The drawn faults and the jobs are as they were. The other faults of no weight have other numbers, and so draw other victims |

## A full disk that did not stay full

| Test | Change | Why it is as strict |
|---|---|---|
| `test_a_full_disk_is_no_reason_to_give_up_a_log` | While it waits for three failures, it fills the disk again, and writes again if etcd votes | Once in 32 tries etcd found room after its second failure, so the fault never came about. The demands and limits are the same |
| `test_small_jobs_are_quick_after_recover_beside_a_lasting_cut` | Removed | It was expected to fail, with two seeds that no longer show anything. [NL3](bugs/NL3-jobs-wait-after-recover-beside-a-cut.md) is dismissed |
## Captures, copies and indices, by a second reader

| Change | Verdict |
|---|---|
| `siblings_that_take_one_number_conflict` became `siblings_get_different_numbers` | The old test was wrong, since it demanded a conflict in bookkeeping. The new one is as strict for tasks that are merged. It demands nothing of an index under `only(...)`, where [NNF1](bugs/NNF1-index-twice-under-only.md) was. `index_under_only_is_no_ancestors` now does |
| The reader of `reader_that_a_child_refilled_fails` keeps its count | Weaker as it stood: the old program's parent had read ahead, and nothing else demanded a failure there if the child's writes do not show ([NNF3](bugs/NNF3-drained-reader.md)). `reader_that_a_child_drained_fails` now does, and the old program fails again as it demanded |
| Three expected failures in `test_open_holes.py`: W19's, NM1's and K68's | As strict. W19's old program is the case `fixed`, and NM1's is its first case but for the array's size and the header. K68's, in which no index is kept, is implied by the test in which all are. Each new mark is strict |
| `test_children_may_walk_a_pointer_in_a_class_with_a_destructor` | Stricter: the same program is no longer expected to fail. A new test has the mark |

## A second reading of the vault's and the engine's changes

The reader wrote none of them. Three were weaker, and have been mended.

| Change | Verdict |
|---|---|
| `ASaveInAHomeOutlastsAnyDamageToTheEndOfTheLog` | Stricter. The old one needed frames of the save in the log, and let the run be lost if that was noticed. It tried 5 pages, and this tries 12, both ruined and cut |
| NX4's and K57's tests that were expected to fail | Stricter, with the same faults |
| `HoldingsTest` | As strict. `Holdings` only ever has a vault that is opened in this way |
| NG7's two tests | The 30 s were wrong: they covered the task's own time, which is the host's affair. But the new wait outlasted the holding back, so a job that ignored its backup would have ended once its sandbox was let go. **Mended:** it again has 1 s after that |
| K55's test | The old one was wrong, since it asked a lead to believe two copies that may both be old. The new one has the same fault, and demands that the job ends well once the third is back. What is lost is said in [limits.md](../docs/limits.md) |
| The simulator's cancel after 300 s | **Weaker:** it also excused a job that waited for a replica whose node was up, which had been a breach. **Mended:** one of the log's nodes must be down. That wait is K55's fix. 450 unclean seeds passed |
| `make promises`, with `remaking` | **Not allowed:** it changed an existing test's workload and victims. **Mended:** those faults fall only with `--only remaking`. For five seeds the default plan was compared with that of cb8a028, and is the same |
| `test_a_full_disk_is_no_reason_to_give_up_a_log` | As strict. In two failures of the old one, etcd voted on the full disk and never failed again, so the test was wrong to wait for that. Its limits and demands are the same |
## K26's expected failure, by a second reader

| Change | Verdict |
|---|---|
| c0a4489 took the mark off `test_children_may_walk_a_pointer_in_a_class_with_a_destructor`, and added `..._whose_destructor_is_elsewhere` | Stricter. The first has the same program and demand, and must now pass. The second is strict, and differs only in a weak destructor, which the compiler treats as it does one in another file |
| `test_a_lone_member_that_restarts_with_the_key_of_a_removal_flipped_does_not_undo_it` | It failed once: the key was put right, and the repair that follows a restart rewrote the entry before the test read it. It now allows a later version, and also demands that the run is in the bin |

## A site's etcd from its files, and a second reading of 15ce3a9

| Test | Change | Why it is as strict |
|---|---|---|
| `test_a_restore_of_several_members_behind_proxies_is_not_believed` | The databases are copied before the logs. The two members that were copied last start first | The members are copied at different moments. If the first two chose a leader, the third could have committed more, and never served. With etcd alone under writes, that happened in 2 tries of 3, and now in none of 12. The nodes are paused or dead until all three serve, and the demand is the same |
| The simulator's administrator | After `recover`, it passes over two nodes at most that have refused it and are not ready | The shipped command passes over those, without asking them first. No limit has changed. See [NL3](bugs/NL3-jobs-wait-after-recover-beside-a-cut.md) |
| The simulator's ordeal | A start without `recover` is an excuse only if two nodes were draining at that moment | Stricter. It had counted removed nodes too, at any later time |

| Change | Verdict |
|---|---|
| The ordeal's excuse for an etcd that starts over by itself | Weaker than its row said. It has been narrowed, as above |
| The two `PurgeIsForgotten` scenarios | As strict. They still reach the state whose count they check. `tests/one_answer/test_forgotten_purge.py` has the case in which the tombstones are kept |
| `test_a_full_disk_is_no_reason_to_give_up_a_log` | As strict. The fault lasts longer, and the demands are the same |
| NL3's test was removed | The seeds showed nothing any more. But the simulator was left to report a false breach. Its administrator is now mended, and the dismissal stands |
| `test_no_job_is_taken_beside_two_old_members_of_three...` restarts the new nodes | It hides no hang. The harness kills a command with all its descendants, and those nodes are the children of `add`. It still fails at cb8a028, at the denial |
| `test_a_change_that_etcd_forgot...` kills n3 by a signal | As strict. The harness's own `kill` asks for the status, which mended the folder and so undid the fault |

## Three more, by a second reader

| Change | Verdict |
|---|---|
| `test_a_lone_member_that_restarts_with_the_key_of_a_removal_flipped...` allows a later version | As strict. An earlier version, or another of the same number, still fails. A later one must keep the run out of the list, and now in the bin too |
| `ticks/a_recursion_of_forks_is_a_failure.cc` and `Children.ARecursionOfForksStopsAtTheSameJoinInAnyOrder` | They follow NNC2's looser rule, since the old program was sound. Under it they are as strict: the second still demands the very join |
| The crawling lead's `running.wait(1)` in `test_waits.py`; `remaking` is no default family of `make promises` | The first is stricter. The second takes out only faults that were added after cb8a028 |
| `test_more_runs_than_a_node_can_hold_at_once_are_all_listed` | It wrote its removals by hand, and said in them that the runs had never been restored. Since NNG1 an import has such a time, so they were rightly refused. They now give the present time, and it demands the same. A second reader confirmed the cause, and found its assertions and its earlier retries as strict, but read a draft that used `tine rm` |

## With NNT1 to NNT3

| Test | Change | Why it is as strict |
|---|---|---|
| `sealed_store_test.cc` | `Correct` returns one of three values, not two | True became `kMade`, and false the narrower `kImpossible` |
| The ordeals | Two new kinds of fault, `old-configuration` and `smear` | No existing mix draws them, and no check changed |
| `ModelClient::Hear`, in `catastrophe` | Once three disks are emptied and no disk has the result's files, an earlier lead's result may take its place, once | **Looser, in that case alone**, which [K8](bugs/K8-replaced-leads-proposal.md) allows. Both leads must have computed the same bytes, status, cause and counts of tasks. Only the statistics may differ. Seed 80035032 of 838bb2c keeps its course, and passes |
| Two planted bugs | They name `smear`, and not `rot,vanish` | The index now corrects one wrong byte, so one was missed in 2,000 seeds and the other needed 1,605. Both are caught within 300 again |

## A test that depended on its path

| Change | Verdict |
|---|---|
| `Program.SurvivesForgedSymbolsAndDebugInformation` lets the scan refuse a false symbol ([NNU1](bugs/NNU1-test-depended-on-the-path-of-the-build.md)) | The old test was wrong. A symbol that calls code a variable is just what a true table among the code has, and to patch that is W2's wrong answer. No document promises that a file with false symbols loads. But the new one was **weaker** than it had to be: it would have passed had every round been refused. **Mended:** fewer than 15 may be, and the specimen no longer holds the path. Two checkouts gave the same bytes, one with ccache and one without |

## All that changed from 04c87ab to e3333e2, read again

The reader wrote none of it, and read every line that was removed or changed. Three things were weaker, and have been mended: two here, and NNU1's above.

| Files | Verdict |
|---|---|
| `simulated_cluster.cc`: a proposal that a holder wrote may be given up | **Weaker**: every ordeal excused what is left of NX7. **Mended:** only the one scenario that stages it is excused. 3,000 clean seeds passed without the excuse |
| `simulated_cluster.cc`, `ordeal.cc`: `CopiesDue`; tombstones; the census | As strict. Fewer than three copies are due only in a cluster that begins with fewer than three nodes, as before |
| `ordeal.cc`, `administration.*`: the cancel of a job that waits for its log; `recover` for fewer than five members; a start without `recover` | **Weaker, as the costs of K55, L1 and NC1 require.** CI's unclean and further seeds pass with each of them taken out. After such a cancel the other jobs get the further 300 s too |
| `fault_injector.*`, `fault_mix.*`, `fault_budget.*`, `administration.*`, `model_administrator.*`, `simulation/` (bed5cb5) | As strict. The new kinds come after the last that the old ordeals draw, and the old kinds roll the same dice |
| `simulated_server.cc`, `simulated_process.cc`, `simulated_etcd.*` (5c6837c) | They follow the shipped code, and call its floor of voters. `NodeNetwork::Adopt` skips an outdated generation too. The rest of that commit adds tests, or takes marks off |
| `model_client.*`, `model_task.*`, `simulated_node.*`, `forge.cc`, `specimen_code.S`, `test_etcd.h`, `fuzz/` | As strict, or stricter. No seed or count of runs changed |
| `tests/promises`: `counted.h`, `jobs.py`, `mix.py` | As strict. The move is word for word. The new kinds are drawn only if named. The default plans of 50 seeds, and 2,000 jobs, are those of 04c87ab |
| `tests/harness`, `tests/planted`, the unit tests, `tests/test_*.py` | The verdicts above stand. No limit, timing or seed was eased. The planted bugs were not run |
| `test_more_runs_than_a_node_can_hold_at_once...` (e3333e2) | As strict. Only the time in its own removals changed. It is doubled since signed numbers are encoded so. It fails if either the list or the bin is sent whole |
| `outside_check`: results in place of exports; nodes that reach each other; asking anew who holds a run | Sound. The first two correct checks that the testers never had. The third still asks a node for what `wait` has just said that it holds |
| `outside_check`: `count_copies` comes before the loss of two disks | **Weaker**: it cuts every node off, and the repair that follows could make up for a missing copy before the testers' check. It counted only 30 runs, and exported 12. **Mended:** it counts all, and exports 24 as they did |
| `outside_check`: the judge's allowances; the clients' habits | The allowances need a new fault. Clients have four more habits, so a seed no longer gives the commands that it gave the testers |

Fixes were then taken out, one at a time, to see their tests fail.

| Fix | Outcome |
|---|---|
| NNA2; both halves of K60; NND4's bin; NU1's list and repair; K15's three checks; the count of nested forks; NW10, NNC3 and NNC4; K35's allowance and page tables | Each test failed |
| NU1's batches; both halves of NP1; K35's audit before a wait | **No test failed.** Each has a new one, which does |
| NND4's mending, 128 runs at a time | No test measures it |

## After e3333e2

| Change | Verdict |
|---|---|
| `finish_elsewhere` in `test_waits.py` starts another job if the lead got no task ([NNU3](bugs/NNU3-lead-got-no-task-to-hold-back.md)); NK11's test gains a case and an assertion ([NNU2](bugs/NNU2-moved-run-was-called-lost.md)) | As strict. It starts again only if the fault was never made and the job was `ok`, and the 27 s and the 1 s are the same. NK11's old case is unchanged, and demands more |
| `StuckNodes.AJobDoesNotWaitForEverForAReplicaOfItsLog` is now `AJobDoesNotWaitForAReplicaOfItsLogThatIsLeaving` | It demanded an abort after an hour, which breaks P70 (K55). Its successor demands the abort once the node is drained or removed, and another test demands the answer after 65 minutes |
| The random faults also cancel a job that waits for a replica of its log whose disk or links are broken for good | They did so for one that was down. As then, the job must be one that was allowed to be aborted, and must say that it waits for its log. It is looser than it need be: a replica whose disk is only slow counts as broken too |
| `test_far_holder.py` takes a run's holders from its `replicas` | It was expected to fail, and looked for the output on the disks. That also finds a lead that is no holder and has yet to free it, of which P39 says nothing. It still fails without the fix |

The same reader, up to 3788eb3:

| Change | Verdict |
|---|---|
| The cancel of a job that waits for a broken replica | **Weaker**: it also excused a wait for one whose disk is only slow, and so answers. **Mended.** The rest is the cost of K55 |
| The two successors of `AJobDoesNotWaitForEver...`; `test_far_holder.py` | The old tests were wrong, as their rows say. The successors have the same power cut, and the last has the same limit |
| `moved_by_a_helper.cc` lost its case `only` (NNR4) | **Weaker.** That case loses a store again, as at e3333e2. W19 lists it as open, with a test that is expected to fail |
| `make test cluster-test` | CI still runs every test: named together, they pass no filter. Each alone takes its part of the 1,696 |
| The simulator's `old-configuration`; `sealed_store_test.cc`; the outside check's new families; marks that were taken off | As strict. The old mixes do not draw the new fault |
| The planted bugs whose patches were changed | Three are caught, at seeds 1, 8 and 75. `acknowledge_onto_a_broken_index` is missed in 2,400 seeds, where at 04c87ab 3 of 1,500 caught it, each by a flipped bit. L16's fix may be what now undoes those. `VaultDamage.NothingIsSavedToAFileThatHasBeenDeletedOrReplaced` catches it |
| `closure_whose_children_change_their_own_state.cc` hides its destructor by assembly | As strict: a weak one is no longer hidden. The old program passes too |

A third reader, who wrote none of them, read all that was changed from e3333e2 to d717f7b. No assertion had been lost.

| Change | Verdict |
|---|---|
| `test_a_number_is_no_way_into_padding...` | The test was wrong: its "number" was a true address, to which a jump may bring an undefined flag. The new one gives the scan the same word. But the old program is sound, ran at e3333e2, and now fails. **That cost was not recorded, and the program had left the tests.** K24's page now has it, and the test runs both spellings |
| K35's test | Stricter. It fails at its last assertion, with 134 MiB, and no step of it is a race |
| The loop in a file of assembly has 60 s, not 5 | As strict. The 5 s only ended a run that was expected to hang. The loop has no way out but `max_ticks` |
| The successors of `AJobDoesNotWaitForEver...`; the cancel of a job that waits for its log; `test_far_holder.py`; `sealed_store_test.cc`; `finish_elsewhere` | The verdicts above stand |
| The simulator's `old-configuration` and `smear`; its notices of eviction | As strict. The old mixes draw neither, and `rot` rolls the same dice. The notices follow the shipped code |
| `NoJobIsTakenBesideTwoOfThreeOldVotersWhoseSeatsHaveMoved`; `pager_test.cc` | Their steps moved into helpers, with the same seeds, times and demands |
| The second reader's mends (d6ab355, 0340b12, dd609ed, 2d0e357) | Each is stricter. Only one scenario may lose a proposal |
| The outside check (dcaf6e9) | Its checks only gained demands. The allowance for full disks now covers a new fault, and no old fault has such a name |
| Marks taken off K51's, NX7's and NNV1's tests | Stricter. Their bodies are the same |

In `test_full_input_logs.py`, four tests' logs grew from 20,000 bytes to 8 MiB, and stdin is fed from a thread. Two had failed now and then: a node frees a little by itself on a disk that has been filled, so the small log fitted and the job ended without the wait. No assertion or limit is weaker.

The same reader, up to 79539b3:

| Change | Verdict |
|---|---|
| `ModelClient::Hear` lets an earlier lead's result stand once every copy is lost | **A loosening after a failure**, but the old check was wrong: it compared statistics, which are no part of the answer. It needs three emptied disks, which is beyond P31, and demands the same bytes from both leads |
| `test_full_input_logs.py` has logs of 8 MiB | The old tests were wrong when the log fitted, since the fault was then never made. The demands are the same |
| `test_max_ticks_stops_a_loop_in_a_file_of_assembly` is expected to fail again | Its fix was undone (NNZ1). It is the test of e3333e2, with its 5 s |
| Two planted bugs name `smear` | As strict. The bugs are the same, and are caught sooner |
| The outside check's allowance for a job that begins on full disks | Sound. operations.md said so at e3333e2. The job must have begun during the fault, and its reason must name `tine bin purge`. A job that was under way is not excused: seed 9012 caught that |
| All else up to a15f5e5 | It only adds tests, or takes marks off |

## Since 17e3f3b

A reader who wrote none of these changes read each line that they remove or alter, up to dbc2229.

| Change | Verdict |
|---|---|
| `test_a_change_that_etcd_forgot_does_not_keep_a_node_from_the_next` waited only for n3's retention, and compared checksums after another `retain` (NF2) | **Weaker, and mended.** That command could itself have brought n3 up to date. Both cases again demand the whole checksum within 20 s, before any command: `same` the folder's, as before, and `another` that of n0, since a tie makes a new generation |
| `ANewLossOvertakesABacklog` gives each run a file of its own (NOA1) | Overtaken: runs that only follow a shared file no longer fill all four messages. The demands are the same, but **the old workload was dropped**. It is back, as `ANewLossOvertakesABacklogThatSharesItsFile` |
| `NoClientIsToldOfAProposalThatOnlyALostDiskHad` is unchanged, but none of its seeds loses the proposal any more (NX7) | `AProposalThatCannotBeCopiedHoldsUpNoProof` loses one in its place, but came with **one seed, not four**. It now has four. It cannot replay the answer as the old one does, since its proposal is made up; the old one still does that |
| `test_a_job_outlasts_the_only_disk_with_a_result_that_no_other_node_could_take` runs another scenario | Stricter. The old one is unchanged, and must now pass |
| `test_a_job_that_is_too_large_for_a_disk_does_not_wait_for_ever` expects other words (NNI2) | As strict: the same job, limit and abort |
| `SaysThatItWaitsForItsLog` asks up to eight times, not once | **A loosening after two failed seeds**, but the old check was wrong: it took a relay's closed port for the lead's answer, where the shipped client goes on to another node. Only an error is retried. A job is still excused only if a replica of its log is away and its lead names the log, within the same 30 s. Judged by reading |
| The simulated node merges configurations | It does what `NodeNetwork` does, by the same function. No check changed |
| `damage_value` and `settle` have new arguments | Their defaults do what they did |
| The outside check's audit counts the copies of one stocked run in 25 | As strict: only `--stock`, which is new, makes such runs. All are still fetched |
| Its `sameness` knows `reads_clock`, and probes are filed under their own names | As strict: both concern only new kinds of job and request. Its other changes add demands |
| Marks taken off tests of K51, K63, K68, NF2, NNK3, NNR3, NNR8, NNX3, NNX4, NNZ2, NNZ3, NX7 and W19 | Stricter. But for NF2's, their bodies are the same |
| `test_a_slot_that_a_child_replaced_beside_its_owner_is_not_closed_again`, itself new, replaces its slot by a move assignment | That part of a fix was undone (NOF1). The first form is kept, as expected to fail, and NNK3 is open |
| debugging.md says that an aborted run lacks its tasks' last logged values | **A weaker promise in place of a fix.** [NOH7](bugs/NOH7-hung-task-lost-its-readings.md) is open again, with a test that shows it |
| The other new limits in docs/ | Each is an open bug (H10, K68, NNI2, NNR3, NNZ3, NOH8, W19, and NNR8, which is open again), or the recorded cost of a fix (NOH5, NOH11, NOJ2, NOK2, NOP2) |

The authors' own notes:

`test_a_job_that_is_too_large_for_a_disk_does_not_wait_for_ever` expects the abort's new words, "too few nodes have one of that size", since the bound on an answer is now the whole disk and not half (NNI2). Its job and its limits are the same.

`test_a_change_that_etcd_forgot_does_not_keep_a_node_from_the_next` waits for n3 to have the later retention, and then compares checksums after a `retain` that only shows it. A tie is now settled by a new generation, which the folder has only once a command has refreshed it (NF2). It still fails at 17e3f3b.

`test_a_job_outlasts_the_only_disk_with_a_result_that_no_other_node_could_take` runs another scenario. Its old one passes, and is no longer disabled. The new one shows what is left of NX7.

`test_a_slot_that_a_child_replaced_beside_its_owner_is_not_closed_again`, which is new since 17e3f3b, now replaces its slot by a move assignment. Its first form, a store by hand in a class with no assignment, passed for a while and is kept as a case that is expected to fail: that part of the fix was undone ([NOF1](bugs/NOF1-a-reported-number-failed-its-parent.md)). Two programs that are as new gained cases.

`Recovery.NoClientIsToldOfAProposalThatOnlyALostDiskHad` is unchanged, but its holder should now wait for the cut to heal (NX7). `AProposalThatCannotBeCopiedHoldsUpNoProof` stages the lost proposal in its place.

`test_a_count_may_be_lowered_by_a_flag_or_a_negated_amount`, which is new since 17e3f3b, gained a case that is expected to fail (NOM11). The others are the same.

The simulator lets a job wait for a replica of its log that is away for good ([K55](bugs/K55-log-on-restarted-replicas.md)), if the lead says so. It asked once, through any node.
In seeds 100101507 and 100101715 at a5621d9 that node's port was closed, so a job that waited as designed was reported as one that never finished. It now tries up to eight nodes.
The lead must still give the same answer, within the same 30 s. This comes after the deadline for the jobs, so no seed changes its course before that.

`test_jobs_that_wait_for_a_replica_leave_their_places_to_others` failed once, at a load of 250. Its 42 clients knew only the three nodes that it kills, and a client that reaches none of its nodes for 25 s
gives up, as it always has. So the test held only if its middle took under 25 s, which is no part of what it demands. The three later nodes are now added and drained before the clients start, and are resumed
where they used to be added. The jobs, the fault, the limits and the assertions are the same.
A second reader found the old test wrong, and the new one as strict. It also passes with a pause of 30 s in its middle. It was not run again without NNX1's fix.

## Since 4659980: new rules in place of guesses

A reader who wrote none of these changes read each line of a test, harness, simulator or planted bug that they remove or alter, up to e16d5761. The verdicts are by reading. Only the restored and mended tests were run. The planted bugs still apply, but were not run.

| Change | Verdict |
|---|---|
| Five tests of hand-written readers, and those of an inherited `DIR`, a `gzFile` and cookies over other readers, were deleted (rule 8) | **Weaker, and mended.** The rule changed their demands, not their subjects, and nothing else had a reader without marks, a `gzFile` that is being written, or `fdopendir`. The five are back with the new message; the rest are `gzfile_that_is_being_written_...`, `under_only_each_child_may_close_...` and `cookie_stream_over_any_reader_...`. All pass |
| The other programs of streams and files gain a seek or `only()`, or demand the merge or the conflict | By rule 8. Each "in order, or fails" of `test_torn_readers.py` now demands the failure, and the marks of W17, NM1, NNR3, NNR8 and NOM10 are off. Siblings that read a cookie stream do so under `only()` |
| `test_debug.py` and `test_peek.py` on streams; `--input` of a folder; a path of megabytes | By rules 8, 14 and 15. Two children no longer set one precision, which now conflicts. Values are still exact |
| Closures: `*_fails` became `*_conflicts`, shared counters were cut from nine programs, and six files were deleted | By rule 3. Both tasks are named, and what was cut must now conflict, in `closure_that_is_shared_...`. Every "ok, or says to change a local copy" is now one outcome |
| Frees: five programs were deleted, and three tests that demanded `ok` demand the conflict | By rule 4. Neighbours, reads and a place that is used again must still not conflict, and `calloc_is_zero_after_any_history` has the zeros |
| The model's scripts free blocks | Stricter, with one more wrong model to catch. Each seed draws other scripts, as with any new operation |
| `test_code_and_data.py` demands a refusal at the link, or adds `--tine-trust` | By rule 11, and with no either/or left. But **K24's `a_sum` passes only because its target is exported**. Without that it links and reads the flag, which the contract now puts outside the rule |
| Four tests of wild addresses became `test_wild_addresses.py`; `smashed_pointers` lists the accesses that fail | By rule 13. Stricter on stores and marks. The monitor is now compared whole, on two cores, but one word may differ, as limits.md says |
| `SealTest` no longer expects `mprotect(READ \| WRITE)`, or one with no access, to kill | **The filter is wider.** A new test demands that the arena, the code and the constants refuse it, and anything with `PROT_EXEC` still kills. No hole was found by reading |
| Ten tests grow their cluster by `harness/grown.py`; L10's expected failure became a test of the refusal | By the rule on small clusters. Their faults and assertions are the same |
| Eight tests made a change while a node was unheard, and now demand that it waits and changes nothing (NF2) | By the new rule. They no longer reach a moved seat beside old voters, but two scenarios of `EtcdMembers` still do, through `IgnoreTheCensus`. The model administrator follows the shipped command, and no check of the simulator changed |
| K15's expected failure became `test_verify.py` | By rule 21. Without `--verify` a flipped bit still gives a wrong answer, and a test now demands that it does |
| `test_a_wrong_result_that_outlives_its_lead_is_not_reused`, itself new, moved its flip from a child to the root, since a backup could win | **Weaker, and mended.** A wrong root makes another fork, so no result could have been reused. The child's flip is back, with one node to a pass, and the new test stays |
| `repair_queue_test.cc` goes through the index; `ShortRunCounter`'s test went with its class | As strict. A copy that is only unproved needs no repair now, and `ShardIndexTest` has the counts and the test of an earlier life. `...KilledInTheMiddleOfARepair...` holds only for a repair that can wait; any other is dropped, which a new test demands |
| `test_a_vault_whose_log_is_dropped...` waits for no run to be short, not for a line in the log | As strict: it still destroys both other holders |
| `test_stopping.py`'s 60 children with huge files became a root with 16, since packs save the former at once | **A changed workload, and mended.** It keeps the moment of saving, but was the only test that such children do not hold up an abort. Two new tests have the old workload and limits |
| `test_logs_outlasts_the_lead...` takes a start of the text, where it demanded all | The promise is the text so far, which now outlives its lead. But it let the last 100,000 lines go: **mended**, to demand all that an earlier `logs` showed |
| An aborted run with a spoilt log keeps its text; `TheLastCopyIsNotLetGo...` moves packs too; the model's tasks make files; marks off NOG1, NOE3 and NON2 | By rule 17, or stricter. `count_a_copy_unread` plants the same bug, and `copies.py` excuses a file only if it is whole in a pack that is itself counted |
| The outside check lets an aborted run's text go on with children that were not joined, and expects a case for the root in JUnit | By rule 17. Each line must still be a true child's, once and in order, and a run with an answer is judged as before. Its other changes add demands |
| `files_like_linux.cc`, itself new, tries a name of 4,096 bytes, not 256 | A looser match to Linux, by rule 15: such a name worked at 4659980, and is delivered under a shorter one |
| `test_open_holes.py` and `test_admitted_holes.py` were split by promise | Every line and mark was moved as it was |
| Errors by their codes, the hello, `etcd_leader` by `etcdctl`, marks off NOA1 and NOQ1 | No demand changed. NOA1's test is skipped unless it is asked for |

### The last changes before 0.2.0

Judged by another reader, who ran nothing.

| Change | Verdict |
|---|---|
| `test_a_tombstone_that_is_put_back_spares_a_run_that_was_imported_since` waits until the holders' copies are gone. It failed 1 of 16 times at 4659980 and 3 of 16 here, when a node that still had its copy put the damaged key right; now 0 of 32 | As strict. It was not run again at 5c6837c |
| The outside check of P62 demands JUnit's case `0` | Changed only by rule 17 |
| The two files of "holes" are split by promise | No test or mark was lost |
| The outside check of P8 and P53 lets a run's text go on with unjoined children's | Was weaker than rule 17: it allowed that for any run with no answer, an unfinished child's text too, and appends in any order. **Mended** for 0.3.0, by [a later checker](outside-checks.md#runs-on-release-030): only after an abort, and then exactly what is left of each child that is no error, in their order |

After that reading, `tests/harness/grown.py` was made to replace `cluster.toml` in one step: a client under load had read it while it was empty. No assertion changed, and nobody else has read that.

## Since 0.2.0: lists, tools and checkpoints

### Two scenarios that failed beyond the seeds that CI runs

The product did not change. Each keeps its faults, assertions and seeds.

| Failure | Cause | Now |
|---|---|---|
| `Recovery.TheLastCopyIsNotLetGo...`, seed 7: a file is lost | An input lay on the same three nodes as the results. The scenario made a fourth copy of the results only, and emptied all three | It makes a fourth copy of each part that lies on those three |
| The same, seed 135, the only one of 200 that failed after that | The newcomer's full review, every 16 s or so, came 29 ms before the disks were emptied, and ended the proposal. It freed its copy 250 ms later, when all three holders were still registered. Asking them first would shorten that window, but not close it, at a round trip for each copy that is freed. Only the loss of two is promised | A first copy must be freed, which is a new demand. The one that matters is made just after that review. Seeds 0 to 299 pass |
| `Recovery.AHolderOfAnyRankIsFoundWithoutEtcd`, seeds 3, 13 and 21 of 24: it is found too soon | The first try also asks where the run would lie by its whole id, as old runs do. The holder was among those in just these three | It draws a run for which that is not so. Seeds 0 to 99 pass |

The second fails if the search asks no more nodes, and if the first try asks all. The first fails once both NOA2's fix and `WouldGiveUpLastCopy` are undone.
With only NOA2's undone it passes, as it did before this change.

### The others, by a reader who wrote none of them

| Change | Verdict |
|---|---|
| `pack_ledger_test.cc` places packs of 1 MiB, and a small run is 16 MiB | By the new rule. Its thousand packs still reach the bound on sets |
| `RunsThatStartTogetherShareOneLoading` compares with one run alone, not with 1 | A loading now reads the end several times. But 0 would have passed: **mended** |
| `retain --json` has `files_days`; the hello, `intruder.py`, `test_wrong_bytes_in_etcd.py` and `next_release.py` follow level 7 | Still exact, and the same bit is flipped |
| The outside check replays a job of one step to step 1; the mark is off NOQ2 | The refusal of step 2 was right. The draws are the same |
| `test_rotten_lists_of_inputs_are_mended` excuses a file that is no list and that no node pins | As strict: saved progress is let go by design. Lists must have three copies, over 32 of them are true lists, and the answer is compared too |
| The simulator takes checkpoints; the spare copy's scenario is shared; two more faults for the promise checker; new arguments in fakes; `metric()` moved | No check changed. Whole nodes' seeds take other courses. The new faults are not default ones, so no old plan moves |
| `test_the_runtime_can_give_a_task_a_working_folder...` was deleted | With its code. `test_tests_are_processes.py` has a test's own files, folders and listing |

These were new since 0.2.0 themselves.

| Change | Verdict |
|---|---|
| The simulated night asked 0.85 of seed 1, got 0.838, and then asked it of the mean of seeds 1 and 2 | **Eased, and only partly mended.** Seed 2 gives 0.951, so seed 1 could have fallen to 0.75. It must now pass 0.82, and seed 2 and the mean 0.85. **Seed 1 still misses 0.85.** One of its tests is expected to take 41 s and takes 300 |
| Two harnesses for lists became one, which ignored the exit code of `tine tests` | **Weaker, and mended** |
| `test_a_list_may_have_more_files...` lost its `pass` pattern, which matches past 64 KiB of one line | **Restored**, and the verdict is now demanded |
| Verilator's examples must print `Verilog $finish`, not `All Finished` | Only one prints the latter. **Restored** for that one |
| `test_large_programs.py` looks at a node's cache, not its traffic | Less direct, with a tighter bound. Each chunk that is read is written there, and a unit test loads after a restart with no source. A needless prefetch would not be seen |
| The test of a pause spins half as long | It still ran for 2 s, and was paused after 0.2 s |
| `await_logging` counts sizes; every hopping run has a move; a cancelled list is started by `run` | As strict, or stricter |

These came last, up to aebc5617, and are judged by reading only.

| Change | Verdict |
|---|---|
| The outside check's `false_start` allows unjoined children's text only after an abort, whole and in order | Stricter: it mends what was left weak before 0.2.0. Its other exceptions are for lists, which have checks of their own. The family `all` is unchanged |
| NQA1's expected failure became two tests | Stricter |
| `in_a_case` of `test_code_and_data.py` moves its assembly out of `main`, which now has a hook | The same bytes, and the same refusal |
| The model administrator repeats `remove --force` when a refusal advises it | The shipped command ends with that advice, where the model tried for ever. It applies only to nodes that were being removed by force. No check or limit changed |

## Since 0.3.0: preemption, private runs and going back

Judged by a reader who wrote none of them.

### The simulated night

Seed 2 fell to 0.61 once waiting tasks' checkpoints were copied (`CopyIfOnOneNode`). A job that lost its lead ran its finished tests again, so `Simulation::SaveResults` was added, and saved each result at once.

Real leads do get such results, as `Packs.NoSavedTestRunsAgain...` demands. But not at once: the maker gathers a pack for up to 1 s, needs a lead to note it, and that lead saves its progress up to 10 s later.
**Eased, and mended:** the simulator now takes the longest of each, and a crash of either node meanwhile loses the result. Seed 1's limit is back at 0.85. The model still reads a pack for nothing, and never loses three holders.

| Mean, and worst, efficiency | With `CopyIfOnOneNode` | Without |
|---|---|---|
| No results saved, seeds 1 to 8 | 0.867, 0.607 | 0.898, 0.808 |
| Saved late, seeds 1 to 8 | 0.906, 0.843 | 0.933, 0.835 |
| Saved late, seeds 9 to 24, at 5c90cf24 | 0.943, 0.747 | 0.962, 0.941 |

With results saved, four of 24 nights lose over 0.08 with that copying, and none gains as much. In the two that were traced, seeds 10 and 15, it is not to blame. A long test ended just before its lead was lost,
and ran again from the start once its maker and the next lead were lost too. By reading, real nodes do likewise: a pack that a lead has noted, but not yet saved, is never told to the next one. That costs time only.

### Tests of 0.3.0

| Change | Verdict |
|---|---|
| The night runs at level 8; the simulator parks attempts, which then share no core | By the new rule. No night is now run at level 7 |
| `Cluster.down()` passes `--kill` | As strict: it is still a crash. The tests of the command itself call plain `down` |
| The users of `test_security.py`, `test_chosen_ids.py` and the outside check share a group; mallory makes or reads the runs whose files she names, and sends their true sizes | By privacy. Each refusal is still demanded by its own words, so none passes for want of access. Strangers are in `test_private_runs.py` |
| `ASlowSubmission...` submits as the administrator | Its program was never uploaded. Same seeds and checks, but that race is no longer run through a user's proof of possession |
| `smashed_pointers` and `store_in_the_runtime` | The old demands stand where a store has a mark, and new cases are exact where it has none. The product catches fewer wild stores, as rule 13 allows |
| `read_the_marks`, `zeros`, stores its two end blocks itself | Slightly weaker: it no longer sees `memset`'s own marks there, since none is needed. The model's fills still do |
| The model's `StoreSame` is inlined or unrolled | Stricter: it reaches both bodies. Same scripts |
| Marks off K67 and NOH7 | Stricter. K67's limit of 3 s only kept its expected failure short |
| The walkthrough is of another page | The check is the same. **Lost:** gdb's conditional watchpoint on a Verilated model, and dumping a waveform by `set var`, whose code has gone. No test runs the commands of gdb.md as they are written |
| `exhaust.cc` fills the log by the raw call, since the clock is leased | As strict. `unjoined_hog.cc` and K51's hog, both unchanged, had stopped logging much too: **mended** likewise. K51's expected failure is still a race, and passed on a busy host. `stamped.cc` reads the clock too seldom to get a lease, and the tests of full disks log stdin |
| The outside check gains traits, outsiders and backups; it flips another bit of an export's version, and knows each child's text in `rules` | The lines that changed take no demand away. The new judges were not read |
| New arguments in fakes, fuzzers and unit tests; `GatedJob` moved; the hello; a planted patch's context | No demand changed |

### New tests, read for what they assume about timing

| Test | It assumed | Now |
|---|---|---|
| `test_kept_checkpoints.py` | That 2,500 rounds last well over the second after which a checkpoint is kept. They take 3 s here, and would take about 1.4 s on the fastest hosts | It measures the host, and asks for seconds |
| `...takes_more_though_it_lacks_the_earlier_log` | That the last kept checkpoint is not just before the failure. One of three runs of its neighbour's program had it 10 ms before | It takes a run in which they are apart. Going back further instead passed without the fix, by replaying from the start |
| `test_checkpoints_change_no_hash` | That any was taken | It demands one |
| Interrupting gdb | That no sandbox ends while the processes are listed | Those are passed over |
| `test_quotas.py` | That the index is ready. Until it is, any job is taken | It waits |
| `test_preemption.py` | That no attempt had ended earlier; and that a replay is submitted in under about 5 s | It counts from before; and allows 18 s |
| `test_readings_are_never_ahead...` | That the node's thread gets a processor within about 70 ms | The pause, and what is demanded of it, are ten times as long |
| `test_lines_and_calls_are_undone` | Nothing, but "exited normally" had become "exited" | Restored |
| `test_a_cluster_that_is_stopped_all_at_once...` | That a task commits its log within 2 s | **Unchanged, since the product assumes it too:** [NRK1](bugs/NRK1-idle-nodes-leave-before-others-have-saved.md) |
| `test_text_that_was_shown_stands...` | That the lead is killed within 4 s | Unchanged. Otherwise it passes, and shows nothing |

## Release 0.6.0

- `test_gdb_starts_a_test_at_main_and_stops_where_it_ended` failed in 3 of 8 runs of 1f509984. Its task is stopped after about 4,096 bytes of text. If the buffer filled within the last line, gdb's backtrace
  came between that line's halves, as it would natively. The test now looks for the whole line in a second session, in which gdb says nothing.
- These asserted a bug, and now assert its fix: the runs of an earlier release in `test_private_runs.py` (S101); `test_a_misspelt_log_is_pointed_out` (W104); `test_each_seed_draws_its_own_numbers_or_is_refused` (W103);
  the wild store without a mark, and `leaks/smashed_pointers.cc` (W114); `ftell` in `appends_to_an_inherited_output_come_with_the_join.cc` (A15); exit codes of `diff` in `test_signals.py` and `test_replay.py` (W123).
- Two tests of retention give `--not-ok-days` (L110). The hostile export is forged by hand, since `export` refuses it (L103). The outline's tests of bounds went with the code that guessed them (W122).
- Two programs read a scratch file that a child had changed (L113). A second reader found their first replacements weaker. `test_stale_scratch_files.py` now demands that the reads which they had fail by name.
- Independent testers read those changes, two tests in `test_slurm.py` (L108, L109), and the first two that follow the next line. They found two weaker. The replacement for a mapped scratch file takes the new bytes as well as a failure by name,
  though never the old bytes. The new test in `test_file_servers.py` does not check that its job still runs when the cluster stops, so on a very slow host it may show nothing.
- Untraced: in one run on a shared host, a node of `test_a_copy_that_rots_while_the_other_two_are_down_is_kept_and_mended` was stopped by a signal that its test does not send. The test waited
  for a run on that node without a bound, and passed once the node was continued. Process ids were wrapping round, so another test may have paused an id that had been used again.
- `test_an_old_run_that_is_imported_is_kept_for_its_whole_time` failed in CI. It imported one removed run until n0 settled a copy, and so leaned on B103: each import made a new run. With that mended, it passed only if
  n0 got the first. It now imports three runs, removes a copy that another node settled, and demands three different ones. Its limits and its final demand are the same.
- `SimulatorError.IsFoundHoweverTheTextIsCut` demanded that `%Error:` after a word is no error. It now demands that it is one, and that `%Error` without a colon is none (W150).
- `tmp_is_inherited_and_never_merged.cc` demanded that a parent does not see its child's scratch names. It now demands that it does (L113, A19).
- The simulator's checker lets a result that was never settled go, if all three of its disks were emptied (A1). A second reader found the excuse no wider than that.
- `test_a_replay_does_not_open_a_run_to_the_other_groups...` looked at a replay's leftover in the bin (B124). It now looks at a replay while it runs.
- `Upkeep.OnlyARunWithNoAnswerGivesUpWhatIsLost` asserted L114, and now asserts its fix.
- Later two local runs froze in one run of the suite, in `test_cli.py` and `test_node_counts.py`; one held its vault's lock. 4,630 runs of the first by themselves did not freeze. `hold_back`, in `test_waits.py`, went on sending SIGSTOP
  to the id of a sandbox that had ended, and any thread may get that id. It and a like loop in `test_long_tasks.py` now signal through a pidfd, with the same timing. That this froze those runs is an inference: neither was seen stopped.
- `test_tasks_that_write_one_file_by_two_names_lose_nothing_in_silence` demanded a refusal of an append after the join. That must now equal a plain build, and the same refusal is demanded of one before the join (W152).
- The checker demanded that all of an aborted run's text is a start of the true text. Seed 9401 broke that with a run that went on with two unjoined children, as P8 and commands.md of 0.5.0 say that it must.
  The final text of an aborted run may now go on with true lines that it has not had, in the children's order. All other text must still be a start.

### A second reading, from 6f656d6b

The reader wrote none of these. A verdict is by reading, unless it says what was run. The load was 130 to 230 on 32 cores.

| Change | Verdict |
|---|---|
| The checker's `is_kept_of` | The old check was wrong, by P8. But the new one was **weaker than the promise**: it took a part of a child's text, and the root's own later lines. **Mended:** a child's lines are kept all or none, where they name their task, and none of the root's. Its unit tests were run; seed 9401 was not. It still cannot tell which children had ended, as the outside check does |
| `known_blobs_test.cc` | As strict: a new table stands for `Clear`, with the same two demands |
| The outside check gives `init` loopback addresses of a site's etcd, and then writes in the real ones | As strict. No fault or check changed. It runs a setting that `init` now refuses; `test_cli.py` demands that refusal |
| `hopping.cc` starts a task again if its checkpoint "may be past where its task timed out" | A new refusal, which only a logged timeout in a loop without ticks can cause. Any other still aborts the run, and answers are compared as before |
| The simulated node says every second that it waits for data | As `SiteReader::Fetch` does. No check changed |
| `test_tasks_that_write_one_file_by_two_names...`; `file_calls.cc` nests its braces | Stricter: the old calls must equal a plain build, and the refusal is still demanded before the join |
| `small_disks` goes through `cluster_on_disks`; `test_signalled_runs.py` looks in `run-nodes`; a new argument in `packs_test.cc` | As strict: the same nodes, disks and demands |
| `MakeUnfit`, in the schedulers' simulation | A new fault, which no old test makes |
| `test_a_quick_child_is_shown` lost its 15 s | As strict. They only kept an expected failure short: the other child never ends |
| Marks off A6, A19, A28, B122, B124, H101, H104, H110, H112, H120, H125, NQA2 and W152 | Stricter, with the same bodies or more demands |
| `test_stale_scratch_files.py` took the new bytes too | **Restored:** all seven ways must fail by name, as rule 8 says. Run |
| `test_file_servers.py` did not know that its job still ran | **Restored:** the cluster must be down before the job's time can be up, and the job must end by its timeout. A host that is too slow for that gets one longer job. Run |
| `verilog_outline_test.cc`, since 1f509984 | Overtaken: both functions that guessed bounds have gone, and `test_signal_shapes.py` has the shapes. A file from Windows must still give the same names and lines |

### Checks that had been eased, and causes that were inferred

| Id | Now | Run, or only read |
|---|---|---|
| A63 | No narrowed promise stands for a fix. A15 and A17 (128 KiB) are fixed. A4 (P39), A22, NRK1, K35 and K15 each have a known issue and a test that is expected to fail. The test that demands K15's wrong answer is only a control | Read. `--files-go` was not recorded again |
| A65 | **Still an inference.** Without the trim the budget's tests passed 52 times of 52. The trim takes no demand away. `StopsTheLargestRunAndNoOther` does fail if `MakesSmallRunsWait` comes before it, since the peak is the process's; only `--gtest_shuffle` does that | Run. The mode of /dev/null was not looked into |
| A66 | **Restored:** 120 s, and the owner's `debug --step`. NRJ1 and H111 are fixed | Run: 2,563 trials held |
| A67 | The judge was wrong each time. The model now has the child's line that tools.md allows; version 5 was a real one; a reason's first line is still compared exactly; and P39 is about a holder, so only those are asked. **The excuse for an abort for memory beside another job is gone**, since that is H112. New nodes now name a rack | Seed 15002 was made again with its own arguments, added a node, and held (61 checks). So did 14003, without that excuse (74 checks). Both were at ba7e5848. The others were read; the mend of 13001's model has no commit of its own to read |
| A68 | Seeds 1 and 2 must each give 0.85, as at first. **A night at level 7 is back**, with the same demand. The model saves results, as leads do. 0.85 is a target of speed and no promise, so the seeds that miss it get no page | The night at level 7 was run. Seeds 3 to 24 were not |
| A69 | **A new test demands the 10 ms:** it waits for 100 steps of the clock of 5 to 15 ms, and fails with those bounds halved. **`test_text_that_was_shown_stands...` cannot end before its kill**, by a gate. The promised second of preemption is demanded in simulated time, by `Preemption.AHigherPriorityHasItsSlotsWithinASecond...`. The kept checkpoints' test only picks a run that has its premise | The first two were run five times each. The rest was read |
| A70 | **24 functions are back.** Exit code 2 was wrong, since it says that no run was made. A name of 256 bytes is within limits.md. `mprotect` has `...CanMakeNothingWritableThatOthersSee`, and moved seats two scenarios. `AHolderOfAnyRank...` redraws only for its premise. **Still less direct:** a needless prefetch of a program, `memset`'s own marks at its ends, and a user's proof of possession amid a slow submission | The model's functions were run. The rest was read, and the last three were left |
| A71 | 8370e851 to 1f509984 lost no demand. The refusals of `gcore` and of `debug --step` on a list became tests that they work. NX7's fix was undone, and its test is expected to fail again. NOH7 and NOH8 have such tests in `test_hung_tasks.py` | Read; of the rewrites in `test_debug.py`, `test_steps_of_a_list.py` and `test_walkthrough.py`, only the first parts |
| NOA2 (check) | The fix has a test: `Upkeep.ARepairThatFindsNoCopyOfAPartLeavesItsHoldersUnproven`. The old scenario demanded that three disks be outlasted at any moment, and two are promised | Run: it passes, and fails with only that fix undone |
| NRI2 | **Still an inference**, since CI's output did not say why. The bug itself was shown, and has its own test. The old test now prints what a job without a result said | The old test passed once. The fix was only read |
| NRI4 | The model administrator was wrong: it now removes only nodes that are lost for good and unheard, when the message says to. **`recover` now excuses an abort only if** that run met a new era, or etcd forgot a write. **The audit counts the copies of a settled run whose client heard no answer** | Run on 12b2dbf7 with both: 150 unclean seeds, 40 further, 60 large, 10 of an old configuration and 150 clean. Seeds 990240 and 20746171 passed before them too, so no seed shows either |
- Three tests in `test_signalled_runs.py` look for the private nodes in `run-nodes`, to which they have moved from `scratch` (L171).
- In `test_seeding_after_a_branch.py`, five cases that seed a generator with the boot's number demanded different draws, which took the guess that W192 has dropped. They now demand the refusal; the two with an engine no longer call `rand` beside it.

### A checkpoint that was not worth going back to

`test_checkpoints_on_nodes_that_start_later_are_used` failed once at a load of 70: 13 of 14 tests went on from their checkpoints. Some of those held 0.3 s of work, and the late nodes took a second or more to be heard.
`RestartIfBehind` keeps an attempt that may have passed its checkpoint, so the test demanded too much of such a task. That the fourteenth was one is an inference, since its checkpoint was gone.
The test now lets each node work for 8 s before the stop. Its demand and its limits are the same. A second reader agreed with the cause and the remedy, before it was written.

That reader also found that two cases of `test_seeding_after_a_branch.py` had lost a stray draw, which hid a false pass. They are back, as `test_a_stray_draw_does_not_let_seeds_pass_alike`, and are expected to fail (W192).

### The last readers of 0.6.0

Each wrote none of the change.

| Change | Verdict |
|---|---|
| `test_checkpoints_on_nodes_that_start_later_are_used`, as written (9bb73eb0) | The old test was wrong, and the demand and limits are the same. It does change the workload, and late nodes that take over 8 s would fail it again |
| `verilog_outline_test.cc` (c9ec876f, 2870b272) | Overtaken, and nearly as strict. No test now has a size as in `[N]`, a typedef of an unpacked array, or bounds in a file from Windows. The reader tried those by hand, and they work |
| 67f3c5b9 | The old tests were too weak, and each part is stricter |
| The simulator's excuse for an abort (e68ab6b3) | Stricter, but less than its title says: `has_forgotten()` excuses any run of that seed |
| `test_options_made_early.py` (6976b49e) | Stricter |
| `test_sections_with_different_verdicts_are_different_tests` (e9efc40e) | It no longer compared two values of `pass`. That case is back, as a test of its own |
| L166's case, which moved to `test_published_files.py` | Its outcome is stricter, but it always flushed before the fork. The buffered case is back |
| `test_an_fst_has_every_time` (9423ca23) | It counts only times that have values, so it would miss extra empty ones |

A62's two debugging tests passed 10 times in 10 at a load of 60 to 130, so its race was not shown.

## Release 0.7.0: aborts, rights and limits, by a second reader

The reader wrote none of these changes, and compared each with git's earlier text. The rules are those of [shown.md](shown.md) and [absences-and-rights.md](absences-and-rights.md).

| Change | Verdict |
|---|---|
| A verdict waits for three disks, not two; two tests that kill a node have four, not three | Overtaken by the rule. Their demands are the same, and a new test demands that three nodes with one down show nothing more |
| L193's racy test became `test_a_new_lead_neither_goes_on_nor_aborts_...` | Overtaken: no lead gives up on the progress now. It demands the same text, and also exit code 4 and the holders' names |
| L192's test brings the two absent nodes back before it reads the verdict | **Weaker, as the rule allows:** the abort may wait for them. It no longer shows that an abort ends without the holders of an input. The old test was expected to fail, so nothing that passed was lost |
| The order of text; a task that waits for input; the quota | Stricter: all text comes while the job runs, a cluster is tried too, and the exit code and reason are checked |
| The tests of A57, S112, S130, A31 and A10 | Only their marks have gone |
| A lone holder that missed nothing | Overtaken for one that has restarted. The old demand is kept for one that stayed up, and for the administrator |
| A holder that missed a removal is asked by a user | Overtaken: the rule serves the administrator, who can so still get a removed run. For a user it is stricter: 4, where 2 also passed |
| `test_restored_members.py` | As strict for etcd alone, and it has a harder case. Restoring every disk is a limit, and its test asserts that |
| The last copy on a removed node comes back by `import` | Overtaken: it has a new id. It now compares the answer, where the old test looked only for the id |
| The limits A3, A4, A14, A22, A33, K35, L10, NOA2, NPD1, W18, W112, W114 and W192 | Each was expected to fail, and now asserts what happens. The cases beside them that passed demand as much as before. A22's shows only that the program links and runs |
| A11 | It allows an abort with no text or the first answer, since it races with the scrubber. A wrong answer fails it |
| K15's and NX7's expected failures were deleted | Nothing is lost: a test with the same fault asserts K15's wrong answer, and one with NX7's scenario that no client is told of a lost result |
| A18 and W196 | That commit left both expected to fail. A later one has them assert the exact bytes, which are those that the reader found too |
| W124 | It has no test, as its page says |
| Three planted patches | They follow the code, and change the same call as before. They were not run again |

## Release 0.7.0: a local answer's room, by a second reader

The reader did not write dcfcb3c2, and compared `test_room_for_a_local_answer.py` with its earlier text. Neither version was run for this.

| Change | Verdict |
|---|---|
| `test_an_answer_that_fits_the_disk_is_given[append]` is now expected to fail | **Weaker.** It passed, and such a run is now aborted: a step back that [H462](bugs/H462-an-answer-has-no-room-beside-its-saved-tasks.md) and the changelog admit. Its input and demand are the same. The mark also covered a crash, or an abort for any other reason; it has since been narrowed to a full disk |
| The test of a signal at the freeing became `test_saved_children_never_give_their_room_to_the_answer` | **Weaker, though its moment is gone.** It demands the same 10 MiB, but sends no signal, and the old code would pass it by giving the answer. So nothing would notice if the freeing came back, as L462's page says. It does show that an abort for a full disk keeps saved children |

## Release 0.7.0: the largest cuts and the rest, by a second reader

The reader wrote none of these changes, and compared each with d6533750. A verdict is by reading, unless it says what was run. No unit test, and no earlier build, was run.
What that reader restored has had no other reader. It only adds demands, but for the gate in L462's test.

### Weaker, and not restored

| Change | Verdict |
|---|---|
| The first run of `test_a_rerun_is_aborted_if_it_needs_a_timeout_that_its_log_lacks` has no `timeout` | **The workload was changed around a step back.** With the old one, the rerun hangs (run). That is [H700](bugs/H700-a-rerun-that-hangs-is-never-stopped.md), and the old workload is back as expected to fail |
| `test_an_answer_that_fits_the_disk_is_given[append]` is excused for a full disk | **Still weaker.** The input and demand are H120's, and the product does not meet them (run): [H462](bugs/H462-an-answer-has-no-room-beside-its-saved-tasks.md) |
| `AReplacedLeadProposedTheSameAnswerAsItsSuccessor` cuts its lead off 3 s later, in a job that is 3 s longer (927eee8f) | **Narrower.** The demand and seeds are the same, and the root still reads the clock after the cut. The old test was wrong to need a proposal of a lead that cannot save its children. But no cut comes while they are being saved now. One as strict would keep that moment too, and compare the answers if both leads propose |
| `test_a_file_that_was_given_through_a_pipe_is_not_removed` was deleted | Overtaken, and the changelog says so. The old test still passes, but only since its two lists are taken for two jobs. **With one `--name`, the file is removed** (run) |

### Weaker, and now restored

| Change | Verdict |
|---|---|
| `frozen.py` took exit code 2 from `replay --task` whenever something was "not compared" | It would have passed any omission in any run. Of all six homes, only 14 runs have one, and each is the text of a conflict. **Now only that is allowed**, and the steps must be said to match |
| L192's test brings the absent nodes back | The old body cannot always pass: in 20 runs, two waited for their progress and one could not be read, since its three faults can strike all copies of something. **A new test has the old faults, limit and demand**, and draws runs until the lead, a copy of the test's text and one of the list will be spared. It passed 20 times in 20 |
| L462's test sent no signal, and passed if the answer was given | **Its root now ends only once saved children take 30 MiB, and the abort is demanded**, since only freeing them could make room for the answer. It passed 20 times in 20 |
| `verilog_outline_test.cc` was deleted | Its two tests of `GeneratedCode` moved unchanged. The other four tested the deleted scanner, and `test_lines_of_blame.py` asks more of its successor, but had no byte order mark. **That is back** (run). Two of them gave the scanner random input, and the reader of Verilator's tree has no such unit test |
| `test_no_file_that_the_job_is_made_from_is_removed`, which had not changed | Like the pipe's test, it could not fail, since nothing was removed. **Its runs now share a `--name`, and a stale file must go** (run) |

### As strict, or overtaken

| Change | Verdict |
|---|---|
| `live_tests_test.cc` became `time_left_test.cc` | Stricter: all three tests are there with the same figures, beside a seeded one. Only seeds of one section now predict each other, since a guess from unlike tests was the bug |
| `SourceLine.IgnoresAFewStraysAndRefusesNoise` was deleted | Its class has gone, no other test of placement changed, and `scouting_test.cc` tests what replaced it |
| `test_published_files.py` became `test_renamed_scratch_files.py` | Overtaken, since a descriptor no longer follows a rename. Every case is kept, and demands exact bytes or a failure that names the file |
| `test_writers_at_a_join.py`, `test_own_buffers_under_only.py` | Stricter for gzip, where refusals became exact contents. "Closed below" passed and is now refused, since no child may dump to an inherited FST. Its limits assert exact bytes |
| `test_options_made_early.py` | Overtaken: twelve cases that ran are now refused, as the changelog says. Each demands the reason, and swaps and growth must still work |
| The rest of `test_earlier_results.py` | Overtaken by the receipt: a file is Tine's if its name and hash match, so an overwritten one, or a copy with the same bytes, is no longer spared. The sets of files are still exact |
| `test_one_lost_disk.py`, `recovery_test.cc` | Only two expected failures went, NX7's and NOA2's. Both scenarios now run in `node_test`, as limits |
| L193's test, in `test_aborts_beside_absent_nodes.py`, and the two waits of 7cd102ed | As strict. The waits and killing the lead last only establish premises: `cancel` must still name the holders, and the text and verdicts must be the same |
| `test_the_maker_of_a_file_that_was_appended_to_replays` expects 2 of the appender | Overtaken, and as strict: the step must match, and the omission is named exactly |
| The outside check takes exit code 2 from `replay --task` | Overtaken, but wide as `frozen.py` was: any omission passes. A replay of a whole run must still give 0. Left |
| `test_a_mistake_gets_its_file_line_and_remedy...` expects `after, args` | As strict: it follows a new key |
| `test_missed_history.py` | Stricter: the old test was expected to fail, and the new one shows that a lead without the file uses it. Nodes that are down are now only in `history_exchange_test.cc` |
| `Histories.AreEachUsersOwnAndForgottenIfDamaged` | The same three demands, through `Read` and `Parse` |
| `test_verilators_command_line.py`, `test_folder_verilated_again.py` | Stricter: under `--build` every command line must give bounds. The quoted flags of make moved among the doubtful ones, but only for a separate link, which the old case did not try |
| `test_blame_and_ends.py` | Still exact. A macro's call over two lines is now named by its last, as Verilator does. The two checkouts now give the same C++, since other objects get no names, which `test_folder_verilated_again.py` demands |
| `test_unseen_by_the_compiler.py`, `test_wild_addresses.py`, `test_verify.py`, `test_harm_to_a_stopped_node.py`, `test_order_of_text_on_a_cluster.py` | Each cut was an expected failure, which now passes or asserts its limit |
| `test_a_job_that_forks_too_deep_for_the_limit_on_threads_is_aborted` runs with `TINE_HEARTBEAT_US=0` | The same limits and demands, of tasks that have sandboxes. Inline tasks need no thread, so the chain might end well. But it no longer tries that limit with the default setting |
| `test_a_timeout_adds_nothing_to_the_record_for_each_empty_child` | Stricter: only its mark has gone |

W124's limit still has no test. No frozen release has a Verilated model, and a forged number of rules would not bring back the old runtime.

## Release 0.7.0: seven members of etcd, by a second reader

The reader wrote none of [that design](one-absent-host.md), and compared the tests with their text at 2ce7573b.

| Change | Verdict |
|---|---|
| `Racks.NoneHasMostOfEtcdIfThereAreThree` expects seven seats of twelve and of fifteen nodes | As strict. It still compares every seat's rack, no rack has over three of seven, and both old answers are kept for eleven nodes |
| `test_the_last_holder_serves_a_run_that_was_placed_while_most_nodes_were_down` leaves five nodes of 48, where it left four | **It was weaker, and has been mended.** Its demands were the same. But with five nodes, the last is a holder beyond the 32 best ranked for 4.8% of runs, where it was for 13%. So 24 jobs met the case of [NNG4](bugs/NNG4-holders-far-down-the-ranking.md) 69% of the time, and not 96%. The reader raised them to 72, which gives 97%. These figures are by counting, for ranks that are independent and even |

The same reader went through the design and its code.

| Question | Verdict |
|---|---|
| Can the record that is added to etcd's log corrupt a member? | We found no way. A lone etcd 3.4 was killed amid writes 25 times, across snapshots and four files of its log, and had its term raised once or twice each time. It always started, in a later term, with every acknowledged value. No real power was cut |
| Can doing without a member give two answers? | It could in two narrow cases, each with two old disks: [L680](bugs/L680-two-rounds-clear-four-laggards.md) and [L681](bugs/L681-a-promoted-learner-hides-its-log.md). Both are fixed. In 16 simulated power cuts of twelve real nodes, with up to three laggards, two old or empty disks and a member dead or paused, none of 78 acknowledged runs was denied or changed |
| Are three whole copies of an input log enough? | Yes, since every safe append is on all four. With an emptied replica and an absent one, a job waits, and names the absent node |

## Release 0.7.0: histories, by another reader

The reader did not write 75710075, and compared both tests with their text at 2ce7573b.

| Change | Verdict |
|---|---|
| The missed history | **Right, and stricter than a test that was expected to fail.** The old one demanded a file on every node, which is a means. The new one passes only if a lead without the last history extends it. It stops no node, so that half of NSH1 rests on the unit test, whose transport never loses or delays a message. The reader tried it by hand on six real nodes, killing each night's lead before the next: in five nights of five the longest test started first |
| `Histories.AreEachUsersOwnAndForgottenIfDamaged` | **As strict.** The same three cases, with the same inputs. It no longer goes through `Load`, so it does not show that a damaged file gives an empty history to a fork, only that it is not read |

## Release 0.7.0: inline forks and H430, by their tester

The reader wrote none of [that design](inline-forks.md), compared the code and tests with those of 2ce7573b, and ran 18 listed tests that overrun, or do not, in different places.

| Change | Verdict |
|---|---|
| `test_a_job_that_forks_too_deep_for_the_limit_on_threads_is_aborted` ran with `TINE_HEARTBEAT_US=0` | **It was narrower, and has been restored.** Its demands were the same, but not under the default setting. The variable has gone. Its last task now makes a logged call, which promotes the whole chain. The limits, depths and demands are those of 2ce7573b. That edit has had no reader but its author |
| [H430](bugs/H430-each-tiny-child-logs-its-end.md)'s fix: is each overrun still noticed? | Yes. Every joined child that overran stopped a task, also when it failed, exited, or was one of 3,000 on three nodes. Each run replayed. Only a long fixed heartbeat hid one: [H771](bugs/H771-a-long-heartbeat-hides-an-overrun.md), now fixed |
| Is it noticed as soon? | **It was not**: over 3,000 more children could overrun first. That is [H770](bugs/H770-a-loop-of-joins-outlasts-its-timeout.md). Now a test, or a task that logs, stops at that very join. **Another task may still make up to seven more joins**, where 2ce7573b made none |
| Is the same task stopped? | **No**, as limits.md says. The short child's join succeeds, and its ancestor times out, so that one can no longer catch the failure. The reason does not name the child. P98 holds as it is worded |

## Release 0.7.0: links of steps, and two slips

| Change | Why |
|---|---|
| `test_random_steps_have_the_verdicts_text_and_files_of_linux` demands that a link to an old file is not delivered, and demanded that it was | That was [W714](bugs/W714-a-steps-link-to-an-old-file-is-evidence.md); a command delivers none |

A second reader found that change right: delivering such a link was the bug. That reader also found the restored test of too few threads, and the restored tests of L192, L462 and frozen runs, as strict as before.

These two are no fault tests, and have had no second reader:

| Change | Why |
|---|---|
| `test_only_commands_that_work_in_any_terminal_are_offered` expects `rerun` and `why` too | The page offers them now. Each must give its documented exit code and its words. The test showed that the page offered a rerun of a test that had not ended, and `why` while the run went on; it no longer does |
| The flow `terminal.py` restores SIGINT's default action in its child | The native run, which is the oracle, hung whenever the suite ran in the background, which ignores that signal. Our first guess, a race with the shell's `exec`, was wrong |

## Relays, and dialling back

| Test | Change |
|---|---|
| `JobQueue.SlotsAreFilledAgainAfterAnyFaultOfAnyNode` | Its body is now a function, which a second test calls with more nodes. Its seeds, sizes and limits are the same |
| `test_one_that_nobody_can_dial_says_so` | No longer expected to fail (H682) |
| `WholeNodes.RepairDoesNotWaitForTheLeaseOfASilentSteward` | Its body is now a function too, for the test of H945. Its seeds, sizes and limits are the same |

A second reader found the first two as strict as before.

`tine debug` now [opens a command](gdb-on-commands.md), on purpose. These are no fault tests:

| Change | Why |
|---|---|
| `test_looking_inside_a_command_is_refused_by_name` and the test of failed steps no longer expect `debug` to be refused | `test_gdb_on_commands.py` opens both. `peek`, `blame` and `wave` are still refused |
| `test_reports_offer_gdb_for_a_bench_and_not_for_a_command` is now `..._for_a_command_as_for_a_bench` | Each report must offer `tine debug` for both. The page's `verb` is gone |

A second reader found all three as strict as before. Each refusal that went has a test that opens that case, and the others keep their exit codes and words.

## Release 0.7.0: JUnit that CI servers read

None is a fault test. Each follows a change that was made on purpose; see [junit.md](junit.md).

| Change | Why |
|---|---|
| Two tests in `test_reports_of_tests.py` read `new` from each case's text, and read it from a property | The schema forbids properties in a case. They demand the same values, in the same order |
| `test_the_command_in_a_junit_report_names_the_cluster` takes the command from the last line of the failure's text, and took the whole text | The reason now comes before it |
| `test_a_junit_report_may_be_larger_than_memory` demands both ends of each of 50 texts, and 27 to 30 MB in all. It demanded all 50 MB | The file is now under 30 MB. The workload and the bound on memory are the same, but the report alone no longer nears that bound |

A second reader found the first two changes as strict as before. **The third was weaker, and has been mended**: a writer that held the whole report would have passed.
The test now also writes the report to a pipe, and after each MiB demands that its writer holds less than half of it; it holds about 4 MiB.
The same reader found the changes to the page's offered commands, to `terminal.py` and to the refusals of `debug` right, and no weaker.

## `--system` has more of `/etc`

`test_system_has_usr_without_local_and_little_of_etc` allows `java*`, `os-release` and `services` too, since Java does not start without its settings. It now asks for exactly the allowed names that the host has, where it took any subset.

A second reader found it stricter: a name that is missing now fails it, and each added name is in the manual. The same reader found these no weaker than at 9da19a466:

| Test | Change |
|---|---|
| `test_it_starts` in `test_night_benchmark.py` | It has one more script, and the same assertion |
| `test_a_simulators_own_error_fails_each_seed_and_is_one_group` | It has more cases. The first three keep their files, images and assertions |
| `observe` in `tests/releases/frozen.py` | It skips `peek` only for a run with no place, which is a list of commands. No older frozen run lacks one, and `expected.json` would show a lost `peek` |
| The generator in `tests/skipping/random_chips.py` | Half of the seeds make other designs, with scratch arrays besides as many of the old parts. Every signal is still compared with the plain build |

That reader's own cases, for [W2430](bugs/W2430-a-simulation-that-never-ran-passes.md), were only added to the lists of two tests.

## The runtime calls a model's chunks

None is a fault test. See [skipping.md](skipping.md).

| Change | Why |
|---|---|
| The six planted bugs of `test_random_chips.py` are in `planted.cpp`, and lie about a function's description | They wrapped `before` and `after`, which are gone. Five are the same bugs. In place of each chunk's first reader, a third of all reads is now left out. The comparison must catch all six, and the audit three, as before |

A second reader found five as strict as before. **The sixth was coarser**, since a large chunk lost many reads at once. A seventh bug now leaves out only each chunk's first read, and both the comparison and the audit must catch it.

With [running tests that can be read](live-tests.md):

| Change | Why |
|---|---|
| `test_an_ended_tests_text_can_be_read_while_others_run` expects the running test's text, in place of the refusal "has not ended" | That is the new behaviour. The refusal of a test that does not exist is as it was |
| `test_only_commands_that_work_in_any_terminal_are_offered` expects `debug` for a failed test while its run goes on, and `debug`, `cancel` and `logs --follow` for a running one, where it expected nothing | Those now work. Each is still pasted and must succeed; the running test's are tried on a second run, since the cancel ends it |

## The manual in plain sentences

No test changed. A second reader compared the contract, the README, `operations.md` and the changelog with their text at 9da19a466, sentence by sentence.
No promise was weakened, and no upgrade step was lost: those from 0.1.0 moved to the changelog. Each known issue's former text is on its page, word for word. Five passages said less than before, and were mended:

| Where | What had been lost |
|---|---|
| Rule 6 of the contract | The exception for containers that swap their elements read like an example of the error |
| The README's limits | That the runs which bugs had lost were *acknowledged* |
| H19's line | That the node which `remove --force` gives up may have a run's last copy |
| H108's line | That it also holds with a site's etcd, and that `recover` aborts the running jobs |
| H191's line | That `etcd/` may be removed only while the other members have a quorum |

The one-line known issues leave out the lesser halves of H127, H187, H189, K47, K67, A52 and A56. The README says that each page has the details.

## What a replay of one task may leave out

| Change | Why it is as strict |
|---|---|
| The outside judge's P44 accepts "not compared" only for an append or a conflict that its model has. Its P10, P35 and P37 no longer take just those replies for a denial | P44 accepted any omission. The others failed on the exit code 2 that replay.md promises. See [the runs](promise-runs.md#commands-steps-transient-nodes-and-the-tools-of-a-night) |

## A stopped test keeps its text

| Test | Change |
|---|---|
| `test_what_is_kept_is_true_and_includes_what_was_shown`, a fault test | Ended tests must still have exactly the whole run's files. A stopped test had to have none, and may now have a true start of its own. The faults and seeds are the same |
| `test_a_cancelled_run_has_each_tests_own_file_and_no_others` | The hung test may leave its two logs, both empty |
| `test_the_first_pass_is_kept_on_small_disks_too` | It waited 120 s for a first pass of six slow tests, which may share one slot. On one Xeon each took over 20 s, natively too. Each saved test now has that wait. The workload and the assertion are the same |
| `WholeNodes.RepairDoesNotWaitForTheLeaseOfASilentSteward` | Its body is a function, which a second test calls too. Its seeds and limits are the same |

A second reader found each as strict, after narrowing the first to the list's own tests. The JUnit report's test of memory and the outside judge's P44, above, have had a second reader too.

## The outside judge, and what an aborted run keeps

| Test | Change |
|---|---|
| The outside judge's P83, for lists | It demanded that an unfinished test leave no file, which was the rule before [a stopped test kept what it had flushed](../docs/running-tests.md#what-a-stopped-test-leaves). Seed 21001 failed on that. Each file of such a test must now be a start of the file that the model works out, byte for byte, and any other name still fails. Ended tests are judged as before |
| The outside judge's P83, for a conflict | Seed 21015 cancelled two jobs just after their conflicting join. The judge expected that child to pass with its text, though a whole run has it fail with none. Once the steps show that join, the child must now be just as in a whole run. Until then it is judged as before |
| The outside judge's P96 | It reads each test's seed from its text. It passes over an unfinished test whose text is empty, which had no text at all before |

The rule for lists caught a false `sim.log` from `doctor.py`, and texts with a wrong digit, a repeated line or a missing line, and a file of another name. The rule for a conflict caught that child shown as passed, with its text, or left out. No fault, seed or limit changed.
A second reader read the three changes, without running them, and found that each still demands exact bytes or an exact verdict.

## A submission that meets a restore

[H2150](bugs/H2150-the-simulator-blames-a-submission-that-meets-a-restore.md) has the traces.

| Change | Why |
|---|---|
| Simulator: an abort is excused if a new era began after the run's first entry in etcd, where it was after `Submit` had returned | A run is in flight from its first entry. Its client may be told only once it has been given up, and the judge then saw no change of era |
| It is also excused if the run was given up as it was accepted, its client had begun in an earlier era, and the census said that runs may have been lost | Rule 19 demands that abort. Without any one of the three, it is still a breach. Both excuses still need a restore or `recover` |
| `Restart.AProposalThatWasNeverNeededIsFreedThoughItsNodeIsCutOffFromARestartedHolder` is no longer disabled | NSI1 is fixed. Its body is the same |

A second reader found both excuses within what the manual allows, and the enabled test unchanged. With `TINE_FAULTS=etcd-restored`, from seed 8200000, which passes without them, the judge called each of three planted aborts needless:

| A job is given up as it is accepted | First seeds that fail |
|---|---|
| If runs may have been lost, though its client began in this era | 8200007, 8200010, 8200015 |
| If its client began in an earlier era, though no run can have been lost | 8200014, 8200030 |
| One time in five | 8200003, 8200006, 8200007 |

Two older excuses are wider than the manual's: once a disk has been damaged, or etcd has started over and forgotten a write to any run, each abort passes, except of the small jobs at the end. They were left as they are.

## Gathering saved children on a full disk

`test_saved_children_never_give_their_room_to_the_answer` failed once, at a load of over 100: `wait` said that the saved tasks could not be gathered yet, and asked for room.
Saving stops with about 4 MiB to spare beyond a second copy, and the vault's index can grow by as much afterwards. In 42 runs, 26 to 30 MiB were saved and 30 to 34 of the 64 were in use. Three of them so had no room to spare, though none failed; the cause is inferred from that.
The manual says that an abort waits for room rather than drop a saved child, so the test demanded more than is promised.

| Change | Why |
|---|---|
| The disk grows from 64 to 72 MiB after the run has ended, and before `wait` | The run, its disk, the abort that is demanded and the 10 MiB that must be kept are the same. Children that had been freed would not come back with the room |

A second reader found it as strict about what the manual promises. It no longer shows that gathering needs no further room, which is not promised.

## An etcd that outlasts its node in Slurm

`test_a_host_that_runs_two_nodes_gets_one_copy_of_a_run` failed once, at a load of about 130: when `salloc` returned, every node had logged that it was stopping and was gone, but a process named `etcd` was still listed.
A node that stops by itself reaps its etcd. One that is ended by a second signal leaves it to Linux, which kills it a moment later. That this happened here is inferred, and was not seen again.

| Change | Why |
|---|---|
| That test, and the first of `test_slurm.py`, wait for etcd to be gone, where they looked once | No node may be left when the command returns, as before. An etcd that stays still fails the test |

A second reader found that right by the manual, which promises that the nodes are stopped, but **slightly weaker**: the tests would now miss a node that ended without reaping its etcd. `tine-slurm` sends only one signal, so the cause stays unconfirmed.

## The changes for 0.8.0

A second reader read each change to a test, harness or simulator check of f1de0823, up to ec8fadb3, and ran none. "Overtaken" means that [the changelog](../CHANGELOG.md) has the new behaviour.
**Three changes were weaker**, and come first. Each was then restored as the reader asked, the first by `test_a_follower_is_told_when_a_log_is_rewritten`. No fault test's limits, timing, faults or seeds were eased, and the simulator has no new excuse for an old check.

| Change | Verdict |
|---|---|
| `test_a_long_log_is_followed_and_kept_whole` | Overtaken, and stricter about what is kept. But **weaker**: it was the only test of the warning that a log "no longer begins" with what was printed, which the manual still promises |
| `Proposal.AnAbortIsNotLeftToALeadThatMayBeCutOff` | Wrong: it let an abort leave what was shown on one disk ([L3001](bugs/L3001-what-was-shown-is-left-on-too-few-disks.md)). It now demands a wait if one node is down and one silent. But **weaker**: the case of one full disk and one silent node was dropped, where it should have been reversed |
| The planted bugs of `suites/tools.patch` | The two that were edited are the same bugs. But **weaker**: the hunk for `inquiry.cc` has not applied since 9a635adc, so the patch plants nothing. `test_every_bug_can_still_be_planted` looks in no subfolder |
| `shown_text_test.cc` | Overtaken, and stricter: every shown byte must be kept, alike by a cancel and an abort. The bound on saved bytes became an exact count, and 16 MiB of memory. The seeds and sizes are the same, but a third of the looks are now a page's |
| `test_flows_have_one_answer_while_nodes_are_killed_paused_and_restarted`, a fault test, and `test_commands_that_fit_only_in_turn_all_pass` name `{seed}` | Overtaken: Python's entropy no longer stands for a seed. As strict: neither script reads the new word, and the faults, seeds and assertions are the same |
| Simulator: `AllowLoss` in two old scenarios | As strict. It spares them only a new check, and both may give up all three copies. The new check of an abort's copies always allows one to be missing, which is wider than L3001's exception |
| `intruder.py` knows a job that is kept apart from its entry | As strict: exactly one file must still be left as the list, and the forged job must still be refused |
| Three tests of sharing and backups submit from their input's folder | Overtaken: from elsewhere, a closed folder makes the run private. They demand the same |
| The tests of W7, W196, W222, A14, A18, A20 and NPD1 are expected to fail | They were wrong, since they demanded a wrong answer. As strict: only that very answer counts as the expected failure, and any other fails them |
| `test_a_cluster_takes_commands_only_once_its_upgrade_is_finished` | Overtaken, and as strict. It also demands a refusal at level 10, which is the open bug H3520 |
| `--failed-in` is given `say=more`, where `exit=0` replaced the run's argument | Overtaken. By itself it would pass if the new argument were ignored, but `test_failed_in_adds_to_the_runs_arguments` demands the exact words |
| A busy process on stdout, and a seed that Python drew, now fail | Overtaken, and as strict: each must have its reason |
| The models of waivers, history and included lists, and the outside judge's steps | Overtaken. Each still demands one exact answer. The refusal that the model of lists avoids has its own test |
| Generated ages are from 1973 on, and `test_rerun.py` calls its file `rom.hex` | Overtaken: a date in 1970 and a forgotten file now fail a bench, and each has a test. They demand the same |
| The decoder's fuzzer accepts shifts of 16 bits | Overtaken, and as strict: a count over 16, or one in `%cl` that the kernel would not check, is still a disagreement |
| `signature_test.cc` expects no folder in a source's name | Overtaken: an error is the same in every checkout |
| Levels, renamed types, and options of the harness | They follow the code |

After that reading, `test_a_night_is_listed_cancelled_waited_for_and_exported_as_one` was made to leave each run's receipt out of its comparison. A night's folders had none in 0.7.0, and a receipt has its folder's inode. And `test_a_tombstone_that_cannot_be_read_holds_up_nothing_while_etcd_has_it` failed once in its set-up, since a node writes a tombstone twice, as it did in 0.7.0. It now tries until its folder is in place. A second reader found both old tests wrong, and both new ones as strict.

An independent tester of the last 30 fixes before 56e2a1e5 was their second reader. It found that 54111758 had weakened a fault test: `test_a_verified_run_that_loses_its_lead_keeps_its_running_tests` (L3764) went from three rounds with restarts to one round without. The old shape passed nine rounds of nine, and is restored. The other tests that those fixes changed, which it skimmed, are as strict.

## The control of 1,000 nodes

| Change | Verdict |
|---|---|
| `test_runs_are_listed_while_a_rack_is_silent` gave way to `test_a_listing_visits_none_of_the_many_runs_whose_leads_are_silent` and `Overload.ARackThatFallsSilent...` | It needed 1,000 nodes, had never been run on them, and had no running jobs, which are the cause. The new ones run in CI. The first was seen to fail without the fix. But **weaker**, so the old one is back: see below |
| `Shown.OutlastsAnyTwoDisksAmidFullOnesAndChangesOfLead` stops where an abort has shown nothing and is not acknowledged | It was wrong to demand that such a record, on the only two disks with room, outlast both. Seed 14 failed so before these changes, and seed 6 with them. But **weaker** than that reason allows, and since mended: see below |
| `test_a_first_start_costs_etcd_little_for_each_node` is gone | It only ran a disabled unit test, which now runs as it is |
| `test_an_upgrade_is_not_finished_while_a_transient_node_runs_the_earlier_release` is no longer expected to fail | It now also demands the exit code and the reason |

`SlowNodes.ALongTaskMovesOnFromItsCheckpointWhetherOrNotShortOnesAreWaiting` no longer tells its node that it is slow, since the simulator now [measures that](slow-machines.md). Its job must end within 303 to 310 s, where it was 310 to 325. That is stricter; the lower bound only shows that a long task began on the slow node.

The fixes of W3122 and W3123 changed these. A second reader found the clock's test weaker, [as below](#from-56e2a1e5-to-15177505-by-a-second-reader), and the other tests as strict or stricter. That reader gave no verdict on the walkthrough.

| Change | Why |
|---|---|
| `test_the_first_error_is_the_one_that_failed_the_test` expects the error's cycle for a line with no time, where it expected the last | The point is now found by a replay |
| `test_a_failure_that_depends_on_the_clock_gets_no_cause` has a bench that fails half of the time | Its old bench always failed with one build and never with the other, and only printed the clock. That is now `test_an_error_with_a_time_stamp_has_a_cause_once_its_trials_have_been_repeated` |
| `test_generated_histories_of_a_command` expects "the unopened file notes" | As strict |
| `first_error_test.cc` is gone | It tested the reading of times from text |
| The walkthrough in `docs/debugging.md` asks for `tb.dut.load_data` and is answered, and its waveform has 12 signals | A scope has its outputs |
| `test_a_reverse_watchpoint_from_a_step_stops_at_that_join` also goes forwards again | Stricter |

## From 56e2a1e5 to 15177505, by a second reader

A second reader read each change to a test in those commits, and ran none. **Seven changes were weaker**, and two of those were to fault tests. Each was restored as the reader asked. Six then passed, and the one of 1,000 nodes was not run.

| Change | Why it was weaker | What it is now |
|---|---|---|
| `Shown.OutlastsAnyTwoDisksAmidFullOnesAndChangesOfLead`, a fault test | No abort counts as acknowledged. So it passed over every settled abort that had shown nothing, even one with three holders, and never read it | Only such an abort with too few holders is spared the loss of two disks. Every run is read, and compared with the whole run |
| `test_runs_are_listed_while_a_rack_is_silent`, a fault test, was deleted | Neither new test lists runs while members of etcd are silent | It is back beside them, and no longer expected to fail. It needs `TINE_TEST_THOUSAND_NODES=1` and the whole of a large host, and **has never been run** |
| `Cache.CopiesThatAreReadOnceDoNotPushOutThoseThatWereWantedAgain` reads its copies | It did not read the one that came again, and an unread copy outlasts read ones anyway | It reads that one too |
| `test_a_failure_that_depends_on_the_clock_gets_no_cause` | Its new bench is right, but any "unknown" passed | The summary must name the clock again. That alone failed 7 of 40 runs: the first night's other seed could fail, so there was no good run, and the summary said so. Each night's seeds must now agree. That change of its set-up has had no second reader |
| `island_scan_test.cc` gave way to `gather_scan_test.cc` | `AnArrayIsNoIsland` lost its close pairs of misses, and the array's far end | It is back as it was |
| `Lead.OnlyShortTasksWhoseSiblingsHaveWaitedGiveUpTheirSlotsAtOnce` | Its case of 8 MiB was reversed by design, and no test had the bound that took its place | `Lead.StartsATaskBesideOnlyOneThatWaitsForEachSlotWhileItsLinksAreFull` has that bound, at 255 and 256 blobs |
| `Companions.OnlyTheLatestHeadsAreRemembered...` | The first head had to be forgotten within 10,000, where it was 1,000. The bound is now 1 MiB, or 6,553 heads | Within 6,600 |

The reader found the rest as strict, or stricter. These had no row:

| Change | Verdict |
|---|---|
| The other cases of `island_scan_test.cc`, now in `gather_scan_test.cc` | Two moved with the same numbers. `ReadingOneBlockOfEachLargeIslandFetchesNoMore` was split, and its second miss is on a fresh scan: within a walk, that [no longer brings the whole piece](shuffles.md). As strict for what the design keeps |
| The fixture of `FetchesTest` has counters, and an optional location | The old cases get the same answers |
| The scheduler's simulator measures slowness, and hands over a run whose root crawls | No check, seed or fault was removed, and the lead does the same |
| `test_an_upgraded_client_can_run_commands...` and three tests of debugging are no longer expected to fail | As strict or stricter. A new expected failure shows the rest of W3630 |

A tester noted that 01eb363d took an assertion out of the new `SlowHolders.EvenIfTheHolderIsTheLead`: that the job ends sooner when a slow lead's data is made again. It was tried again, and **does not hold**: the job takes 2.80 simulated seconds, and 2.75 if it waits. So it stays out, and that test shows only that the data is made again.

## Two later readings

| Change | Verdict of another second reader |
|---|---|
| `test_an_image_that_was_only_read_is_still_judged` expects that `pass` is not met by a given file | As strict. The old case asserted W3748 |
| `test_a_failure_that_depends_on_the_clock_gets_no_cause`, with its new bench and set-up | **Not as strict, and still to be mended.** The old expectation was wrong. But half of its runs end at the passing control, so it would catch a `why` that ignores unsteady trials only about one time in three. It should fail by chance about once in 10,000 runs. Its trials' verdicts must be made certain, for both paths |

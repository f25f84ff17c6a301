# Bugs

One page for each: how it showed, its cause, the fix, its test and what the fix cost. Independent testers found those of the first five
kinds at 04c87ab. **L** is a lost, denied or twice answered run; **W** a wrong answer; **S** one user harming another; **H** a hang, crash or
needless abort; **B** any other broken promise. **N** was found while mending those, and **K** had been admitted in this journal before.
Numbers from 101 were found by independent testers at 1f509984 (release 0.5.0) or later. **A** is a hole that this journal or the manual
admitted at that release: A1 to A28 are losses or wrong answers, and A29 to A36 leaks.
*A limit* is something that no rule can remove; [limits.md](../../docs/limits.md#what-tine-cannot-rule-out) lists those.
`scripts/index-bugs` writes this table, and [the known issues](../../README.md#known-issues), from the pages. An open bug's **Known issue** is
the one short sentence that the README shows: what happens, and what to do. Any further detail follows it under **In full**.
Its page also names the file of a test that is marked `xfail`, with a reason that begins with the bug's id. `tests/structure/test_open_bugs.py` checks that.

| Id | What happened | Status |
|---|---|---|
| [L1](L1-two-old-disks-of-three.md) | Two old disks of three gave a second answer | fixed |
| [L2](L2-stale-node-vouched.md) | A node with an old configuration vouched for an old etcd | fixed |
| [L3](L3-log-overwritten-in-place.md) | A member's log went back in place under a paused node | fixed |
| [L4](L4-systemd-unit-keeps-the-first-configuration.md) | Under the systemd unit, one old disk in a grown cluster gave a second answer | fixed |
| [L5](L5-restored-behind-a-proxy.md) | A site's etcd was restored behind a proxy, unnoticed | fixed |
| [L6](L6-result-given-up-after-two-losses.md) | The manual's steps after two losses threw a result away | fixed |
| [L7](L7-recover-undone.md) | One old disk, or pauses, undid `recover` | fixed |
| [L8](L8-moving-to-another-etcd.md) | Moving to another etcd node by node denied runs | fixed |
| [L9](L9-new-credentials-split-a-cluster.md) | New credentials split a cluster on a site's etcd | fixed |
| [L10](L10-emptied-first-node-founds-a-cluster.md) | An emptied first node founded a cluster of its own | a limit |
| [L11](L11-another-clusters-data-folder.md) | Another cluster's data folder purged every run, or redirected every node | fixed |
| [L12](L12-twin-takes-copies.md) | A node that ran twice was credited with copies that it lacked | fixed |
| [L13](L13-writes-after-failed-sync.md) | Writing went on after a failed sync | fixed |
| [L14](L14-passing-read-error.md) | A passing read error deleted sound data | fixed |
| [L15](L15-interrupted-salvage.md) | An interrupted salvage emptied TINE_HOME | fixed |
| [L16](L16-wrong-byte-in-the-log.md) | One wrong byte in a vault's log dropped all later runs | fixed |
| [L17](L17-small-file-on-a-rotten-copy.md) | A run was acknowledged on a small file that was already rotten | fixed |
| [L18](L18-taken-id.md) | A job whose id was taken got the other run's answer | fixed |
| [L19](L19-export-not-synced.md) | `export` was not synced, and one that failed destroyed the last | fixed |
| [L20](L20-import-stores-nothing.md) | `import` succeeded, and the run could not be read or expired at once | fixed |
| [L21](L21-one-slow-clock.md) | One slow clock expired new runs, or skipped the bin | fixed |
| [L22](L22-repair-gives-up-a-sound-copy.md) | Repair gave up a sound copy, and `replicas` named a node with none | fixed |
| [L23](L23-acknowledged-without-copies.md) | A run was called acknowledged though its copies were gone | fixed |
| [L24](L24-cut-input-logs.md) | A result contradicted text that had been shown | fixed |
| [L25](L25-holder-made-a-leads-write.md) | "a lead that had been replaced wrote to it", in the simulator | fixed |
| [L101](L101-file-that-repeats-others.md) | A file that repeats other files cannot be fetched | fixed |
| [L102](L102-full-disks-bend-placement.md) | Beside full disks, copies go to drained nodes or into one rack, and repair never ends | fixed |
| [L103](L103-backups-that-cannot-be-restored.md) | A backup that succeeded cannot be restored | fixed |
| [L104](L104-a-cancel-loses-saved-tests.md) | A cancel loses saved tests, appends or the input log | fixed |
| [L105](L105-a-direct-start-destroys-files.md) | A program that is started directly destroys its user's files | fixed |
| [L106](L106-private-nodes-save-a-run-without-its-program.md) | `run --nodes` with many inputs saves the run without its program | fixed |
| [L107](L107-tine-home-loses-runs.md) | TINE_HOME loses `ok` runs, if an input folder contains it or two hosts share it | fixed |
| [L108](L108-a-signal-loses-finished-tests.md) | Slurm's time limit, SIGTERM or a kill of a local run loses its finished tests | fixed |
| [L109](L109-slurm-denies-a-renamed-folders-runs.md) | `tine-slurm` denied acknowledged runs once their folder was renamed | fixed |
| [L110](L110-runs-and-files-expire-too-soon.md) | Runs and files expire too soon | fixed |
| [L111](L111-expired-files-taken-for-lost.md) | Expired files are lost for good, not brought back, or called lost | fixed |
| [L112](L112-a-failing-test-loses-its-logs.md) | A failing test lost its logs | fixed |
| [L113](L113-what-children-write-is-lost-or-misplaced.md) | What children wrote was lost or misplaced | fixed |
| [L114](L114-aborted-run-is-deleted-when-its-disks-return.md) | An aborted run's sound copies are deleted when their disks are put back | fixed |
| [L115](L115-recover-deletes-saved-tests.md) | `cluster recover` throws away the saved tests of the jobs that it aborts | fixed |
| [L116](L116-large-tests-are-never-saved-without-tmpfile.md) | Without O_TMPFILE a large test is not saved as it ends, and no checkpoints are kept | fixed |
| [L120](L120-late-holders.md) | Hosts that boot late cost an aborted run its saved tests | fixed |
| [L121](L121-abort-on-full-disks.md) | An abort while all disks are full drops every saved test | fixed |
| [L122](L122-unsaved-first-pass.md) | An abort in the second pass of `--verify` loses a first pass that had no packs | fixed |
| [L123](L123-abort-during-a-split.md) | An abort during a split drops saved tests | fixed |
| [L125](L125-an-input-log-too-large-to-read.md) | A run was saved with an input log that no replay could read | fixed |
| [L135](L135-out-deletes-a-users-coverage.md) | `--out` deletes the user's own coverage, even behind a link | fixed |
| [L140](L140-a-direct-start-replaces-a-file.md) | A direct start replaced a file that its program never meant to | fixed |
| [L141](L141-slurm-denies-runs-while-scratch-is-away.md) | `tine-slurm` denied its runs while scratch was not mounted, and forgot tools and quotas | fixed |
| [L163](L163-failed-child-spoils-a-gzfile.md) | One failed child spoiled a shared `gzFile` | fixed |
| [L164](L164-fst-across-a-fork.md) | A child's part of an FST waveform vanished | fixed |
| [L165](L165-moved-wide-stream.md) | A `wofstream` that had been moved was never flushed | fixed |
| [L166](L166-scratch-file-renamed-by-a-child.md) | Writes are lost after a child makes an open scratch file an output | fixed |
| [L170](L170-kept-replay-skips-the-bin.md) | `rm` of a replay that was kept skips the bin | fixed |
| [L171](L171-earlier-release-deletes-private-nodes.md) | 0.5.0 deletes the saved tests of a killed `run --nodes` | fixed |
| [L174](L174-two-direct-starts-rotate-one-log.md) | Two direct starts that rotate one log destroyed the user's file | fixed |
| [L175](L175-a-full-lead-shows-unsaved-text.md) | A lead with a full disk showed text that a cancel then dropped | fixed |
| [L176](L176-a-shed-child-is-dropped.md) | An abort dropped shown children whose answers had been shed for memory | fixed |
| [L177](L177-a-moved-timeout-is-taken-for-a-cancel.md) | A timeout that a full lead handed over was taken for a cancel | fixed |
| [L178](L178-a-file-is-written-beside-its-removal.md) | A direct start loses part of a file that one task writes while another removes or renames it | fixed |
| [L180](L180-out-deleted-another-benchs-results.md) | `--out` deleted another bench's results | fixed |
| [L181](L181-reports-place-was-emptied-unchecked.md) | `--junit` and `--result` deleted a program or an input | fixed |
| [L182](L182-link-overwrote-a-waiver-file.md) | The link overwrote a file of waivers | fixed |
| [L190](L190-abort-drops-a-saved-child-with-long-files.md) | A local abort dropped a saved child whose long files passed 16 GiB | fixed |
| [L191](L191-run-named-like-a-replay-is-purged.md) | A user's run that was named like a replay was purged unasked | fixed |
| [L192](L192-abort-needs-the-programs-holders.md) | An abort dropped every saved test while the holders of the job's program or of an input were down | fixed |
| [L193](L193-abort-does-not-wait-for-shown-text.md) | An abort did not wait for the holders of shown text, if no task was in a pack | fixed |
| [L194](L194-moment-of-full-disks-loses-an-aborted-run.md) | After disks had been full for a moment, an abort lost all of a run | fixed |
| [L195](L195-step-is-saved-before-its-files-are-noted.md) | After a lost lead and an abort, a joined child can be `passed` with its files gone and unnamed | fixed |
| [L196](L196-children-of-a-lost-lead-are-not-named.md) | After a lost lead and an abort, children that it had run kept their verdicts, with their files gone and unnamed | fixed |
| [L340](L340-an-abort-fell-back-on-less-than-was-shown.md) | An abort could fall back on less than had been shown | fixed |
| [L460](L460-a-power-cut-lost-a-local-runs-progress.md) | Without a cluster, a power cut lost what a run had shown | fixed |
| [L461](L461-a-cancel-while-an-answer-took-the-saved-tasks-room.md) | A cancel lost a local run's saved tasks while its answer was taking their room | fixed |
| [L462](L462-a-kill-while-an-answer-takes-the-saved-tasks-room.md) | A kill loses a local run's saved tasks while its answer is taking their room | fixed |
| [L680](L680-two-rounds-clear-four-laggards.md) | Two rounds of reports could clear a quorum of members that lack a commit | fixed |
| [L681](L681-a-promoted-learner-hides-its-log.md) | A member that had just been promoted hid its log after a power cut | fixed |
| [L970](L970-a-stopped-test-can-keep-less-than-was-shown.md) | A stopped test can keep less text than was shown of it | fixed |
| [L2460](L2460-a-partial-spare-copy-is-offered-without-end.md) | A cut-off node offers a partial spare copy without end | fixed |
| [L2504](L2504-a-power-cut-takes-a-running-tests-text.md) | Without a cluster, a power cut could take the text that a running test had shown | fixed |
| [L3001](L3001-what-was-shown-is-left-on-too-few-disks.md) | What a running job had shown could be left on one or two disks | partly fixed |
| [L3002](L3002-running-tests-lose-their-logs-at-a-cancel.md) | Running tests lost their logs at a cancel, or at the end of a Slurm job | fixed |
| [L3003](L3003-a-cancel-drops-text-that-was-shown.md) | A cancel drops the middle of a long log | fixed |
| [L3004](L3004-runs-whose-holders-were-removed.md) | Once a run's holders are removed, neither their disks nor a backup bring it back | fixed |
| [L3005](L3005-out-writes-through-a-link.md) | `--out` overwrites the user's file behind a link, and removes an input that came by a pipe | fixed |
| [L3006](L3006-diagnoses-are-lost.md) | A reader's `why` replaces the owner's cause, and no diagnosis outlasts etcd | fixed |
| [L3540](L3540-other-aborts-lose-the-running-tests-logs.md) | An abort that was no cancel kept no log of any running test | fixed |
| [L3543](L3543-a-cancelled-test-lacks-its-last-readings.md) | `cancel --task` did not save the test's last readings | fixed |
| [L3546](L3546-a-stopped-tests-own-stdout-log-is-dropped.md) | A stopped test lost a file of its own that was named `stdout.log` | fixed |
| [L3550](L3550-a-test-that-is-stopped-while-it-is-judged-loses-its-files.md) | A test that was stopped while it was being judged lost its verdict, text and files | fixed |
| [L3611](L3611-a-signal-that-kills-a-tool-loses-its-tests-files.md) | A signal to every process lost the files of a test that waited for a tool | fixed |
| [L3636](L3636-rm-gives-up-text-that-absent-nodes-have.md) | `rm` of a running job gives up text that only absent nodes have | fixed |
| [L3709](L3709-out-removes-what-the-run-was-given.md) | `--out` still removes files that the run was given | fixed |
| [L3761](L3761-a-test-that-gave-way-loses-its-logs.md) | A test that gave way to urgent work loses logs when it is stopped | fixed |
| [L3762](L3762-a-lead-of-the-last-release-drops-shown-text.md) | During an upgrade, a lead of 0.7.0 drops the middle of text that an upgraded one had shown | open |
| [L3764](L3764-a-verified-run-that-loses-its-lead-keeps-no-running-test.md) | A run with `--verify` that lost its lead at a cancel kept nothing of its running tests | fixed |
| [W1](W1-reaped-sandbox-loses-writes.md) | A sandbox that was killed for memory lost its task's writes | fixed |
| [W2](W2-scan-overwrites-constants.md) | The scan overwrote constants among the code | fixed |
| [W3](W3-rdtsc-after-data.md) | `rdtsc` after a few bytes of data ran natively | fixed |
| [W4](W4-stores-lost-where-a-stream-was.md) | Stores were lost in memory that was taken for a library's bookkeeping | fixed |
| [W5](W5-descriptor-numbers-collide.md) | Two tasks' descriptor numbers collided | fixed |
| [W6](W6-only-of-a-view.md) | `only()` of a view or a column dropped every write | fixed |
| [W7](W7-stores-blend.md) | Two stores to one place blended, with no conflict | open |
| [W8](W8-peek-shows-a-namesake.md) | `peek` and `blame` answered about a namesake | fixed |
| [W9](W9-replay-and-diff-miss-differences.md) | `replay` and `diff` succeeded though runs differed | fixed |
| [W10](W10-relative-paths-are-lost.md) | A bench's log and waveform at relative paths were lost | fixed |
| [W11](W11-seek-on-a-childs-stream.md) | A seek on a child's stream gave its parent the wrong data | fixed |
| [W12](W12-mapped-file-reads-as-zeros.md) | A mapped file read as zeros after `madvise` or `mremap` | fixed |
| [W13](W13-wrappers-call-another-function.md) | Wrappers changed what a program computes | fixed |
| [W14](W14-old-constructors.md) | Constructors in `.ctors` never ran | fixed |
| [W15](W15-readsome-reads-nothing.md) | `readsome` found nothing in a file | fixed |
| [W16](W16-grandchilds-errors-are-lost.md) | A grandchild's stderr went to the wrong file | fixed |
| [W17](W17-reader-torn-by-a-join.md) | A library's reader skipped and repeated lines after a child had used it | fixed |
| [W18](W18-wild-loads.md) | A load from the marks or the monitor depends on the node | a limit |
| [W19](W19-writes-lost-in-silence.md) | A grown vector lost stores, a capture got two owners, and `rand` changed | fixed |
| [W20](W20-small-silent-differences.md) | Six rare uses of the C library differed from a plain build | fixed |
| [W21](W21-stale-result.md) | A failed `run` left an earlier `--result` | fixed |
| [W101](W101-a-fault-changes-the-answer-of-a-test-with-a-tool.md) | A fault changed the answer of a test that has a tool | fixed |
| [W102](W102-failed-assertion-passed.md) | A test with a failed assertion passed | fixed |
| [W103](W103-seeds-were-one-simulation.md) | With a shared boot, all seeds were one simulation | fixed |
| [W104](W104-log-never-looked-at.md) | A test passed though its log or its golden file was never looked at | fixed |
| [W105](W105-a-cancel-after-a-lost-lead-keeps-a-dropped-child.md) | After a lost lead and a cancel, a dropped child's file replaces a joined one's, and text is garbled | fixed |
| [W106](W106-waiting-counts-as-processor-time.md) | A preemption fired a watchdog on processor time | fixed |
| [W107](W107-host-changed-a-verdict.md) | The host's environment changed a verdict, and a timer changed `ticks()` | fixed |
| [W108](W108-rerun-was-another-job.md) | A rerun was another job | fixed |
| [W109](W109-a-signal-or-limit-cuts-into-the-runtime.md) | A signal, a limit or a handler's fork cut into the runtime | fixed |
| [W110](W110-timers-and-handlers-differ-from-linux.md) | Timers and handlers differed from Linux | fixed |
| [W111](W111-grown-place-became-garbage.md) | A place of `only` or of a reducer that grew became garbage | fixed |
| [W112](W112-a-tools-replies-are-lost-doubled-or-reordered.md) | A tool's replies were lost, doubled or reordered | a limit |
| [W113](W113-a-child-is-told-a-false-position.md) | A child is told a false position or end of a file, and a conflict names the wrong task | fixed |
| [W114](W114-store-through-a-ruined-pointer.md) | A store through a ruined pointer passed | a limit |
| [W115](W115-a-direct-start-misreads-its-folder.md) | A direct start reads a mix of two files, or takes what it cannot read for absent | fixed |
| [W116](W116-boot-timed-out-before-shown-text.md) | A second attempt at a boot timed out before text that had been shown | fixed |
| [W117](W117-a-stale-list-of-tools.md) | A short cut made sound tests fail, for a tool that was listed | fixed |
| [W118](W118-systemc-fatal-is-no-error.md) | SystemC's `Fatal:` is not taken for an error | fixed |
| [W120](W120-earlier-results-pass-for-new-ones.md) | Last night's JUnit file, coverage and logs pass for tonight's | fixed |
| [W121](W121-looking-changed-later-answers.md) | Looking at a run changed the answers about it | fixed |
| [W122](W122-signals-showed-false-values.md) | A signal showed a false value | fixed |
| [W123](W123-diff-called-different-runs-the-same.md) | `diff` exited with 0 for runs that differ | fixed |
| [W124](W124-false-times-and-lines.md) | `blame` and going back gave a false time or line | a limit |
| [W125](W125-wave-on-a-full-disk.md) | On a full disk, `wave` wrote false times or hung | fixed |
| [W126](W126-morning-report-misjudges-errors.md) | The morning report hides a new error, calls an old one new, and miscounts | fixed |
| [W127](W127-a-running-jobs-failures-are-hidden.md) | A running job's failures are hidden, by `ls --failed` and by the page | fixed |
| [W130](W130-dropped-child-comes-back.md) | A child that was saved and then dropped comes back under a later lead | fixed |
| [W136](W136-a-shrunk-place-is-lost.md) | A container that shrank under `only` kept its old size | fixed |
| [W143](W143-a-long-run-is-never-reported.md) | A run of over a day is never in the morning report | fixed |
| [W144](W144-only-fetches-another-test.md) | `wait --only 'a[0]'` fetches another test's files | fixed |
| [W145](W145-a-nights-junit-cases-share-names.md) | A night's JUnit cases share their names | fixed |
| [W150](W150-three-more-false-passes.md) | A test passed with its boot's seed, a stamped `Fatal:`, or UVM's counts on one line | fixed |
| [W151](W151-a-test-passes-without-its-files-or-arguments.md) | A test passed on another file than its own, or without its arguments | fixed |
| [W152](W152-small-faults-of-a-direct-start.md) | A direct start's descriptor, link or hard link led to the wrong file | fixed |
| [W153](W153-a-direct-start-splices-two-files.md) | A direct start delivered a splice of the old file and the new | fixed |
| [W160](W160-bounds-came-from-other-files.md) | Bounds came from files that the model was not made of | fixed |
| [W161](W161-blame-took-the-wrong-place-or-writer.md) | `blame` took the wrong place or the wrong writer | fixed |
| [W162](W162-a-restored-or-deleted-time-was-zero.md) | A time that was restored, or whose keeper was deleted, was shown as 0 | fixed |
| [W192](W192-seeding-after-a-branch.md) | Seeding after the branch made all seeds one simulation | a limit |
| [W193](W193-one-seed-for-each-section.md) | A list with a section for each seed shared its boot's entropy | fixed |
| [W194](W194-one-input-stood-for-its-folder.md) | With `--failed-in`, one input stood for all of its folder | fixed |
| [W195](W195-options-made-before-their-container.md) | Options made before their container was sized lost results | fixed |
| [W196](W196-size-by-path.md) | A child was told a false end of a file that it named by its path | open |
| [W200](W200-a-netlists-flip-flops-were-dropped.md) | A netlist's flip-flops were dropped in silence | fixed |
| [W201](W201-an-array-in-traced-structs-was-dropped.md) | An array within traced structs was dropped in silence | fixed |
| [W202](W202-static-variables-were-dropped.md) | Static variables of functions and tasks were dropped in silence | fixed |
| [W203](W203-blame-listed-only-innocent-lines.md) | `blame` listed only innocent lines | fixed |
| [W204](W204-a-destroyed-model-resets-the-time.md) | Destroying a model makes the runtime forget a separate context's time | fixed |
| [W205](W205-diff-passed-over-a-ram-that-parted-at-from.md) | `diff` passed over a RAM that first differed exactly at `--from` | fixed |
| [W206](W206-blame-does-not-follow-an-import.md) | `blame` does not follow an import | fixed |
| [W210](W210-restored-members-go-unnoticed.md) | A job had a second answer after etcd's five members were restored | fixed |
| [W211](W211-restore-that-no-disk-contradicts.md) | A job begins afresh if its lead is restored along with all of etcd | fixed |
| [W212](W212-unstaged-ways-for-etcd-to-go-back.md) | Ways for etcd to go back that nobody has staged | fixed |
| [W215](W215-select-misses-the-end-of-a-pipe.md) | `select` never reports the end of a pipe | fixed |
| [W216](W216-logs-of-a-lost-test-are-empty.md) | `logs --task` of a test that an abort could not keep printed nothing, and exited with 0 | fixed |
| [W220](W220-logs-and-patterns-that-could-not-match.md) | A test passed because `logs` or `fail` could not mean what it seemed to | fixed |
| [W221](W221-bounds-of-another-command-line.md) | `peek` took its bounds from another command line than Verilator's | fixed |
| [W222](W222-names-from-a-folder-that-was-verilated-again.md) | `peek` showed another signal if the model's folder was verilated again before the link | open |
| [W230](W230-failed-child-without-its-files.md) | A failed child whose files an abort could not keep was shown as `failed`, with no word of the loss | fixed |
| [W240](W240-a-replaced-link-survives-the-join.md) | A link that a child replaced survives the join | fixed |
| [W241](W241-a-tools-redirections-were-forgotten.md) | The runtime forgot the files that a tool's redirections opened | fixed |
| [W242](W242-a-scratch-file-renamed-within-tmp.md) | A parent's descriptor does not follow a child's rename within `/tmp` | fixed |
| [W310](W310-blame-cut-its-lines-and-named-absent-hardware.md) | `blame` stopped at 12 lines, and named lines that are not in the design | fixed |
| [W311](W311-verilator-5-054-lost-every-name.md) | With Verilator 5.054 a program had no RTL names, and the link did not say so | fixed |
| [W320](W320-variable-dropped-in-silence.md) | A bench got none of the user's variables, and its default passed | fixed |
| [W321](W321-own-plusarg-loses.md) | A test's own plusarg lost to the list's default | fixed for a bench that takes one value; W3110 is left |
| [W322](W322-pass-that-anything-satisfies.md) | A `pass` that nearly any line satisfies passed a failed test | fixed |
| [W323](W323-line-ends-of-a-console.md) | A console's LF CR hid a line from an anchored `fail` | fixed |
| [W324](W324-known-failure-is-new-each-night.md) | A known failure was new again on each night's seeds | fixed |
| [W325](W325-time-left-far-too-short.md) | `tine tests` said that 0.05 s were left when 34 were | fixed |
| [W326](W326-seeds-that-never-reach-the-bench.md) | Seeds that never reached the bench passed as different tests | fixed for a seed that never arrives; W3109 is left |
| [W330](W330-a-rerun-replaced-the-summed-coverage.md) | A rerun replaced the night's summed coverage | fixed |
| [W331](W331-diff-compared-different-seeds.md) | `diff` compared different seeds in silence | fixed |
| [W400](W400-pass-in-another-script-or-blank.md) | A `pass` of another script, or with a blank beside its bar, passed a failed test | fixed |
| [W401](W401-a-signed-number-was-a-plusarg.md) | A number with a sign was taken for a plusarg | fixed |
| [W410](W410-last-lines-through-tee-are-lost.md) | A script that logs through `tee` passes with an error | fixed for the cases below; W3108 is left |
| [W411](W411-log-behind-a-link-is-not-searched.md) | A command's log that is a symbolic link is not searched | fixed |
| [W412](W412-shared-mapping-shows-old-bytes.md) | A command's shared mapping shows a file's old bytes | fixed |
| [W413](W413-seed-need-not-reach-a-command.md) | One simulation of a command counts as many seeds | fixed for a seed that never arrives; W3109 is left |
| [W440](W440-blame-of-a-two-way-port.md) | `blame` of an `inout` or `ref` port left out the lines outside its module | fixed |
| [W441](W441-blame-of-files-of-one-name.md) | `blame` did not tell apart files of one name | fixed |
| [W450](W450-tests-takes-verdicts-back.md) | `tine tests` took back verdicts that it had shown | fixed |
| [W660](W660-copies-count-as-seeds.md) | Copies of one run were reported as different seeds | fixed for the count; W3109 is left |
| [W661](W661-an-excuse-hides-a-stop.md) | An excused line made a test pass whatever else Verilator had counted | fixed |
| [W667](W667-a-waiver-hides-errors-that-uvm-counts.md) | A waiver hid errors that only UVM's summary showed | fixed |
| [W710](W710-errors-in-a-steps-logs-pass.md) | An error of Icarus, GHDL or cocotb in a log that a step wrote passes | fixed |
| [W711](W711-outputs-hide-a-tests-own-stdout-log.md) | `outputs` hides the errors in a test's own stdout.log | fixed |
| [W712](W712-arguments-join-a-here-document.md) | A script that ends with a here-document loses its arguments | fixed |
| [W713](W713-after-finds-files-of-one-age.md) | `after` finds files that are all of one age | fixed |
| [W714](W714-a-steps-link-to-an-old-file-is-evidence.md) | A step's link to an old file satisfies `logs` and `expect` | fixed |
| [W715](W715-a-write-through-a-link-misses-its-file.md) | A bench's write through a link of `before` misses the file | fixed |
| [W810](W810-gdb-shows-another-source.md) | Gdb shows a source that is not the run's, and says nothing | fixed |
| [W812](W812-no-symbols-under-the-dynamic-linker.md) | A program that a wrapper gives to the dynamic linker has a false backtrace | fixed |
| [W825](W825-foreign-code-in-a-shared-file-is-not-seen.md) | A model slept through writes by another compiler's code that shared a file with Tine's | fixed |
| [W946](W946-a-copied-time-is-1970.md) | A file to which a bench copies another's time looks oldest to `after` | fixed |
| [W960](W960-renamed-files-look-new-to-after.md) | `after` finds some files newer than they are | fixed |
| [W962](W962-a-night-is-its-own-baseline.md) | A gate could pass by comparing a night with itself | fixed |
| [W2200](W2200-rewritten-file-looks-unchanged.md) | A file that a command writes again looks unchanged | fixed |
| [W2201](W2201-cocotb-without-a-summary-passes.md) | Cocotb passes when it prints no summary, and GHDL when it is stopped in a loop | fixed |
| [W2202](W2202-linger-does-not-reset.md) | A command's aborted connection looks as if it had ended well | fixed |
| [W2400](W2400-a-binary-receipt-breaks-scripts.md) | A script that read every file of an `--out` folder as text stopped at the receipt | fixed |
| [W2430](W2430-a-simulation-that-never-ran-passes.md) | A command passes although its simulator said that it could not simulate | fixed |
| [W2431](W2431-a-script-that-times-itself.md) | A script of many short programs can overrun a limit that it checks itself | fixed |
| [W2432](W2432-after-repeats-the-times-of-before.md) | `after` can run a module as `before` had written it | fixed |
| [W3101](W3101-a-select-that-hangs-over.md) | A model sleeps through a select that hangs over, or through a write past a member | fixed for selects and for members of `rootp`; W3560 is left |
| [W3102](W3102-skipping-and-forks.md) | Skipping hides a parent's conflict, crashes after a child deleted the model, and aborts for padding | fixed |
| [W3103](W3103-inline-forks-break-two-rules.md) | One program gives three hashes, by whether a fork ran inline | fixed |
| [W3104](W3104-a-waiver-hides-a-later-failure.md) | A waiver or an excuse hid a later error, crash, hang or wrong result | fixed |
| [W3105](W3105-the-gate-is-green-for-a-new-bug.md) | `--fail-on new` was green for a new bug, and red for an old one in another folder | fixed for the cases below; W3570 is left |
| [W3106](W3106-runs-and-tests-are-compared-with-the-wrong-ones.md) | Runs and tests were compared with the wrong ones | open |
| [W3107](W3107-a-simulator-fails-and-its-test-passes.md) | A simulator fails, and its test passes | open |
| [W3108](W3108-a-pass-that-is-no-evidence.md) | `pass` is met by the wrong text, a checker is cut off, and a refused job leaves its night green | open |
| [W3109](W3109-one-simulation-passes-as-many-seeds.md) | One simulation passes as many seeds, or a test's arguments go to `tee` | open |
| [W3110](W3110-a-test-runs-with-other-inputs.md) | A test runs with other keys, arguments, files or variables than its user gave | open |
| [W3111](W3111-host-dates-change-a-commands-stimulus.md) | A file's date, or a test's place in its list, changes a command's stimulus | fixed for dates and entropy; [W3590](W3590-earlier-work-changes-a-clocks-seed.md) is left |
| [W3112](W3112-changes-do-not-date-files.md) | Files' times leave make or Python with stale results | fixed for the cases below; [W3708](W3708-a-driver-that-logs-loads-a-stale-module.md) is left |
| [W3113](W3113-work-takes-no-time.md) | Work takes no time, and a short program takes a second | fixed for laps that only compute, and for a program's first second; [W3591](W3591-an-unusual-lap-is-mistimed.md) is left |
| [W3114](W3114-files-behind-links-are-missed.md) | Files behind a link are missing, hidden or not searched, and the suite passes | fixed for the cases below; [W3705](W3705-an-older-bench-hides-a-commands-log.md) is left |
| [W3115](W3115-images-guess-whose-a-folder-is.md) | A user's folder is left out of an image, and Tine's own are packed | fixed for the cases below; [W3706](W3706-copied-or-linked-results-are-left-out.md) is left |
| [W3116](W3116-modes-and-holes-are-lost.md) | Permissions, holes and `/dev/shm` are lost between the host, the steps and `--out` | fixed for commands and steps; [W3600](W3600-hard-links-and-pipes-do-not-cross.md), [W3601](W3601-a-bench-has-no-permissions.md) and [W3602](W3602-out-dates-files-at-delivery.md) are left |
| [W3117](W3117-traps-are-written-over-data.md) | The kernel writes traps over a command's constants | fixed |
| [W3118](W3118-calls-that-pretend.md) | A command's call pretends, and a failing test passes | open |
| [W3119](W3119-timeout-after-exec-replays-otherwise.md) | A command that times out just after `exec` replays to another hash | fixed |
| [W3120](W3120-a-shift-of-16-bits-is-refused.md) | A bench or a command with a shift between two registers of 16 bits cannot run | fixed |
| [W3121](W3121-sound-commands-fail.md) | Sound commands fail on old and new C libraries, under QEMU, and in waits | open |
| [W3122](W3122-the-end-is-another-cycle.md) | `--end` is another cycle than the error's | fixed |
| [W3123](W3123-why-and-diff-blame-the-wrong-things.md) | `why` and `diff` blame sound registers, miss an output, and name the wrong files | fixed |
| [W3124](W3124-blame-names-the-wrong-writer.md) | `blame` and a reverse watchpoint name the wrong line, time or writer | fixed |
| [W3125](W3125-history-and-new-are-wrong.md) | History and "new" were wrong after a waiver, a missing night, an import, a rerun or a second submission | fixed |
| [W3126](W3126-what-is-shown-of-a-running-job-goes-back.md) | What is shown of a running job was false, went back or was stale | partly fixed |
| [W3127](W3127-a-cancel-of-one-test-is-denied-or-forgotten.md) | `cancel --task` said that a running test had ended, or was forgotten by an abort | fixed |
| [W3128](W3128-the-page-shows-wrong-verdicts.md) | The page shows waived and cancelled tests as failed, and old history as current | open |
| [W3500](W3500-clock-gives-few-seeds.md) | A command's clock gives only 3,600 seeds, so different seeds are one simulation | fixed |
| [W3501](W3501-a-call-that-evaluates-its-own-model.md) | With skipping, a DPI call that evaluates its own model gives wrong values | fixed |
| [W3547](W3547-a-stopped-tests-mapped-file-is-stale.md) | A stopped bench's mapped file lacks what was written through the mapping | fixed |
| [W3560](W3560-a-write-past-a-kept-pointer.md) | A model sleeps through a bench's write past a kept pointer to an array or a port | open |
| [W3570](W3570-a-failure-in-plain-words-beside-an-old-one.md) | The gate misses a checker's new failure in plain words, beside an old one | open |
| [W3590](W3590-earlier-work-changes-a-clocks-seed.md) | A test that seeds itself from the clock gets another stimulus when the work before that changes | open |
| [W3591](W3591-an-unusual-lap-is-mistimed.md) | Work that is unlike a program's earlier work can be timed far too short or too long | open |
| [W3600](W3600-hard-links-and-pipes-do-not-cross.md) | Hard links and named pipes do not reach a test from the host, nor pipes a later step | open |
| [W3601](W3601-a-bench-has-no-permissions.md) | A bench's inputs have no permissions, nor have its outputs unless it has steps | open |
| [W3602](W3602-out-dates-files-at-delivery.md) | `--out` does not keep the order of files' times | open |
| [W3612](W3612-a-tool-that-exits-at-a-signal-fails-its-test.md) | A tool that exits at an outside signal can fail its test | open |
| [W3620](W3620-a-command-can-read-a-trap.md) | A command that reads its own instructions can find a trap there | open |
| [W3630](W3630-why-takes-two-errors-for-one.md) | `why` takes two errors that differ only in their line for one | open |
| [W3700](W3700-a-linked-folder-that-an-image-passes-through.md) | A linked folder is not packed if an image file has anything below it | fixed |
| [W3702](W3702-steps-of-the-calendar-feed-each-other.md) | A timed loop over two files costs two seconds a round, for ever | fixed |
| [W3704](W3704-a-rerun-gives-files-the-other-runs-holes.md) | A rerun that mixes two runs gives one's files the other's holes, permissions and times | fixed |
| [W3705](W3705-an-older-bench-hides-a-commands-log.md) | If a list's bench was built by 0.7.0, an error in a command's log behind a link passes | open; the false pass that was new in 0.8.0 is now a refusal |
| [W3706](W3706-copied-or-linked-results-are-left-out.md) | Golden files that came from an `--out` folder are left out in silence | open; fixed for copies, for links out of the packed folders, and for `--out .` |
| [W3707](W3707-a-link-that-goes-up-from-another-folder.md) | A link whose target has `other/..` is broken for the test | fixed |
| [W3708](W3708-a-driver-that-logs-loads-a-stale-module.md) | A driver that reads the time loads a stale module after seconds of work | open |
| [W3723](W3723-no-cause-is-shown-in-place-of-a-cause.md) | `tine ls` shows a diagnosis with no cause in place of one with a cause | fixed |
| [W3725](W3725-an-exported-test-runs-on-zeros.md) | An exported test runs on zeros, if it fails without printing what it read | fixed |
| [W3740](W3740-a-known-error-hides-a-later-failure-on-the-other-stream.md) | A waived or old error hides a later failure on the other stream | fixed |
| [W3741](W3741-a-waived-icarus-error-hides-a-later-stop.md) | A waived or excused `$error` hides Icarus's later `$stop` or status | fixed |
| [W3743](W3743-a-killed-simulator-passes-behind-a-pipe.md) | A simulator that is killed behind a pipe passes | fixed |
| [W3746](W3746-forgotten-files-are-judged-by-the-spelling-of-their-names.md) | Forgotten files in the list's folder are missed, and `remove_all` fails a sound bench | open |
| [W3747](W3747-a-job-refused-for-a-flag-leaves-its-night-green.md) | A job that is refused for a flag leaves its night green, and an empty retry turns it red | fixed |
| [W3748](W3748-pass-is-met-by-an-old-log-that-is-appended-to.md) | `pass` is met by the log of an earlier plain run | fixed |
| [W3749](W3749-a-stop-passes-if-vvp-writes-to-a-judged-log.md) | Icarus's `$stop` passes if `vvp` writes to a file of `logs` | fixed |
| [W3750](W3750-a-seed-that-only-names-vvps-log-counts.md) | A seed that only names `vvp`'s own log counts | fixed |
| [W3751](W3751-an-aborted-run-sends-the-gate-back-to-an-older-baseline.md) | An aborted run sends the gate back to an older baseline | fixed |
| [W3781](W3781-make-loses-its-stack.md) | A child of `vfork` takes its parent's stack away | fixed |
| [W3785](W3785-a-fixed-mapping-counts-twice.md) | A limit counts both a `MAP_FIXED` mapping and what it replaces | fixed |
| [W3786](W3786-a-switch-passes-the-guard.md) | After a `switch`, a command's `rdrand` and `cpuid` run on the host | fixed |
| [W3787](W3787-java-cannot-open-a-udp-socket.md) | Java cannot open a UDP socket in a command | fixed |
| [W3940](W3940-a-known-error-still-hides-a-later-status.md) | A known error still hides a simulator's later status | fixed |
| [W3941](W3941-the-checker-of-a-silent-bench-is-not-waited-for.md) | The checker of a silent bench is not waited for | fixed |
| [W3942](W3942-a-stop-passes-if-its-log-has-another-name.md) | A `$stop` passes if its log has another name | fixed |
| [W3943](W3943-timeout-of-vvp-without-n-passes.md) | `timeout` of `vvp` without `-n` passes | fixed |
| [W3944](W3944-more-seeds-that-only-name-an-output.md) | More seeds that only name an output | fixed |
| [W3946](W3946-a-linked-folder-is-not-packed-after-make-clean.md) | A linked folder is not packed after `make clean` | fixed |
| [W3949](W3949-three-refusals-leave-the-night-green.md) | Three refusals leave the night green | fixed |
| [W3952](W3952-chmod-unmarks-a-withheld-file.md) | `chmod` unmarks a withheld file | fixed |
| [S1](S1-forged-excerpt.md) | Any user chose what gdb showed for another's run | fixed |
| [S2](S2-chosen-ids-replace-results.md) | After a loss of etcd, any user could replace another's result | fixed |
| [S3](S3-line-table-swells-the-node.md) | A small program file made libdw, inside the node, ask for 64 GiB | fixed |
| [S4](S4-job-crashes-every-lead.md) | A job that crashed its lead was led by each node in turn | fixed |
| [S5](S5-etcd-fills-for-good.md) | Jobs with long arguments filled etcd for good | fixed |
| [S6](S6-local-accounts.md) | Any local account read a vault, and could keep a node from starting | fixed |
| [S7](S7-planted-slurm-data-folder.md) | Under Slurm, another account had a node overwrite the owner's file | fixed |
| [S8](S8-removed-node-still-uses-etcd.md) | A removed node could still read and rewrite etcd | fixed |
| [S9](S9-other-sizes-stall-repair.md) | One job stalled the repair of another user's run | fixed |
| [S10](S10-small-requests-swell-nodes.md) | Tiny requests swelled every node, and aborted others' jobs | fixed |
| [S11](S11-scan-spins-after-removal.md) | Removed jobs kept every node spinning in the scan | fixed |
| [S12](S12-long-names-end-ls.md) | Long names ended `ls` for everybody | fixed |
| [S13](S13-strangers-fill-the-ports.md) | Silent connections shut everybody out, or swelled etcd | fixed |
| [S14](S14-memory-beyond-the-budget.md) | A program took memory far beyond its node's budget | fixed |
| [S101](S101-older-runs-are-open-to-all.md) | After an upgrade, every user could read every older run | fixed |
| [S102](S102-backup-open-to-all.md) | A backup into a folder that exists is open to every account | fixed |
| [S103](S103-a-run-stays-with-the-wrong-owner.md) | A run stays with the wrong owner, after a restore or when etcd goes back | fixed |
| [S104](S104-a-direct-start-opens-private-files.md) | A direct start makes a private file readable by all | fixed |
| [S105](S105-submit-and-rm-pass-a-quota.md) | By `submit` and `rm`, a user passes their quota and stops everyone's jobs | fixed |
| [S110](S110-a-default-acl-opens-private-files.md) | Under a default ACL, a direct start made private files readable | fixed |
| [S111](S111-a-stale-holder-outvotes-the-others.md) | Without etcd, a holder that had missed an `assign` or a purge outvoted those that had not | fixed |
| [S112](S112-a-revoked-users-jobs-go-on.md) | A revoked user's jobs went on | fixed |
| [S120](S120-import-changes-a-known-owner.md) | The administrator's import takes a run from its owner | fixed |
| [S121](S121-copy-goes-round-an-assign.md) | An import gives a copy of a run to its former owner | fixed |
| [S122](S122-trails-pass-a-quota.md) | Trails count against no quota, and take a disk's last byte | fixed |
| [S123](S123-bin-allowance-goes-by-one-disk.md) | One roomy disk lets the bin fill the others | fixed |
| [S124](S124-refused-job-uploads-first.md) | A job that a quota refuses uploads its inputs first | fixed |
| [S130](S130-import-takes-the-assigned-owners-copy.md) | The administrator's import gave a user's copy of their own run to its former owner | fixed |
| [S131](S131-remade-export-goes-to-the-former-owner.md) | The import of a backup that was made after a run's files had expired went to the former owner | fixed |
| [S450](S450-a-run-from-a-disk-forgets-its-owner.md) | A run from a removed node's disk went back to its former owner | fixed |
| [S460](S460-a-revoked-users-excerpt-went-on.md) | A revoked user's excerpt went on running | fixed |
| [S2250](S2250-large-models-hardly-skip-under-debians-verilator.md) | Under Verilator 5.006, most of a large model did not skip | fixed |
| [S2251](S2251-a-scratch-array-keeps-its-readers-awake.md) | An array that was cleared and then set kept all its readers awake | fixed |
| [S2252](S2252-tracing-exposes-every-array.md) | With `--trace`, a model could be slower than its ordinary build | fixed |
| [S3201](S3201-private-files-are-shared-with-a-run.md) | A list's private files are saved with its run, for its group | fixed |
| [S3202](S3202-diagnoses-and-exports-show-too-much.md) | A kept diagnosis shows hidden runs, and an export of one test has the other tests' files | fixed |
| [S3203](S3203-a-pool-is-given-every-users-jobs.md) | A pool is given every user's jobs, and two other borders are open | open |
| [S3526](S3526-an-excerpt-outlasts-its-purged-run.md) | A run that expires and is purged lives on in its excerpt | fixed |
| [S3701](S3701-a-closed-folder-is-shared.md) | Files in a folder of mode 700 are shared with the group, and links now pull them in | fixed |
| [S3720](S3720-an-export-has-the-files-of-tests-that-were-left-out.md) | An export of one test has the files of the tests that its run left out | fixed |
| [S3721](S3721-a-diagnosis-ignores-assign.md) | Who sees a diagnosis does not follow `assign` | fixed |
| [S3724](S3724-an-excerpt-outlasts-its-run-after-recover.md) | After etcd has been started over, a purged run lives on in its excerpt | fixed |
| [S3947](S3947-an-image-made-inside-a-closed-folder-is-shared.md) | An image that is made inside a closed folder is shared | fixed |
| [S3948](S3948-private-included-and-live-files-are-shared.md) | Private included and live files are shared | fixed |
| [S3951](S3951-a-restored-diagnosis-undoes-assign.md) | A restored diagnosis undoes `assign` | fixed |
| [H1](H1-replaced-lead-retires.md) | A replaced lead retired its successor's memory | fixed |
| [H2](H2-second-root-waits-for-the-first.md) | The root's second attempt waited for a lock that its first held | fixed |
| [H3](H3-remakes-wait-for-a-second-try.md) | Remakes deadlocked behind a second try | fixed |
| [H4](H4-new-root-starves-its-remake.md) | A new root kept the seat that its own remake needed | fixed |
| [H5](H5-damaged-spill-file.md) | A damaged spill file hung or stalled a job | fixed |
| [H6](H6-stopped-sandbox.md) | One stopped sandbox blocked every later join | fixed |
| [H7](H7-nested-columns-are-refused.md) | A child that filled a matrix by nested columns was refused | fixed |
| [H8](H8-many-files-never-acknowledged.md) | A run with many output files was never acknowledged on slow disks | fixed |
| [H9](H9-job-that-fits-is-aborted.md) | A job that fits was aborted after one loss | fixed |
| [H10](H10-hangs-past-max-ticks.md) | Hangs escaped `max_ticks` | partly fixed |
| [H11](H11-peek-runs-out.md) | `peek` and `blame` failed on bulky reducers, or ran out of descriptors | fixed |
| [H12](H12-large-packets.md) | A node that dropped large packets kept its runs, and stalled jobs | fixed |
| [H13](H13-emptied-member-kept-out.md) | An emptied member could not rejoin beside a slow one | fixed |
| [H14](H14-etcd-killed-thrice.md) | Etcd was killed three times, and was not started again | fixed |
| [H15](H15-two-members-applied-nothing.md) | Two members that applied nothing stopped the cluster | fixed |
| [H16](H16-power-cut-while-a-seat-is-dropped.md) | A power cut during a drain left no quorum | fixed |
| [H17](H17-recover-undone-or-obeyed-late.md) | `recover` was undone, or an old one was obeyed | fixed |
| [H18](H18-roster-froze-after-a-restore.md) | The list of live nodes froze after a site's etcd was restored | fixed |
| [H19](H19-changes-that-never-end.md) | `replace`, `up`, `remove` and `drain` never succeeded after an interruption or a loss | partly fixed |
| [H20](H20-wrong-byte-in-the-administrators-file.md) | One wrong byte in the administrator's file was spread | fixed |
| [H21](H21-half-overwritten-section.md) | Reading a half-overwritten section restarted the root | fixed |
| [H22](H22-out-of-threads.md) | A node that was out of threads hung for good | fixed |
| [H23](H23-fst-waveforms-crash.md) | Verilator's `--trace-fst` crashed | fixed |
| [H24](H24-uncaught-exceptions.md) | Commands died of uncaught exceptions, or hung for lack of threads | fixed |
| [H25](H25-fetch-gave-up.md) | A fetch gave up after 6 s, just after one holder was cut off and another killed | fixed |
| [H26](H26-crawling-worker.md) | A worker that hardly ran blocked its job | fixed |
| [H27](H27-flaky-tests.md) | Three tests failed now and then | fixed |
| [H28](H28-thousand-small-nodes.md) | A plain job was aborted for memory on 1,000 small nodes | partly fixed |
| [H101](H101-job-stalls-after-its-lead-dies.md) | A job can stall for minutes after its lead is killed once | fixed |
| [H102](H102-the-cluster-stays-down.md) | The cluster stays down after a passing I/O error, or after `recover` on a file server | fixed |
| [H103](H103-a-hung-test-is-never-stopped.md) | A hung test was never stopped, beside a tool or in a rerun | fixed |
| [H104](H104-one-large-test-aborts-the-night.md) | One large test aborts its whole list | open |
| [H105](H105-time-stamp-called-too-early.md) | A sound bench crashed in its `sc_time_stamp()` | open |
| [H106](H106-unjoined-children-starve-a-join.md) | Children that are never joined starve the one that is | fixed |
| [H107](H107-end-of-a-hung-test.md) | `wave` and `peek --end` of a hung test never returned | fixed |
| [H108](H108-one-dead-host-after-a-power-cut.md) | After a power cut, one host that stays down stops the cluster, or its jobs | partly fixed |
| [H109](H109-little-room.md) | With little room, a repair fills every disk, a purge frees nothing, and one wrong bit ends a node | fixed |
| [H110](H110-each-slot-copies-the-list.md) | Long lists and many files abort a job, or take a node past its memory | open |
| [H111](H111-listings-queue-without-a-quorum.md) | Without a quorum, commands queue for minutes | fixed |
| [H112](H112-jobs-are-aborted-in-a-burst.md) | Jobs that fit alone are aborted in a burst | fixed |
| [H113](H113-space-is-never-freed-without-holes.md) | Where holes cannot be punched, space is not freed | open |
| [H114](H114-split-aborts-attended-jobs.md) | A split of over about 35 s aborts every job that still reads stdin | fixed |
| [H115](H115-a-full-worker-aborts-the-night.md) | One worker's full disk aborted a night of long tests | fixed |
| [H116](H116-one-dead-host-locks-a-slurm-folder.md) | With `tine-slurm --data-dir`, one dead host puts every run out of reach | fixed |
| [H117](H117-hung-host-locks-a-slurm-folder.md) | A hung host that Slurm has given up keeps later allocations from the folder | fixed |
| [H118](H118-host-lost-before-the-start-ends-the-night.md) | Despite `--no-kill`, a host that is lost before `tine-slurm` starts costs the night | fixed |
| [H119](H119-a-run-is-handed-back.md) | A run was handed back to a node that had just failed it | fixed |
| [H120](H120-saved-progress-takes-an-answers-room.md) | What a local run saves for an abort takes the room that its answer needs | fixed |
| [H123](H123-backup-of-expired-runs.md) | `export --all` ran out of descriptors or memory on runs whose files had expired | fixed |
| [H124](H124-expired-files-must-all-fit.md) | All of a run's expired files had to fit on the client's host at once | fixed |
| [H125](H125-a-cluster-refuses-its-own-backup.md) | A cluster refuses the backup of a run that it made | fixed |
| [H127](H127-a-deadlock-beside-a-timer.md) | A deadlock with a tool is not timed out beside a timer | open |
| [H160](H160-two-full-leads-abort-a-job.md) | Two leads with full disks abort a job, though others have room | fixed |
| [H161](H161-local-run-froze.md) | A local run froze, twice in one loaded run of the suite | dismissed |
| [H184](H184-hung-nodes-hide-the-holder.md) | A client did not reach the last holder among nodes that hang | fixed |
| [H185](H185-sigterm-frees-etcds-next-log.md) | A member that got SIGTERM lost the room for etcd's next log file | fixed |
| [H186](H186-a-slow-etcd-counts-as-away.md) | A submission is refused while etcd is only slow | fixed |
| [H187](H187-four-damaged-members.md) | Runs are not listed once four of etcd's five members are damaged | open |
| [H188](H188-room-that-others-can-take.md) | The room that etcd counts on can be taken | open |
| [H189](H189-smaller-stalls.md) | A stopped reader fails a save, and other stalls | open |
| [H190](H190-tests-wait-for-an-unfit-largest-node.md) | Large tests waited for ever for a largest node that could not run them | fixed |
| [H191](H191-a-member-never-votes-after-a-hung-disk.md) | A member of etcd did not vote again after its disk had hung | open |
| [H192](H192-a-fourth-full-lead-waits.md) | After three handovers, a lead waited for its own full disk, though three others had room | fixed |
| [H194](H194-large-jobs-shut-out-other-users.md) | One user's large jobs shut out other users | fixed |
| [H195](H195-a-damaged-will-hung-its-parent.md) | A child's damaged will hung its parent, despite `max_ticks` | fixed |
| [H220](H220-scratch-names-fill-a-join.md) | The names of children's scratch files can abort their join | open |
| [H221](H221-jobs-never-end-after-two-restores.md) | Jobs never end after a partial cut, changes of the cluster and two restores of etcd | open |
| [H370](H370-overload-outlasts-its-cause.md) | A short overload outlasted its cause | fixed |
| [H371](H371-dead-members-of-etcd-stay.md) | Dead members of etcd were never replaced | fixed |
| [H430](H430-each-tiny-child-logs-its-end.md) | Under a `timeout`, each tiny child logs its end | open |
| [H431](H431-a-closed-fst-crashed-its-child.md) | A child crashed at a flush of an inherited FST that it had closed | fixed |
| [H462](H462-an-answer-has-no-room-beside-its-saved-tasks.md) | A local run's answer has no room beside its saved tasks | open |
| [H470](H470-a-replacement-spreads-one-members-wrong-file.md) | Replacing a member spread one node's wrong cluster.toml | fixed |
| [H471](H471-replaced-seats-gather-in-one-rack.md) | After a rack had been down, another held most of etcd | fixed |
| [H472](H472-drain-takes-a-hung-members-ports.md) | Drain gave away the ports of a hung member that had been replaced | fixed |
| [H473](H473-up-believes-nodes-with-old-seats.md) | `cluster up` called for `recover` on the word of nodes with old seats | fixed |
| [H480](H480-an-audits-first-page-swelled-a-node.md) | The first page of an audit swelled a node | fixed |
| [H500](H500-commands-that-fit-in-turn-abort-their-run.md) | Commands that fit only in turn abort their run | fixed |
| [H501](H501-undelivered-long-files-fill-the-disk.md) | A command's undelivered long files fill its node's disk | fixed |
| [H540](H540-a-chunk-without-signals-crashes-the-compiler.md) | Logic that used no signal crashed the compiler under `-ftine-skip` | fixed |
| [H620](H620-a-leaking-test-aborts-its-list.md) | A test that leaks or dumps without end aborts its list | open |
| [H666](H666-why-waits-for-old-inputs.md) | `why` waited for ever for a trial of old inputs | fixed |
| [H668](H668-a-stray-exit-aborts-the-job.md) | A stray value in a task's exit aborted its job | fixed |
| [H669](H669-a-slow-founder-calls-for-recover.md) | A new cluster whose first etcd was slow to start called for `recover` | fixed |
| [H670](H670-a-leads-memory-behind-a-late-child.md) | A lead's memory can rise too far behind a late child | open |
| [H682](H682-a-transient-node-that-nobody-can-dial.md) | A transient node that nobody can dial is listed, and says nothing | fixed |
| [H700](H700-a-rerun-that-hangs-is-never-stopped.md) | A rerun that hangs is neither timed out nor aborted | fixed |
| [H730](H730-sound-tests-given-up-for-the-spill-of-ended-ones.md) | Sound tests are given up for the spill of those that have ended | fixed |
| [H770](H770-a-loop-of-joins-outlasts-its-timeout.md) | A loop of joins outlasts its `timeout` thousands of times over | fixed |
| [H771](H771-a-long-heartbeat-hides-an-overrun.md) | A long `TINE_HEARTBEAT_US` hides an overrun | fixed |
| [H860](H860-private-pages-uncharged-too-soon.md) | A node passes its `--memory` while private pages move to slabs | fixed |
| [H861](H861-a-share-includes-the-node-s-own-memory.md) | State that fits a fresh node can miss a used one | unsettled |
| [H862](H862-a-run-sleeps-through-its-timeout.md) | A run that waits for memory sleeps through its `--timeout` | fixed |
| [H863](H863-the-peak-counts-what-is-set-aside.md) | `peak_memory_bytes` can be above `--memory` | unsettled |
| [H880](H880-max-failures-aborts-the-second-pass.md) | `--max-failures` aborts the second pass of `--verify` | fixed |
| [H881](H881-debug-hangs-on-a-hung-command.md) | `tine debug` hangs on a command that hung | fixed |
| [H882](H882-why-calls-a-failed-test-waiting.md) | `tine why` says that a failed test is waiting | fixed |
| [H920](H920-a-tools-libraries-in-lib64.md) | A tool whose libraries were in `lib64` could not start | fixed |
| [H940](H940-two-histories-give-way-to-each-other.md) | After `recover` on an empty disk, two histories of etcd gave way to each other | fixed |
| [H945](H945-repair-waits-for-a-round.md) | Repair of a new run waits for the index's next round | fixed |
| [H947](H947-recover-waits-for-its-own-witnesses.md) | On three nodes, `recover` from an empty disk waits 90 s and fails | fixed |
| [H963](H963-a-job-is-blamed-for-the-holes-of-others.md) | A job that fits alone was aborted for the holes that others had left in the heap | fixed |
| [H2150](H2150-the-simulator-blames-a-submission-that-meets-a-restore.md) | A job that is being submitted while etcd is restored is "aborted needlessly" | dismissed |
| [H2151](H2151-a-slow-accountant-collects-a-backlog.md) | A slow accountant collects a backlog, which outlasts the overload | fixed |
| [H2500](H2500-the-first-start-is-quadratic.md) | The first start of a large cluster is quadratic | fixed |
| [H2501](H2501-a-silent-rack-holds-up-listings.md) | A silent rack holds up listings for two minutes | fixed |
| [H2502](H2502-a-new-lead-passes-its-memory-with-a-large-log.md) | A job that was started again for holes in the heap took its next lead past `--memory` | fixed |
| [H2503](H2503-word-of-a-checkpoint-names-no-task.md) | Word of a checkpoint that named no task was read out of bounds | fixed |
| [H3301](H3301-cancelling-tests-aborts-their-list.md) | Cancelling one test that forks, or many that hang, aborts the whole list | fixed |
| [H3302](H3302-dead-data-aborts-the-night.md) | Deleted files, saved logs, an image's pages and holes are never freed | open |
| [H3303](H3303-tests-are-placed-and-charged-wrongly.md) | Tests go to nodes that are too small, stop each other, or are charged for shared pages | open |
| [H3304](H3304-a-half-working-transient-node-stalls-jobs.md) | A transient node that half works stalls jobs | open |
| [H3305](H3305-follow-goes-deaf-and-a-step-does-not-open.md) | `logs --follow` goes deaf after an outage, and `debug --step` does not open an optimised program | open |
| [H3306](H3306-costs-that-grow-as-a-product.md) | Some costs grow as a product | fixed |
| [H3307](H3307-a-warning-signal-ends-a-night-under-slurm.md) | A warning signal ended a night under `tine-slurm`, and the last job of an array took its siblings' hosts | fixed |
| [H3520](H3520-upgraded-clients-cannot-run-commands.md) | Once the clients are upgraded, lists of commands are refused until `finish-upgrade` | fixed |
| [H3522](H3522-a-full-local-cluster-cannot-start.md) | A cluster on this host cannot be started once its disk is full | open |
| [H3524](H3524-a-late-backup-needs-large-disks.md) | A backup from after a run's files expired needs room for the whole run on each of three disks | open |
| [H3527](H3527-drain-gives-a-seat-to-a-full-node.md) | `drain` gives a working member's seat to a full node | open |
| [H3571](H3571-waivers-cost-a-product.md) | Waivers cost their number times the tests, and times the errors | fixed |
| [H3631](H3631-one-hung-seed-holds-the-night.md) | A list has no limit by default, so one hung seed holds the night | open |
| [H3632](H3632-a-step-takes-no-checkpoint.md) | A step takes no checkpoint | open |
| [H3633](H3633-removing-a-lead-waits-for-stdin.md) | The removal of a lead waits for a root that reads stdin | open |
| [H3634](H3634-terminals-have-no-bound.md) | A command can open terminals without bound | open |
| [H3760](H3760-a-warning-ends-a-script-with-a-trap-on-exit.md) | A warning from Slurm ended a bash script that had a trap on EXIT | partly fixed |
| [H3763](H3763-shown-text-fills-the-other-disks.md) | Reading a long log filled the other holders' disks, and then the run could not be cancelled | fixed |
| [H3780](H3780-a-reopened-pipe-never-ends.md) | `splice` never sees the end of a pipe that is opened after its writer closed | fixed |
| [H3782](H3782-stacks-under-a-limit-are-quadratic.md) | Under `ulimit -v` or `ulimit -d`, many mappings still cost a product | fixed |
| [H3783](H3783-a-core-of-a-sparse-memory.md) | A core of a sparse memory | open |
| [H3784](H3784-a-small-tcp-buffer-deadlocks.md) | Small TCP buffers that are set after connecting hold less than on Linux | fixed |
| [H4000](H4000-a-tree-over-spilled-data-on-a-small-node.md) | A tree over spilled data is now and then aborted on a node of 64 MiB | open |
| [B1](B1-long-output-name.md) | One long name withheld the other outputs | fixed |
| [B2](B2-logs-calls-a-run-lost.md) | `logs` said that a sound run was lost | fixed |
| [B3](B3-aborted-replay-is-a-mismatch.md) | An aborted replay was called a mismatch | fixed |
| [B4](B4-bad-first-page.md) | Three wrong bytes shut every command out of TINE_HOME | fixed |
| [B5](B5-large-outputs-ignore-timeout.md) | `--timeout` and `cancel` did not stop a run with large outputs | fixed |
| [B6](B6-memory-outside-any-account.md) | Reruns, `--junit`, pipes and replays passed `--memory` | fixed |
| [B7](B7-client-that-never-left.md) | A job was aborted for a client that never left | fixed |
| [B8](B8-commands-at-once.md) | Two administrator's commands at once spoiled each other | fixed |
| [B9](B9-bookkeeping-conflicts.md) | The libraries' bookkeeping gave false conflicts | fixed |
| [B10](B10-getpwuid-fails-the-task.md) | `getpwuid` failed the task | fixed |
| [B11](B11-readme-blame.md) | The README's `blame` example was refused | fixed |
| [B12](B12-leaking-cuts.md) | The harness's cuts leaked | fixed |
| [B101](B101-false-conflicts.md) | False conflicts on `system()`, a joined child's file, a mapped output, a memory stream and the signal stack | open |
| [B102](B102-sound-jobs-are-refused.md) | Sound jobs are refused during `assign`, or by a quota that counts too much | open |
| [B103](B103-imports-and-credentials.md) | A repeated import duplicates runs, a new credential is already revoked, and a revoked `run` exits with 2 | fixed |
| [B104](B104-stale-or-plain-objects-in-a-build.md) | Stale or plain objects get into a build, and a bench's empty `tine_branch` stops a list | fixed |
| [B105](B105-heap-bytes-and-order-of-text.md) | `heap_bytes` miscounts, and a cluster reorders stdout and stderr | fixed |
| [B106](B106-the-page-offers-commands-that-fail.md) | The page offers commands that fail, and misses things | fixed |
| [B107](B107-stated-limits-do-not-hold.md) | What is within the stated limits fails, and what is past them crashes the command | fixed |
| [B108](B108-export-needs-tmpfile.md) | With TMPDIR on a file server, some runs cannot be exported whole | fixed |
| [B109](B109-late-nodes-checkpoints-are-ignored.md) | After a planned stop, long tests start over unless the hosts come back together | fixed |
| [B110](B110-full-node-drops-a-checkpoint.md) | A drained test loses its work if the node that takes it has a full disk | fixed |
| [B111](B111-guarded-stacks-take-quadratic-time.md) | SystemC's threads cost quadratic time, which `timeout` does not count | open |
| [B112](B112-a-clock-lags-beside-a-tool.md) | A task's clock falls behind while its tool is confirmed | fixed |
| [B120](B120-advised-replay-is-refused.md) | The replay that Tine advises for a failed test of an aborted run exits with 2 | fixed |
| [B121](B121-ended-test-is-shown-running.md) | A test with a large result stays `running` after it has failed | fixed |
| [B122](B122-a-quick-child-stays-running.md) | A quick child that has ended behind a hung one stays `running` | fixed |
| [B123](B123-a-large-run-needs-several-holders.md) | One surviving holder does not serve all of a large run | open |
| [B124](B124-a-replay-outlives-the-purge.md) | A purged run survived as the leftover of a replay | fixed |
| [B125](B125-repeated-import-after-a-purge.md) | A repeated import made a second copy once the original was purged | fixed |
| [B140](B140-flatten-and-cxx-words-hid-signals.md) | `--flatten` lost all indices, and a port named like a C++ word was missing | fixed |
| [B170](B170-fork-in-a-boot-crashes.md) | A fork in a shared boot showed as a crash of the first test | fixed |
| [B171](B171-gzopen-to-append.md) | Children that appended with `gzopen` failed their parent | fixed |
| [B174](B174-peek-refused-a-classs-static.md) | `peek` refused a class's static by the name that Tine gave it | fixed |
| [B178](B178-three-lost-disks.md) | Three lost disks lose a run, or its statistics | dismissed |
| [B179](B179-jobs-are-aborted-when-etcd-goes-back.md) | Jobs in flight are aborted after a restore of etcd or `recover` | dismissed |
| [B185](B185-a-local-run-stops-saving-at-half-the-disk.md) | A local run of a program's own forks stops saving at half of the disk | fixed |
| [B190](B190-no-bounds-after-ordinary-options.md) | `peek` refused every index after two ordinary options of Verilator's | fixed |
| [B191](B191-unreadable-folder-failed-the-run.md) | An unreadable folder within `--out` turned an `ok` run into exit code 4 | fixed |
| [B192](B192-link-runs-the-verilator-on-the-path.md) | Under CMake, the link runs the Verilator that is on the PATH | fixed |
| [B200](B200-ls-failed-beside-a-replay.md) | `ls --failed` exited with 4 if a replay ended while it read | fixed |
| [B201](B201-logs-on-a-full-lead-exits-with-2.md) | On a full lead, `logs --task` of a passed test exited with 2 | fixed |
| [B210](B210-gzopen-of-a-scratch-file.md) | `gzopen` could not append to a scratch file that children had changed | fixed |
| [B310](B310-a-boot-asked-for-a-plusarg-that-could-not-matter.md) | With Verilator 5.054 a shared boot refused sound tests | fixed |
| [B390](B390-a-sound-seed-is-refused-after-a-branch.md) | A sound seed is refused after a shared boot | open |
| [B440](B440-cached-objects-of-an-earlier-driver.md) | The tests' cache of objects outlived a change to `tine-c++`'s flags | fixed |
| [B450](B450-a-run-that-fits-passes-its-quota.md) | A run that fits its user's quota was aborted for passing it | fixed |
| [B662](B662-the-first-error-is-missed.md) | `--end` went to a test's end, and not to its error | fixed |
| [B663](B663-why-gives-up-on-a-night.md) | `why --night` found no cause, although another test with the error had one | fixed |
| [B664](B664-why-ignores-a-failed-boot.md) | `why` could not be asked about a shared boot that failed | fixed |
| [B665](B665-a-failed-boot-quotes-an-excused-line.md) | The reason for a failed shared boot quotes a line that the list excuses | fixed |
| [B731](B731-only-the-first-test-given-up-is-named.md) | Only the first test that is given up is named | fixed |
| [B750](B750-wide-functions-never-sleep.md) | Under `-ftine-skip`, logic that called a wide function never slept | fixed |
| [B751](B751-newer-models-are-not-known-to-be-readable.md) | A model from Verilator 5.052 was not known to be readable | fixed |
| [B811](B811-a-commands-core-file-is-broken.md) | `gcore` on a command says that it saved a core file, which no gdb can read | fixed |
| [B813](B813-gdb-misses-an-error-line.md) | `debug --end` passes over an error line that was written at an offset | fixed |
| [B814](B814-gdbs-copies-stay.md) | The copies of a command's files outlast a closed terminal | fixed |
| [B820](B820-an-exception-leaks-a-chunks-temporaries.md) | Under `-ftine-skip`, an exception through a model leaked its temporaries | fixed |
| [B826](B826-gdb-stops-inside-a-skipping-model.md) | At a time, gdb stopped inside a model that skips idle logic | fixed |
| [B840](B840-a-broken-night-spoils-the-order.md) | A broken or cancelled night spoils the next night's order | fixed |
| [B841](B841-a-commands-time-counts-as-stalled.md) | `tine profile` counts a command's time as stalled | fixed |
| [B842](B842-a-small-loss-keeps-a-round-at-home.md) | A loss of a hundredth in one round keeps all of the next on one node | fixed |
| [B900](B900-ci-servers-cannot-read-the-junit.md) | CI servers cannot read the JUnit report | fixed |
| [B901](B901-all-timeouts-are-one-group.md) | All of a night's timeouts are one group | fixed |
| [B902](B902-images-and-holes-fill-the-disk.md) | Images that were only read, and holes, fill the disk | fixed |
| [B903](B903-the-page-hides-what-was-sought.md) | The page hides the test or the error that was sought | fixed |
| [B904](B904-a-hierarchical-build-has-no-waveform.md) | A hierarchical build has no waveform | open |
| [B905](B905-an-unchanged-image-fails-its-expect.md) | A test that expects its image to be unchanged fails | fixed |
| [B906](B906-an-image-comes-back-over-an-output.md) | An image comes back over the output that replaced it | fixed |
| [B907](B907-the-bundle-has-no-pretty-printers.md) | The bundle's `tine debug` needs Debian's pretty-printers | fixed |
| [B921](B921-a-home-on-nfs-served-one-host.md) | With a home folder on NFS, Tine worked on one host only | open |
| [B922](B922-remedies-that-could-not-help.md) | Three remedies could not help | fixed |
| [B961](B961-a-rerun-repeats-its-boots-text.md) | A rerun printed its boot's text twice, and left `{name}` as it was | fixed |
| [B2300](B2300-an-install-ships-what-the-examples-left.md) | An install shipped what the examples had left | fixed |
| [B2401](B2401-a-run-with-nodes-has-another-user.md) | A run of `tine run --nodes` was kept under another user | fixed |
| [B3401](B3401-a-running-job-counts-as-short-after-a-restart.md) | `runs_short_of_copies` stayed above 0 after a harmless restart | fixed |
| [B3521](B3521-finish-upgrade-passes-over-transient-nodes.md) | `finish-upgrade` passes over transient nodes of the earlier release | fixed |
| [B3523](B3523-some-passing-tests-files-never-expire.md) | Some passing tests' files never expire | open |
| [B3525](B3525-an-interrupted-write-leaves-a-draft.md) | An interrupted backup or image leaves a hidden file of its size | partly fixed |
| [B3610](B3610-a-late-message-revives-a-run-that-has-ended.md) | A late message made a lead take up a run that had ended | fixed |
| [B3635](B3635-some-sound-flows-fail-by-name.md) | Some sound flows fail, by name | open |
| [B3703](B3703-out-cannot-replace-its-own-read-only-file.md) | A user other than root cannot get an output over a read-only one that `--out` delivered | fixed |
| [B3742](B3742-a-left-watchdog-fires-in-a-loop-over-a-pipe.md) | A sleeping watchdog or server that holds an ended pipe fails a sound test | fixed |
| [B3744](B3744-the-gate-is-red-for-old-failures-after-the-upgrade.md) | After the upgrade, the gate is red for unchanged failures | fixed |
| [B3745](B3745-ghdls-analysis-is-taken-for-the-simulation.md) | `ghdl -a` is taken for the simulation, and a sound list is refused | fixed |
| [B3945](B3945-a-watchdog-fires-after-break.md) | A watchdog fires after `break` | fixed |
| [NA1](NA1-damaged-entry-hides-the-last-holder.md) | A damaged entry hid a run from `replace` and `remove`, which removed its last holder | fixed |
| [NB1](NB1-blocked-stdout.md) | A job was aborted if its client's stdout was not being read | fixed |
| [NC1](NC1-restart-after-recover.md) | A restart soon after `recover` stops the cluster until a second one | fixed |
| [ND1](ND1-last-label-of-a-computed-goto.md) | A program with a computed goto was refused as "may be data" | fixed |
| [ND2](ND2-paced-reads-outlive-their-clients.md) | Reads that waited their turn outlived their clients | fixed |
| [ND3](ND3-own-gzopen-with-zlib.md) | A program with its own `gzopen` does not link with `-lz` | fixed |
| [ND4](ND4-own-archive-named-libc.md) | A program's own `libc.a` is taken for the system's | fixed |
| [NE1](NE1-rolling-restart-of-a-sites-etcd.md) | Restarting a site's members in turn stopped a cluster that had a node down | fixed |
| [NF1](NF1-two-voters-lacked-a-second-late.md) | That two seats had no vote was saved a second late | fixed |
| [NF2](NF2-two-changes-with-one-generation.md) | Two changes of the cluster could have one generation | fixed |
| [NF3](NF3-blank-nodes-on-an-etcd-that-was-left.md) | Blank nodes took jobs on an etcd that the cluster had left | fixed |
| [NF4](NF4-wrong-key-shows-the-version-before.md) | A wrong key in a lone member showed the version before the last | fixed |
| [NG1](NG1-replaced-lead-told-once.md) | A replaced lead was told so only once | fixed |
| [NG2](NG2-false-restart-of-a-new-root.md) | A child that was ahead of a new root restarted it | fixed |
| [NG3](NG3-denials-counted-over-the-run.md) | Remakes that never ended counted against their task | fixed |
| [NG4](NG4-new-root-taken-for-a-remake.md) | A node that led again took its root for a remake | fixed |
| [NG5](NG5-dead-home.md) | Children waited for a home that had died | fixed |
| [NG6](NG6-no-guard-against-a-stall.md) | Nothing ended a run that stood still | fixed |
| [NG7](NG7-crawling-owner.md) | A node that hardly runs keeps the tasks that it has lent to itself | fixed |
| [NH1](NH1-copies-of-a-log-that-differ.md) | A new lead held five times the input log, if its copies differed | fixed |
| [NI1](NI1-new-cluster-over-old-data.md) | `up` made a new cluster over one that had lost its cluster.toml | fixed |
| [NJ1](NJ1-replace-beside-old-disks.md) | `replace` after `recover` removes the last holder of a run if the other disks are old | fixed |
| [NJ2](NJ2-hopeless-repair-holds-space.md) | A repair that cannot succeed keeps vaults from freeing space | fixed |
| [NK1](NK1-jobs-beside-two-old-members-of-three.md) | After `recover` and growth, jobs are taken while two old members of three can go on | fixed |
| [NK2](NK2-damaged-entry-and-a-draining-holder.md) | `ls` left out a run whose entry was damaged, while its last holder was draining | fixed |
| [NK3](NK3-two-old-disks-undid-a-restore.md) | Two old disks put a restored run back in the bin | fixed |
| [NK4](NK4-put-back-with-a-slow-clocks-end.md) | A run that was put back expired by its lead's slow clock | fixed |
| [NK5](NK5-two-old-disks-shortened-retention.md) | Two old disks brought back a shorter retention | fixed |
| [NK6](NK6-a-heard-node-whose-member-runs-the-old-log.md) | A node is heard after `recover` while its member still runs the old log | fixed |
| [NK7](NK7-the-configuration-was-not-put-back.md) | Nodes never put the configuration back into etcd | fixed |
| [NK8](NK8-restored-by-a-slow-clock.md) | A run that one slow clock restored expired again at once | fixed |
| [NK9](NK9-the-bin-left-out-a-damaged-entry.md) | The bin's list left out a run whose entry was damaged | fixed |
| [NK10](NK10-an-empty-disk-vouches-for-another-etcd.md) | An empty disk makes another etcd of the site's pass for the same | fixed |
| [NK11](NK11-mended-from-an-old-copy.md) | An entry that an old disk mended lost the run's holders | fixed |
| [NK12](NK12-a-lone-voter-with-a-complete-census.md) | A member that is the only voter after `recover` denies the runs of a second one | fixed |
| [NK13](NK13-a-damaged-entry-escaped-the-proof.md) | A damaged entry escaped the proof of a restored etcd | fixed |
| [NL1](NL1-lost-reply.md) | A reply that was lost in a cut kept its caller waiting for a minute | fixed |
| [NL2](NL2-hog-leaves-holes.md) | A child that was never joined could still abort its job, by holes in the heap | fixed |
| [NL3](NL3-jobs-wait-after-recover-beside-a-cut.md) | After `recover` beside a lasting cut, new jobs wait for over half a minute | dismissed |
| [NM1](NM1-unmarked-stores-where-a-stream-was.md) | A store without marks is lost where a stream was abandoned | fixed |
| [NP1](NP1-numbers-that-point-at-padding.md) | A table of numbers got an ordinary program refused | fixed |
| [NP2](NP2-text-that-changes-in-its-lead.md) | A wrong byte in the text that a lead held was acknowledged | fixed |
| [NQ1](NQ1-suspicions-of-the-security-review.md) | What the security review suspected | fixed |
| [NR1](NR1-calls-that-pretended.md) | A dozen system calls pretended to succeed, or gave another answer than Linux | fixed |
| [NR2](NR2-time-zone-is-silently-utc.md) | `TZ=Europe/Berlin` gave UTC | fixed |
| [NS1](NS1-ldmxcsr-differs.md) | `ldmxcsr` had one answer on AMD and another on Intel | fixed |
| [NS2](NS2-endless-configuration.md) | A configuration file that never ends hung the command | fixed |
| [NS3](NS3-tiny-stack.md) | `tine run` crashed at `ulimit -s 64` | fixed |
| [NS4](NS4-cancel-succeeds-too-soon.md) | `cancel` exited with 0 though the run had not stopped | fixed |
| [NT1](NT1-large-file-stays-lost.md) | A large file stayed lost when its pack came back after a salvage | fixed |
| [NT2](NT2-spare-copy-of-a-lost-run.md) | A spare copy of a run that had lost a part was never freed | fixed |
| [NU1](NU1-all-runs-at-once.md) | A node held all its runs at once to review, repair or list them | fixed |
| [NU2](NU2-watchers-multiply-text.md) | A crowd that watched one run took a gigabyte | fixed |
| [NU3](NU3-offers-pile-up.md) | Offers of files that never came filled a node's memory | fixed |
| [NV1](NV1-unsynced-proposal-is-adopted.md) | A restarted node spoke for a manifest that it had never synced | fixed |
| [NV2](NV2-unopened-host-file.md) | A live run was called aborted if its host file could not be opened | fixed |
| [NV3](NV3-failed-import-keeps-its-space.md) | An import that fails before etcd has it is never abandoned by its holders | dismissed |
| [NW1](NW1-variable-with-a-wrapped-name.md) | A program's variable called `quick_exit` or `tzset` read as machine code | fixed |
| [NW2](NW2-long-map-stops-the-link.md) | A large program could not be linked | fixed |
| [NW3](NW3-childs-stream-on-an-inherited-descriptor.md) | A stream that a child made with `fdopen` repeated its file | fixed |
| [NW4](NW4-growth-with-another-allocator.md) | A `pmr::vector` or a short string that grew still lost a sibling's stores | fixed |
| [NW5](NW5-mappings-across-joins.md) | Stores to a shared mapping that a child had made or grown missed the file | fixed |
| [NW6](NW6-ticks-change-assembly.md) | Counting ticks changed what inline assembly meant | fixed |
| [NW7](NW7-fortran-crashes-at-exit.md) | A program with libgfortran crashed as it ended | fixed |
| [NW8](NW8-fread-taken-for-a-refill.md) | A large `fread` in a child and then its parent failed the task | fixed |
| [NW9](NW9-zone-with-digits-is-utc.md) | The path of a missing time zone gave UTC if it had a digit | fixed |
| [NW10](NW10-table-that-the-flow-reaches.md) | The scan still overwrote a table that the flow seemed to reach | fixed |
| [NX1](NX1-missing-pack-is-deleted.md) | A pack that was missing for a while was deleted when it came back | fixed |
| [NX2](NX2-unread-runs-lose-their-chunks.md) | Runs in an unread index lost their chunks | fixed |
| [NX3](NX3-removed-run-comes-back.md) | A removed run came back from an unread index | fixed |
| [NX4](NX4-ruined-end-of-the-log.md) | Damage to the last commit in TINE_HOME's log undid it in silence | fixed |
| [NX5](NX5-growing-run-counts-newcomers.md) | A run with fewer than three holders counted newcomers that had no copy | fixed |
| [NX6](NX6-settled-behind-the-census.md) | A holder settled a run after it had told the census otherwise | fixed |
| [NX7](NX7-proposal-on-one-disk.md) | A job is aborted with the one disk that had its proposal | a limit |
| [NX8](NX8-logs-shows-nothing.md) | `logs` printed nothing, and succeeded, while etcd was slow | fixed |
| [NY1](NY1-sleeper-vouched.md) | A node that was drained during a pause vouched for two old disks | fixed |
| [NY2](NY2-moving-back-to-an-etcd.md) | Moving back to an earlier etcd took jobs beside the later one | fixed |
| [NY3](NY3-jobs-beside-the-old-members.md) | Two more ways to take jobs while the old members could go on | fixed |
| [NY4](NY4-replace-removed-the-last-holder.md) | `replace` after `recover` removed the last holder of a run | fixed |
| [NY5](NY5-etcd-could-not-read-its-list.md) | Etcd refused everybody if it might not look into its node | fixed |
| [NY6](NY6-proof-died-with-its-finder.md) | The only proof of etcd died with the node that found it | fixed |
| [NY7](NY7-five-seats-and-three-voters.md) | Five seats had three voters, and two old disks denied a run | fixed |
| [NZ1](NZ1-crowd-of-readers-hung-up-on.md) | A crowd of honest readers was hung up on | fixed |
| [NZ2](NZ2-audit-reads-all-of-etcd.md) | The audit of a member read all of etcd into its node | fixed |
| [NZ3](NZ3-id-of-a-purged-run.md) | A job that drew the id of a purged run was refused | fixed |
| [NZ4](NZ4-import-lengthens-ls.md) | An import could still end `ls` for everybody | fixed |
| [NZ5](NZ5-large-runs-with-adjacent-ids.md) | Large runs with adjacent ids inflate one page of a listing | fixed |
| [NZ6](NZ6-many-inputs-on-slow-disks.md) | Thousands of inputs on slow disks would never be accepted | fixed |
| [NNA1](NNA1-export-loses-its-trail.md) | `export` failed if the node that had the trail went down | fixed |
| [NNA2](NNA2-waiting-task-still-crawls.md) | A node counted as crawling for as long as one of its tasks waited | fixed |
| [NNB1](NNB1-one-failed-read-at-the-start.md) | One failed read ends a node as it starts | fixed |
| [NNB2](NNB2-torn-log-hangs-etcd.md) | A member of etcd with a torn log hangs for good | fixed |
| [NNB3](NNB3-forgotten-purge-is-short-for-good.md) | A purge that etcd forgets leaves a run that is short of copies for good | fixed |
| [NNB4](NNB4-holder-calls-a-run-unacknowledged.md) | A holder that is asked alone calls an acknowledged run unacknowledged | fixed |
| [NNC1](NNC1-ticks-moved-assembly.md) | Counting ticks changed assembly that is read, or found by arithmetic | fixed |
| [NNC2](NNC2-sound-trees-failed-under-a-cap.md) | Sound trees of forks failed under `max_ticks` | fixed |
| [NNC3](NNC3-mbed-tls-was-refused.md) | A program with mbed TLS's AES was refused | fixed |
| [NNC4](NNC4-compiled-labels-were-refused.md) | Compiled code that took the address of its own label was refused | fixed |
| [NNC5](NNC5-vector-of-offsets-lost-stores.md) | A vector with Boost's `offset_ptr` that grew still lost a sibling's stores | fixed |
| [NND1](NND1-one-lost-file-takes-others.md) | One lost file let the sound files of its part decay | fixed |
| [NND2](NND2-many-lost-parts-stop-repair.md) | A run that had lost a dozen parts was not repaired at all | fixed |
| [NND3](NND3-many-live-files-refused.md) | A job with a few hundred live files was refused | fixed |
| [NND4](NND4-whole-bin-at-once.md) | A node held the whole bin at once, and all its damaged runs | fixed |
| [NND5](NND5-planted-folder.md) | Root kept its runs in a folder that another account had planted | fixed |
| [NND6](NND6-drain-of-a-damaged-copy.md) | A node that had a damaged copy of a lost file could never be drained | fixed |
| [NNF1](NNF1-index-twice-under-only.md) | A task under `only(...)` got its parent's `xalloc` index | fixed |
| [NNF2](NNF2-moved-handle-released-twice.md) | A handle that a child moved out of its closure was released twice | fixed |
| [NNF3](NNF3-drained-reader.md) | A reader that a child had drained skipped data in silence | fixed |
| [NNF4](NNF4-free-wrote-neighbours.md) | A store beside the bytes that a sibling copied and freed conflicted | fixed |
| [NNF5](NNF5-guessed-releases-failed-valid-programs.md) | A function that looked like `release()` failed valid programs | fixed |
| [NNG1](NNG1-a-tombstone-purges-an-import.md) | A tombstone that is put back purges a run that was imported since | fixed |
| [NNG2](NNG2-three-voters-that-nobody-remembers.md) | `recover` takes jobs beside two of three voters, if nobody remembers that there were three | fixed |
| [NNG3](NNG3-slurm-forgets-the-retention.md) | `tine-slurm` forgets how long to keep runs | fixed |
| [NNG4](NNG4-holders-far-down-the-ranking.md) | Without etcd, a holder is not found in a cluster that has grown | fixed |
| [NNH1](NNH1-stopped-reader-aborts-runs.md) | A command that was stopped in the middle of a read aborted the runs in TINE_HOME | fixed |
| [NNI1](NNI1-a-node-that-starts-on-a-failing-disk-exits.md) | A node that is started while its disk gives errors exits | fixed |
| [NNI2](NNI2-a-full-disk-aborts-jobs-under-way.md) | One of three disks that is full for a moment aborts jobs under way | partly fixed |
| [NNI3](NNI3-a-leads-damaged-spill-stalls-its-job.md) | A lead's damaged spill file stalls its job for 12 s | fixed |
| [NNI4](NNI4-an-export-crawls-amid-a-partition.md) | An export of many inputs neither ends nor gives up while the nodes are cut off from each other | fixed |
| [NNI5](NNI5-a-lone-holder-serves-a-removed-run.md) | Without etcd, a holder that missed an `rm` serves the run | fixed |
| [NNJ1](NNJ1-a-late-founder-on-an-etcd-that-was-left.md) | A blank node completed the founding of an etcd that the others had left | fixed |
| [NNK1](NNK1-owner-reached-through-a-base.md) | A handle that its destructor reached through a base class was released twice | fixed |
| [NNK2](NNK2-debug-stopped-at-xalloc.md) | `debug` could not take an unjoined child past `xalloc` | fixed |
| [NNK3](NNK3-closed-capture-closed-again.md) | A captured handle that a child closed is closed again | fixed |
| [NNL1](NNL1-recover-starts-empty-beside-a-sound-log.md) | `recover` started etcd empty beside a sound log | fixed |
| [NNM1](NNM1-a-second-recover-forgets-three-voters.md) | A second `recover` forgets that the first etcd may have had three voters | fixed |
| [NNM2](NNM2-a-seat-gets-a-paused-members-ports.md) | On one host, a new seat gets the ports of a member that is only paused | fixed |
| [NNN1](NNN1-emptied-vector-conflicted.md) | A vector that was emptied and shrunk conflicted with a store to its old block | fixed |
| [NNO1](NNO1-new-members-vouch-for-the-old-voters.md) | Members that were seated after `recover` vouched for the voters before it | fixed |
| [NNO2](NNO2-two-recovers-start-etcd-empty.md) | Two `recover` commands at once started etcd empty beside a sound log | fixed |
| [NNO3](NNO3-all-members-give-up-their-logs-at-once.md) | All members gave up their logs at once | fixed |
| [NNP1](NNP1-each-blob-waits-for-a-silent-holder.md) | Without etcd, each blob waits anew for a holder that is silent | fixed |
| [NNP2](NNP2-a-client-dials-too-few-hosts.md) | A client does not find the last holder among hosts that are off | fixed |
| [NNQ1](NNQ1-a-deep-sound-tree-fails-under-a-cap.md) | A deep tree of forks that would end can fail under `max_ticks` | open, after a real attempt |
| [NNR1](NNR1-peek-shows-a-references-address.md) | `peek` showed a reference's address as its value, and `blame` found no writer | fixed |
| [NNR2](NNR2-reader-with-two-buffers.md) | A reader with two buffers repeated data in silence | fixed |
| [NNR3](NNR3-stream-from-fopencookie-is-torn.md) | A stream from `fopencookie` skipped data after a child had read it | fixed |
| [NNR4](NNR4-lists-of-copies-ended-jobs.md) | Children's lists of what they had copied ended their job | fixed |
| [NNR5](NNR5-a-count-was-taken-for-a-handle.md) | The size of a container with its room inside was taken for a handle | fixed |
| [NNR6](NNR6-blame-ignores-a-vectors-elements.md) | `blame` said that no step wrote a vector that children had filled | fixed |
| [NNR7](NNR7-peek-shows-a-string-empty.md) | With `-gdwarf-2`, `peek` showed a string or a struct as `{}` | fixed |
| [NNR8](NNR8-peek-misses-what-a-will-brings.md) | `peek` showed a dead stream's bytes in place of what a child had put there | fixed |
| [NNR9](NNR9-childs-stream-freed-twice.md) | A file stream that one child had made was freed twice when a later child closed it | fixed |
| [NNT1](NNT1-a-purged-run-is-computed-again.md) | A purged run came back, and was computed again | fixed |
| [NNT2](NNT2-census-waits-across-a-split.md) | After `recover`, the census waited for ever across a split | fixed |
| [NNT3](NNT3-a-copy-replaces-a-damaged-tombstone.md) | A copy replaced a tombstone that had one wrong bit | fixed |
| [NNU1](NNU1-test-depended-on-the-path-of-the-build.md) | A test of forged symbols passed or failed by the path of the build | fixed |
| [NNU2](NNU2-moved-run-was-called-lost.md) | A run that had only moved was called lost | fixed |
| [NNU3](NNU3-lead-got-no-task-to-hold-back.md) | A test waited for a task that its lead never got | fixed |
| [NNV1](NNV1-a-recovered-member-is-deposed-by-old-stamps.md) | After `recover` from an old disk, the returning members end the new etcd | fixed |
| [NNV2](NNV2-a-node-hangs-up-on-a-new-client.md) | A node may hang up on a new client, which then gives up | fixed |
| [NNW1](NNW1-election-in-a-full-etcd.md) | An election in a full etcd passed for a restore | fixed |
| [NNW2](NNW2-one-unreadable-tombstone-stops-the-cluster.md) | One tombstone that could not be read stopped the cluster | fixed |
| [NNX1](NNX1-waiting-jobs-hold-their-lead.md) | Jobs that wait for a replica of their log stop other jobs, and keep a disk full | fixed |
| [NNX2](NNX2-a-queued-run-cannot-be-cancelled.md) | A run that waits for its turn on a new lead cannot be cancelled | fixed |
| [NNX3](NNX3-a-long-job-delays-a-purge.md) | A purge frees nothing on a node that leads an older job | fixed |
| [NNX4](NNX4-a-waiting-job-crowds-out-small-ones.md) | A job that waits for room keeps filling what room there is | fixed |
| [NNY1](NNY1-a-run-was-stopped-before-the-shed.md) | A run could be stopped before the node had shed what K51 gives up | fixed |
| [NNY2](NNY2-giving-way-used-up-a-tasks-attempts.md) | Giving way to other jobs used up a task's attempts | fixed |
| [NNZ1](NNZ1-ticks-changed-files-of-assembly.md) | Ticks changed a file of assembly that was read or measured | fixed |
| [NNZ2](NNZ2-ticks-changed-assembly-that-is-measured.md) | Ticks changed an `asm` that was read or measured | fixed |
| [NNZ3](NNZ3-a-logged-member-was-merged.md) | A member that a copy constructor logged was merged from a closure | fixed |
| [NNZ4](NNZ4-a-seeded-shuffle-was-refused.md) | A link that shuffled all sections by a fixed seed was refused | fixed |
| [NOA1](NOA1-repair-falls-behind.md) | Repair fell behind as runs accumulated, and an acknowledged run was lost | fixed |
| [NOA2](NOA2-last-copy-of-an-unfinished-repair.md) | The last copy was let go, if only an unfinished repair had made it | a limit |
| [NOB1](NOB1-slow-renewals.md) | No node was ready while a site's etcd took over 1.25 s to answer | fixed |
| [NOB2](NOB2-census-waits-where-every-member-is-cut.md) | The census waited for ever where every member was cut off from another | fixed |
| [NOC1](NOC1-a-free-merged-a-closure.md) | A child that frees a block has all of its closure merged | fixed |
| [NOC2](NOC2-statistics-passed-for-a-count.md) | Statistics by kind passed for a count of references | fixed |
| [NOE1](NOE1-waiting-tasks-crowd-out-a-run.md) | Tasks that waited for data had a job aborted that fits | fixed |
| [NOE2](NOE2-leads-wait-for-each-others-disks.md) | Leads waited for good for room that each other's answers took | fixed |
| [NOE3](NOE3-a-former-leads-garbage-holds-up-a-repair.md) | What a former lead left on a full disk holds up a repair | fixed |
| [NOF1](NOF1-a-reported-number-failed-its-parent.md) | A number that a destructor only reported failed its parent | fixed |
| [NOF2](NOF2-fork-from-another-depth.md) | In gdb, a task that forked from another depth lost its children's writes | fixed |
| [NOF3](NOF3-a-comment-stopped-ticks.md) | A comment in inline assembly kept its loop from counting ticks | fixed |
| [NOF4](NOF4-a-long-destructor-compiled-slowly.md) | A destructor that tested many members took long to compile | fixed |
| [NOF5](NOF5-breakpoint-counted-twice.md) | A breakpoint counted one pass twice | fixed |
| [NOF7](NOF7-waiting-task-lost-its-readings.md) | A task that waited for stdin lost its readings | fixed |
| [NOG1](NOG1-an-abort-loses-what-the-last-lead-showed.md) | A run that is aborted just after it lost its lead loses the text and steps that it had shown | fixed |
| [NOG2](NOG2-logs-shows-nothing-between-leads.md) | `logs` and `steps` printed nothing, and succeeded, while a run was between leads | fixed |
| [NOG3](NOG3-an-abandoned-upload-keeps-purged-runs.md) | After an interrupted `submit`, a purge freed nothing of any later run | fixed |
| [NOH1](NOH1-peek-passed-over-an-index-template.md) | `peek` passed over an `operator[]` that is a template | fixed |
| [NOH2](NOH2-second-watchpoint-was-missed.md) | Gdb missed the second place that one join changed | fixed |
| [NOH3](NOH3-no-fst-from-gdb.md) | A waveform that gdb switched on could not be FST | fixed |
| [NOH4](NOH4-three-small-false-answers.md) | Three small false answers of the commands | fixed |
| [NOH5](NOH5-joins-landed-in-other-objects.md) | After gdb had allocated, joins landed in other objects | fixed |
| [NOH6](NOH6-verilators-errors-in-one-group.md) | Every failed Verilog assertion was in one group | fixed |
| [NOH7](NOH7-hung-task-lost-its-readings.md) | A task that hung could not be debugged, if it had read the clock | a limit |
| [NOH8](NOH8-debug-of-an-aborted-run.md) | On an aborted run, `debug --out` saved no files, and `debug` of a task that was never forked does not end | partly fixed |
| [NOH9](NOH9-signal-during-submission.md) | A signal while `tine run` was submitting left the run going | fixed |
| [NOH10](NOH10-two-link-errors.md) | `tine-c++` could not link from a very long response file, nor a program that uses `etext` or `edata` | fixed |
| [NOH11](NOH11-blame-of-a-vector-whose-block-changed.md) | `blame` named false writers of a vector whose block had changed | fixed |
| [NOI1](NOI1-two-releases-in-one-home.md) | One release collected TINE_HOME under the other's job | fixed |
| [NOI2](NOI2-a-stranger-at-an-old-address.md) | A host that now served another cluster failed a user's commands at random | fixed |
| [NOI3](NOI3-replace-shrinks-the-cluster.md) | `replace` with a node's own host removed it, and added none | fixed |
| [NOI4](NOI4-import-of-a-removed-run.md) | A user could not import a removed run, once runs might have been lost | fixed |
| [NOI5](NOI5-full-disks-end-etcd.md) | Disks that jobs had filled ended etcd, so that nothing could be purged | fixed |
| [NOI6](NOI6-failed-import-undoes-a-removal.md) | An import that failed undid a later `rm` or purge | fixed |
| [NOI7](NOI7-old-disks-give-up-last-copies.md) | Disks that were all put back deleted the last copies of runs that had moved since | fixed |
| [NOJ1](NOJ1-sigchld-ignored-by-the-caller.md) | If its caller ignored SIGCHLD, backtraces had no lines and `debug` exited with 1 | fixed |
| [NOJ2](NOJ2-safe-stack.md) | `-fsanitize=safe-stack` made children conflict | fixed |
| [NOJ3](NOJ3-retain-days-sets-both.md) | `cluster retain --days` alone sets `--not-ok-days` too | fixed |
| [NOK1](NOK1-damaged-retention-cannot-be-set.md) | A damaged retention could not be set again | fixed |
| [NOK2](NOK2-weight-undone-in-an-upgrade.md) | A weight that was set during an upgrade was undone | fixed |
| [NOK3](NOK3-removal-undone-by-a-holder-that-missed-it.md) | A removal that two holders had saved was undone when etcd went back | fixed |
| [NOK4](NOK4-recover-on-full-disks.md) | `recover` failed on disks that jobs had filled | fixed |
| [NOK5](NOK5-bin-days-undoes-a-retention.md) | `retain --bin-days` undid a longer retention that etcd had forgotten | fixed |
| [NOL1](NOL1-shared-file-counted-unread.md) | A drain counted a rotten copy, since another run there shared the file | fixed |
| [NOL2](NOL2-a-backup-never-overtook-a-task-that-reads-the-clock.md) | A backup never won against a crawling task that reads the clock | fixed |
| [NOL3](NOL3-uploads-were-given-up-for-answers-that-fit.md) | A slow upload was given up again and again for answers that fit | fixed |
| [NOM1](NOM1-a-count-by-a-flag-failed-its-parent.md) | A count that was lowered by a flag or a negated amount failed its parent | fixed |
| [NOM2](NOM2-late-watchpoint-missed-changes.md) | A watchpoint that was reported late missed changes | fixed |
| [NOM3](NOM3-a-swapped-slot-is-closed-twice.md) | A lease that its assignment destroyed or swapped was closed twice | fixed |
| [NOM4](NOM4-torn-cookie-stream-came-back-unnoticed.md) | A torn stream from `fopencookie` skipped data, if a child had made it or kept only its cookie | fixed |
| [NOM5](NOM5-index-template-that-left-no-code.md) | `peek` passed over an `operator[]` that was optimised away | fixed |
| [NOM6](NOM6-results-went-to-another-fork.md) | In gdb, recorded results went to another fork | fixed |
| [NOM7](NOM7-two-more-link-errors.md) | Two more links failed that plain clang makes | fixed |
| [NOM8](NOM8-freed-task-hung-at-its-fork.md) | `debug` hung when a task that gdb had freed came to a fork | fixed |
| [NOM9](NOM9-no-date-for-children-that-run-anew.md) | A child that ran anew could not ask the date | fixed |
| [NOM10](NOM10-a-kept-member-of-a-cookie.md) | `only(...)` of one member of a stream's cookie skipped data, or fails a valid program | fixed |
| [NOM11](NOM11-a-count-through-a-local-fails-its-parent.md) | A count whose step goes through a local fails its parent | fixed |
| [NON1](NON1-a-lead-waited-for-its-own-disk.md) | A lead that had let go of its answer waited for its own disk, though three others had room | fixed |
| [NON2](NON2-a-job-waits-for-its-own-spill.md) | A job waits for good for room that its own spill takes | fixed |
| [NOP1](NOP1-breakpoint-counted-twice-again.md) | A breakpoint counted twice after a watchpoint that gdb passed over | fixed |
| [NOP2](NOP2-children-of-a-hung-task-saw-changes.md) | The children of a hung task saw what gdb had changed | fixed |
| [NOP3](NOP3-freed-task-of-a-failed-run-hung.md) | A freed task still hung at its fork, if its run had not been aborted | fixed |
| [NOP4](NOP4-local-type-lost-its-members.md) | Gdb showed no members of a local type that had been used as an index | fixed |
| [NOP5](NOP5-index-template-in-another-file.md) | `peek` still passed over an `operator[]` that was optimised away in another file | fixed |
| [NOQ1](NOQ1-signal-during-delivery.md) | SIGTERM just after a run has ended kills `tine run` before it reports | fixed |
| [NOQ2](NOQ2-roots-reserve-is-no-room.md) | A node that runs as root is called full though it can write in ext4's reserve | fixed |
| [NPC1](NPC1-calls-that-pretend.md) | System calls that report success and do nothing | fixed |
| [NPD1](NPD1-forked-tests-draw-alike.md) | Tests forked from one boot drew the same random numbers | open |
| [NPG1](NPG1-a-burst-of-one-program-was-aborted.md) | Jobs of one large program that started together were aborted for memory | fixed |
| [NPH1](NPH1-refusal-taken-for-an-answer.md) | A refusal from etcd 3.6 was taken for an answer | fixed |
| [NPH2](NPH2-leader-of-etcd-commits-nothing.md) | A leader of etcd that dropped large packets stopped the whole cluster | fixed |
| [NPI1](NPI1-spare-copy-behind-a-cut.md) | A node that is cut off from a run's holders keeps its spare copy | fixed |
| [NPJ1](NPJ1-fixed-mapping-over-freed-pages.md) | `MAP_FIXED` on unmapped pages shared them with `malloc` | fixed |
| [NPJ2](NPJ2-placed-write-taken-for-an-append.md) | A write at a chosen place was taken for an append | fixed |
| [NPJ3](NPJ3-false-end-after-appends.md) | A parent found a false end of the file after its children appended | fixed |
| [NPJ4](NPJ4-copy-onto-an-input.md) | `copy_file` replaced an input that it was told to skip | fixed |
| [NPJ5](NPJ5-stale-mapping-of-an-input.md) | A mapping or a descriptor of an input did not show a write to it | fixed |
| [NPJ6](NPJ6-false-difference-in-an-aborted-run.md) | `replay --task` found a difference in an aborted run that had none | fixed |
| [NQA1](NQA1-no-text-of-a-test-until-the-run-ends.md) | A listed test's text cannot be read until its run ends | fixed |
| [NQA2](NQA2-timeout-waits-for-a-counted-loop.md) | A timeout waits for a loop that paid for all its turns at its start | fixed |
| [NQI1](NQI1-reply-needs-a-connection-that-cannot-be-dialled.md) | A run waited 40 s for a reply from a node that could not dial | fixed |
| [NQI2](NQI2-one-holder-cannot-report-a-list.md) | One surviving holder could not deliver a list's results | fixed |
| [NQJ1](NQJ1-a-cancel-hides-a-conflict.md) | A cancel just after a conflict shows the conflicting child as passed | fixed |
| [NQK1](NQK1-two-draws-in-one-statement.md) | Two random draws in one statement come in another order than with g++ | open |
| [NQL1](NQL1-room-was-kept-for-a-program-to-double.md) | A job in a burst of large programs was aborted, because room was kept for its program to double | fixed |
| [NRB1](NRB1-a-round-is-kept-on-one-node.md) | On a busy cluster, a job's second round runs on one node | fixed |
| [NRB2](NRB2-invitations-have-no-outlook.md) | Invitations do not say how long the next test is | fixed |
| [NRB3](NRB3-a-remake-waits-for-a-stale-attempt.md) | A remake waits for ever behind an older attempt at its task | fixed |
| [NRG1](NRG1-gdb-showed-stale-registers-at-a-timeout.md) | At a timeout, gdb and the backtrace showed where the task had last faulted | fixed |
| [NRI1](NRI1-remade-twice-stays-for-good.md) | A long recovery was aborted, because what it remade twice filled the disk | fixed |
| [NRI2](NRI2-submission-gives-up-among-dead-nodes.md) | A submission gave up in 0.2 s if many nodes had just died | fixed |
| [NRI3](NRI3-timeout-checked-at-every-tick.md) | After one long call, a test with a `timeout` ran five to eight times slower | fixed |
| [NRI4](NRI4-doubt-of-a-sites-etcd-waits-for-a-lost-node.md) | The simulated administrator never removed a node that was lost during another's removal | fixed |
| [NRJ1](NRJ1-debug-at-a-step-of-a-list.md) | `debug --step` fails on a run of a list | fixed |
| [NRK1](NRK1-idle-nodes-leave-before-others-have-saved.md) | Idle nodes leave before the others have saved their tasks | open |
| [NSH1](NSH1-a-node-that-was-down-lacks-history.md) | A node that was down when a job ended lacks its history | fixed |
| [NSI1](NSI1-a-cut-off-node-keeps-a-spare-copy.md) | A node that is cut off for good keeps a spare copy, and blames its disk | fixed |
| [NSJ1](NSJ1-one-holder-lacks-a-runs-other-packs.md) | "acknowledged on" named nodes that lacked some of the run | fixed |
| [NSL1](NSL1-a-function-is-taken-for-verilators.md) | A user's function is taken for Verilator's, and loses its test for null | fixed |
| [K0](K0-other-admitted-holes.md) | The other holes that had been admitted | fixed |
| [K8](K8-replaced-leads-proposal.md) | A replaced lead's proposal may be adopted | dismissed |
| [K11](K11-results-given-up.md) | Results were given up, and a client was told of one that was lost | fixed |
| [K15](K15-wrong-byte-in-memory.md) | A byte that goes wrong in memory is believed | a limit |
| [K16](K16-two-eras-with-one-number.md) | Two eras could have one number | fixed |
| [K17](K17-purge-without-a-tombstone.md) | A full disk let a purged run go without its tombstone | fixed |
| [K18](K18-vault-in-another-node.md) | A vault that was put into another node was trimmed, or not served | fixed |
| [K19](K19-losses-while-repair-lags.md) | Runs were lost while repair lagged | dismissed |
| [K20](K20-recorded-run-is-not-repaired.md) | A recorded run's parts are not repaired while all holders of one part are down | dismissed |
| [K22](K22-late-write-of-a-submission.md) | A paused node can write a submission whose holders have let go | fixed |
| [K23](K23-first-configuration-has-no-checksum.md) | A cluster.toml that no command has changed has no checksum | fixed |
| [K24](K24-what-the-scan-cannot-see.md) | An undefined flag can reach a reader by a computed address | fixed |
| [K26](K26-walked-pointer.md) | Two children that walk a captured pointer failed their parent | fixed |
| [K27](K27-library-state-is-known-by-lists.md) | The libraries' state is known by lists | fixed |
| [K28](K28-slurm-builds-a-cluster-round-old-disks.md) | A Slurm allocation built a new cluster round old disks | fixed |
| [K29](K29-proofs-that-rest-on-time.md) | Two proofs rested on time | fixed |
| [K32](K32-credentials-do-not-expire.md) | Credentials never expire | dismissed |
| [K33](K33-libdw-in-the-node.md) | Libdw parsed a user's file inside the node | fixed |
| [K34](K34-requests-outside-the-budget.md) | Large requests could take a node over its budget | fixed |
| [K35](K35-taken-over-monitor.md) | A program that takes over its monitor uses memory that is not counted | a limit |
| [K36](K36-import-under-any-id.md) | Any user could import a forged run under an id of their choice | fixed |
| [K44](K44-jobs-that-never-finished.md) | Jobs that never finished in the simulator | fixed |
| [K45](K45-seat-dropped-beside-a-late-member.md) | Etcd lost its quorum as a seat was dropped | partly fixed |
| [K46](K46-repair-rewrites-for-ever.md) | Repair rewrote a run's entry for ever | fixed |
| [K47](K47-half-working-nodes-not-judged.md) | Some half-working nodes are never judged | partly fixed |
| [K51](K51-hog-that-is-never-joined.md) | A child that is never joined can still have its job aborted | partly fixed |
| [K52](K52-bookkeeping-cannot-spill.md) | A run's bookkeeping cannot spill | open |
| [K54](K54-late-node-aborts-jobs.md) | A late node aborted the jobs of an emptied etcd | fixed |
| [K55](K55-log-on-restarted-replicas.md) | A job is aborted though two copies of its input log are whole | fixed |
| [K57](K57-full-disk-is-not-freed.md) | A full disk may not be freed | fixed |
| [K59](K59-stalls-that-were-never-traced.md) | Stalls that were never traced | dismissed |
| [K60](K60-window-of-a-task-that-takes-no-fault.md) | A task that took no fault kept its window | fixed |
| [K63](K63-undone-by-etcd.md) | A purge or a change of weight can be undone | fixed |
| [K64](K64-wrong-key-in-a-lone-member.md) | One wrong key in a lone member aborts the runs under way | fixed |
| [K65](K65-unreadable-runs-count-as-copied.md) | `cluster status` left out runs whose entries could not be read | fixed |
| [K67](K67-ctrl-c-in-a-join-and-stepped-watchpoints.md) | Gdb cannot be interrupted in a join, and a stepped watchpoint misses a store of the same value | partly fixed |
| [K68](K68-xalloc-conflicts.md) | Children that each call `xalloc` conflict | partly fixed |
| [A1](A1-a-recorded-result-changed.md) | A simulated run's recorded result changed | dismissed |
| [A2](A2-slurm-keeps-all-copies-on-one-server.md) | Under `tine-slurm`, all three copies are by default on one file server | dismissed |
| [A3](A3-rot-while-a-node-is-down.md) | A copy that was spoilt while its node was down counts as whole | a limit |
| [A4](A4-expired-files-need-a-rerun.md) | Files that have expired cannot always be made again | a limit |
| [A5](A5-long-files-are-saved-unread.md) | A long file was saved in TINE_HOME without being read | fixed |
| [A6](A6-shown-test-is-dropped.md) | An abort drops a test whose verdict had been shown | fixed |
| [A7](A7-damaged-backup-stays-damaged.md) | A damaged backup stays damaged, and each night's export succeeds | fixed |
| [A8](A8-forced-removal-of-the-last-holder.md) | A forced removal of a run's last holder is final | fixed |
| [A10](A10-copies-with-one-point-of-failure.md) | Copies can share a point of failure, and tombstones stay on nodes that leave | fixed |
| [A11](A11-old-readings.md) | A submission or an acknowledgement rests on an earlier reading | a limit |
| [A14](A14-a-move-without-a-free-loses-a-store.md) | A move without a free loses a sibling's store | open |
| [A15](A15-ftell-in-a-child-that-appends.md) | `ftell` in a child that appends is wrong, and the run is `ok` | fixed |
| [A16](A16-seed-drawn-before-the-branch.md) | Seeds shared what the boot had drawn, if they also drew later | fixed |
| [A17](A17-error-in-mid-line.md) | An error in the middle of a line, or in a very long one, passed | fixed |
| [A18](A18-a-reader-that-only-keeps-in-part.md) | A reader that `only` keeps in part skips or repeats data | open |
| [A19](A19-a-join-drops-names-and-pipes.md) | A join dropped what the child did to names, attributes and pipes | fixed |
| [A20](A20-a-buffered-writer-under-only.md) | A buffered writer repeats its parent's bytes under `only` | open |
| [A22](A22-a-flag-past-a-computed-jump.md) | An answer can differ between Intel and AMD | a limit |
| [A23](A23-children-do-not-see-gdbs-changes.md) | A task's children do not see what gdb has changed | fixed |
| [A24](A24-diff-passed-over-signals.md) | `diff --task` and `replay --task` passed over differences | fixed |
| [A25](A25-blame-missed-writers.md) | `blame` missed writers | fixed |
| [A26](A26-going-back-confused-two-turns.md) | Going back took one turn of a loop for another | fixed |
| [A27](A27-a-live-file-goes-back.md) | A live file was read with bytes that it no longer had | fixed |
| [A28](A28-small-differences-from-linux.md) | Small differences from Linux, in a direct start, `exit`, `tellp` and the clock | fixed |
| [A30](A30-accepted-jobs-pass-a-quota.md) | Jobs that were accepted pass their user's quota | open |
| [A31](A31-a-lone-node-misses-a-revocation.md) | A lone node that missed a revocation or an `assign` serves the old reader | open |
| [A32](A32-a-forged-index-of-results.md) | An import's index could disagree with its record | fixed |
| [A33](A33-whoever-can-write-a-sites-etcd.md) | Whoever can write to a site's etcd can delete runs | a limit |
| [A34](A34-a-tool-sees-some-of-the-nodes-files.md) | A tool can read the system's programs and libraries, and `stat` any path | fixed |
| [A35](A35-a-user-can-slow-others.md) | A hostile user or host can slow others down | dismissed |
| [A36](A36-what-a-purge-leaves.md) | A purge left copies of a run on the nodes' disks | fixed |
| [A38](A38-jobs-crowd-each-other-out.md) | Jobs that fit alone are aborted when they share small nodes | fixed |
| [A39](A39-programs-crawl-on-eight-nodes.md) | Programs whose tasks read each other's data crawl on eight nodes | open |
| [A42](A42-lost-node-costs-every-round.md) | A lost node costs its share of every round so far | dismissed |
| [A43](A43-a-tool-that-replies-otherwise-aborts-the-job.md) | A tool that replies otherwise after a loss aborts the job | dismissed |
| [A45](A45-verify-waits-for-its-half.md) | One dead node of three can stop a run with `--verify` | open |
| [A46](A46-large-programs-are-overtaken.md) | A large program can be overtaken for ever | open |
| [A52](A52-old-runs-have-no-signals.md) | Not every command can look into every old run | open |
| [A53](A53-no-checkpoint-after-a-fork.md) | A long task that has forked loses all its work since | open |
| [A54](A54-interrupted-run-goes-on.md) | An interrupted `tine run` left its run going, without a word, if the cluster was away | fixed |
| [A56](A56-space-that-is-never-freed.md) | Some space is never freed | open |
| [A57](A57-smaller-breaches.md) | `usage` is low after a kill, and `stepi` may not move | fixed |

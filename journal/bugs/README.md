# Bugs

One page for each: how it showed, its cause, the fix, its test and what the fix cost. Independent testers found those of the first five
kinds at 04c87ab. **L** is a lost, denied or twice answered run; **W** a wrong answer; **S** one user harming another; **H** a hang, crash or
needless abort; **B** any other broken promise. **N** was found while mending those, and **K** had been admitted in this journal before.

| Id | What happened | Status |
|---|---|---|
| [L1](L1-two-old-disks-of-three.md) | Two old disks of three gave a second answer | fixed |
| [L2](L2-stale-node-vouched.md) | A node with an old configuration vouched for an old etcd | fixed |
| [L3](L3-log-overwritten-in-place.md) | A member's log went back in place under a paused node | fixed |
| [L5](L5-restored-behind-a-proxy.md) | A site's etcd was restored behind a proxy, unnoticed | fixed |
| [L6](L6-result-given-up-after-two-losses.md) | The manual's steps after two losses threw a result away | fixed |
| [L7](L7-recover-undone.md) | One old disk, or pauses, undid `recover` | fixed |
| [L8](L8-moving-to-another-etcd.md) | Moving to another etcd node by node denied runs | fixed |
| [L13](L13-writes-after-failed-sync.md) | Writing went on after a failed sync | fixed |
| [L14](L14-passing-read-error.md) | A passing read error deleted sound data | fixed |
| [L15](L15-interrupted-salvage.md) | An interrupted salvage emptied TINE_HOME | fixed |
| [L16](L16-wrong-byte-in-the-log.md) | One wrong byte in a vault's log dropped all later runs | fixed |
| [L17](L17-small-file-on-a-rotten-copy.md) | A run was acknowledged on a small file that was already rotten | fixed |
| [L19](L19-export-not-synced.md) | `export` was not synced, and one that failed destroyed the last | fixed |
| [L20](L20-import-stores-nothing.md) | `import` succeeded, and the run could not be read or expired at once | fixed |
| [L21](L21-one-slow-clock.md) | One slow clock expired new runs, or skipped the bin | fixed |
| [L22](L22-repair-gives-up-a-sound-copy.md) | Repair gave up a sound copy, and `replicas` named a node with none | fixed |
| [L23](L23-acknowledged-without-copies.md) | A run was called acknowledged though its copies were gone | fixed |
| [L24](L24-cut-input-logs.md) | A result contradicted text that had been shown | fixed |
| [W1](W1-reaped-sandbox-loses-writes.md) | A sandbox that was killed for memory lost its task's writes | fixed |
| [W2](W2-scan-overwrites-constants.md) | The scan overwrote constants among the code | fixed |
| [W3](W3-rdtsc-after-data.md) | `rdtsc` after a few bytes of data ran natively | fixed |
| [W5](W5-descriptor-numbers-collide.md) | Two tasks' descriptor numbers collided | fixed |
| [W8](W8-peek-shows-a-namesake.md) | `peek` and `blame` answered about a namesake | fixed |
| [W9](W9-replay-and-diff-miss-differences.md) | `replay` and `diff` succeeded though runs differed | fixed |
| [W10](W10-relative-paths-are-lost.md) | A bench's log and waveform at relative paths were lost | fixed |
| [W11](W11-seek-on-a-childs-stream.md) | A seek on a child's stream gave its parent the wrong data | fixed |
| [W12](W12-mapped-file-reads-as-zeros.md) | A mapped file read as zeros after `madvise` or `mremap` | fixed |
| [W15](W15-readsome-reads-nothing.md) | `readsome` found nothing in a file | fixed |
| [W16](W16-grandchilds-errors-are-lost.md) | A grandchild's stderr went to the wrong file | fixed |
| [W17](W17-reader-torn-by-a-join.md) | A library's reader skipped and repeated lines after a child had used it | partly fixed |
| [W20](W20-small-silent-differences.md) | Six rare uses of the C library differed from a plain build | fixed |
| [W21](W21-stale-result.md) | A failed `run` left an earlier `--result` | fixed |
| [S3](S3-line-table-swells-the-node.md) | A small program file made libdw, inside the node, ask for 64 GiB | fixed |
| [S6](S6-local-accounts.md) | Any local account read a vault, and could keep a node from starting | fixed |
| [S11](S11-scan-spins-after-removal.md) | Removed jobs kept every node spinning in the scan | fixed |
| [H11](H11-peek-runs-out.md) | `peek` and `blame` failed on bulky reducers, or ran out of descriptors | fixed |
| [H12](H12-large-packets.md) | A node that dropped large packets kept its runs, and stalled jobs | fixed |
| [H18](H18-roster-froze-after-a-restore.md) | The list of live nodes froze after a site's etcd was restored | fixed |
| [H23](H23-fst-waveforms-crash.md) | Verilator's `--trace-fst` crashed | fixed |
| [B1](B1-long-output-name.md) | One long name withheld the other outputs | fixed |
| [B2](B2-logs-calls-a-run-lost.md) | `logs` said that a sound run was lost | fixed |
| [B3](B3-aborted-replay-is-a-mismatch.md) | An aborted replay was called a mismatch | fixed |
| [B4](B4-bad-first-page.md) | Three wrong bytes shut every command out of TINE_HOME | fixed |
| [B10](B10-getpwuid-fails-the-task.md) | `getpwuid` failed the task | fixed |
| [B11](B11-readme-blame.md) | The README's `blame` example was refused | fixed |
| [B12](B12-leaking-cuts.md) | The harness's cuts leaked | fixed |
| [NL1](NL1-lost-reply.md) | A reply that was lost in a cut kept its caller waiting for a minute | fixed |
| [NR1](NR1-calls-that-pretended.md) | A dozen system calls pretended to succeed, or gave another answer than Linux | fixed |
| [NR2](NR2-time-zone-is-silently-utc.md) | `TZ=Europe/Berlin` gave UTC | fixed |
| [NS1](NS1-ldmxcsr-differs.md) | `ldmxcsr` had one answer on AMD and another on Intel | fixed |
| [NV1](NV1-unsynced-proposal-is-adopted.md) | A restarted node spoke for a manifest that it had never synced | fixed |
| [NV2](NV2-unopened-host-file.md) | A live run was called aborted if its host file could not be opened | fixed |
| [NV3](NV3-failed-import-keeps-its-space.md) | An import that fails before etcd has it is never abandoned by its holders | dismissed |
| [K17](K17-purge-without-a-tombstone.md) | A full disk let a purged run go without its tombstone | fixed |
| [K19](K19-losses-while-repair-lags.md) | Runs were lost while repair lagged | dismissed |
| [K20](K20-recorded-run-is-not-repaired.md) | A recorded run's parts are not repaired while all holders of one part are down | dismissed |
| [K22](K22-late-write-of-a-submission.md) | A paused node can write a submission whose holders have let go | dismissed |
| [K33](K33-libdw-in-the-node.md) | Libdw parsed a user's file inside the node | fixed |

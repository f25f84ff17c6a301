# K0: the other holes that had been admitted

**Status:** fixed

**Showed:** testers collected 68 holes from this journal and the documents at 04c87ab. The table says where each one went. A page that it names has the present status, which may be open.

**Cause:** most were also reproduced, and have another id.

**Fix:** see each page. The rows that name none were judged by reading alone.

**Test:** none of its own.

**Cost:** none.

| | What | Now |
|---|---|---|
| K1 | Two old disks of three give a second answer | The same as [L1](L1-two-old-disks-of-three.md) |
| K2 | One lost disk undoes `recover` | The same as [L7](L7-recover-undone.md) |
| K3 | A member's log is overwritten in place | The same as [L3](L3-log-overwritten-in-place.md) |
| K4 | A site's etcd is restored behind a proxy | The same as [L5](L5-restored-behind-a-proxy.md); what is left is [K29](K29-proofs-that-rest-on-time.md) |
| K5 | A wild load in the marks or the monitor | The same as [W18](W18-wild-loads.md) |
| K6 | An emptied first node founds a cluster | The same as [L10](L10-emptied-first-node-founds-a-cluster.md) |
| K7 | Stores without marks blend | The same as [W7](W7-stores-blend.md) |
| K8 | A replaced lead's proposal is adopted | Its own page: [K8](K8-replaced-leads-proposal.md) |
| K9 | Every input log is cut short | The same as [L24](L24-cut-input-logs.md) |
| K10 | `replicas` names a node with no copy | The same as [L22](L22-repair-gives-up-a-sound-copy.md) |
| K11 | Results were given up, or told when lost | Its own page: [K11](K11-results-given-up.md) |
| K12 | A lost run is listed as acknowledged | The same as [L23](L23-acknowledged-without-copies.md) |
| K13 | One wrong byte drops runs from TINE_HOME | The same as [L16](L16-wrong-byte-in-the-log.md) |
| K14 | One wrong byte in a stopped node's log or first page | Fixed by [L16](L16-wrong-byte-in-the-log.md) and [B4](B4-bad-first-page.md) |
| K15 | A wrong byte in memory | Its own page: [K15](K15-wrong-byte-in-memory.md) |
| K16 | Two eras with one number | Its own page: [K16](K16-two-eras-with-one-number.md) |
| K17 | A purge without a tombstone | Its own page: [K17](K17-purge-without-a-tombstone.md) |
| K18 | A vault in another node | Its own page: [K18](K18-vault-in-another-node.md) |
| K19 | Losses while repair lags | Its own page: [K19](K19-losses-while-repair-lags.md) |
| K20 | A recorded run is not repaired | Its own page: [K20](K20-recorded-run-is-not-repaired.md) |
| K21 | Small blobs are proved through the page cache | The same as [L17](L17-small-file-on-a-rotten-copy.md) |
| K22 | A submission is written late | Its own page: [K22](K22-late-write-of-a-submission.md) |
| K23 | The first configuration has no checksum | Its own page: [K23](K23-first-configuration-has-no-checksum.md) |
| K24 | What the scan cannot see | Its own page: [K24](K24-what-the-scan-cannot-see.md) |
| K25 | Stores to a vector that a sibling grew | The same as [W19](W19-writes-lost-in-silence.md) |
| K26 | A capture gets two owners | The same as [W19](W19-writes-lost-in-silence.md). That two children which walk a captured pointer fail their parent has its own page: [K26](K26-walked-pointer.md) |
| K27 | Hand-made lists of library state | `initstate` is [W19](W19-writes-lost-in-silence.md). The rest is a documented limit: net change, by rule 4 |
| K28 | Slurm builds a cluster round old disks | Its own page: [K28](K28-slurm-builds-a-cluster-round-old-disks.md) |
| K29 | Proofs that rest on time | Its own page: [K29](K29-proofs-that-rest-on-time.md) |
| K30 | A job crashes every lead | The same as [S4](S4-job-crashes-every-lead.md) |
| K31 | A removed node can use etcd | The same as [S8](S8-removed-node-still-uses-etcd.md) |
| K32 | Credentials never expire | Its own page: [K32](K32-credentials-do-not-expire.md) |
| K33 | libdw in the node | Its own page: [K33](K33-libdw-in-the-node.md) |
| K34 | Requests outside the budget | Its own page: [K34](K34-requests-outside-the-budget.md) |
| K35 | A monitor that is taken over | Its own page: [K35](K35-taken-over-monitor.md) |
| K36 | An import under any id | Its own page: [K36](K36-import-under-any-id.md) |
| K37 | An emptied member cannot rejoin | The same as [H13](H13-emptied-member-kept-out.md) |
| K38 | A lead that drops large packets | The same as [H12](H12-large-packets.md) |
| K39 | A cut spill file | The same as [H5](H5-damaged-spill-file.md) |
| K40 | A remake spends its attempts at once | The same as [H9](H9-job-that-fits-is-aborted.md) |
| K41 | A job that fits is aborted | The same as [H9](H9-job-that-fits-is-aborted.md) |
| K42 | A lost node is remade in one long chain | The aborts are [H9](H9-job-that-fits-is-aborted.md); over 2,000 rounds were not tried. That the chain is serial costs only time |
| K43 | Reading ahead asks for a retired blob | The same as [H21](H21-half-overwritten-section.md) |
| K44 | Jobs that never finished in the simulator | Its own page: [K44](K44-jobs-that-never-finished.md) |
| K45 | etcd loses its quorum as a seat moves | Its own page: [K45](K45-seat-dropped-beside-a-late-member.md) |
| K46 | Repair rewrites an entry for ever | Its own page: [K46](K46-repair-rewrites-for-ever.md) |
| K47 | Half-working nodes that are never judged | Its own page: [K47](K47-half-working-nodes-not-judged.md) |
| K48 | A task that hangs gets no backup | Fixed by [H6](H6-stopped-sandbox.md) and [H26](H26-crawling-worker.md); a slow owner is [NG7](NG7-crawling-owner.md) |
| K49 | Hangs that escape `max_ticks` | The same as [H10](H10-hangs-past-max-ticks.md) |
| K50 | Two members apply nothing | The same as [H15](H15-two-members-applied-nothing.md). Four damaged of five were not tried |
| K51 | A hog that is never joined | Its own page: [K51](K51-hog-that-is-never-joined.md) |
| K52 | A run's bookkeeping grows without bound | [K52](K52-bookkeeping-cannot-spill.md) |
| K53 | A late `recover` is obeyed | Fixed by [H17](H17-recover-undone-or-obeyed-late.md) |
| K54 | A late node aborts the jobs of an emptied etcd | Its own page: [K54](K54-late-node-aborts-jobs.md) |
| K55 | An input log on restarted replicas | Its own page: [K55](K55-log-on-restarted-replicas.md) |
| K56 | One dead node stops a restarted cluster | A documented limit, and the price of [the rules](../stale-state.md). The cluster names the node |
| K57 | A full disk is not freed | Its own page: [K57](K57-full-disk-is-not-freed.md) |
| K58 | 1,000 nodes on one host need root | A documented limit: [performance.md](../../docs/performance.md) |
| K59 | Stalls that were never traced | The aborted test is [H27](H27-flaky-tests.md). The stalls have their own page: [K59](K59-stalls-that-were-never-traced.md) |
| K60 | A node passes `--memory` | The peak is [H27](H27-flaky-tests.md), and the pipe [B6](B6-memory-outside-any-account.md). The window of a task that never faults has its own page: [K60](K60-window-of-a-task-that-takes-no-fault.md) |
| K61 | Children pass `heap_bytes` together | A documented limit: [Memory](../../docs/limits.md#memory). The join throws |
| K62 | An abort for a client that never left | The same as [B7](B7-client-that-never-left.md) |
| K63 | Removals and weights can be undone | Its own page: [K63](K63-undone-by-etcd.md) |
| K64 | A wrong key in a lone member | Its own page: [K64](K64-wrong-key-in-a-lone-member.md) |
| K65 | Unreadable runs count as copied | Its own page: [K65](K65-unreadable-runs-count-as-copied.md) |
| K66 | "Cannot tell", for good | A documented limit: [the cluster waits](../../docs/failures.md#when-the-cluster-waits). Rule 19 allows it |
| K67 | Watchpoints, Ctrl-C and shared excerpts | Its own page: [K67](K67-ctrl-c-in-a-join-and-stepped-watchpoints.md). Excerpts cost only time |
| K68 | `xalloc` conflicts | Its own page: [K68](K68-xalloc-conflicts.md) |

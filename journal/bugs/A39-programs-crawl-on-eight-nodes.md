# A39: programs whose tasks read each other's data crawl on eight nodes

**Status:** open

**Found by:** a reader of what the journal admits

**Showed:** `coherence_check` and `fault_grade` of `make bench-shapes` had never been seen to end on eight nodes. Both do. Each row is one run, on a host with four to nine times more work than cores.

| Program | Nodes × slots | `--memory` | Result |
|---|---|---|---|
| `fault_grade` | 8 × 1 | 1 GiB | `ok` in 500 s, with 277,675 tasks |
| `fault_grade` | 8 × 1 | 4 GiB | Stopped at 500 s, after 273,145 tasks |
| `fault_grade` | 1 × 4 | 4 GiB | Stopped at 300 s, after 266,605 tasks |
| `coherence_check` | 8 × 1 | 4 GiB | `ok` in 248 s |
| `coherence_check` | 1 × 8 | 1 GiB | Stopped after 11 minutes |

**Cause:** no stall was found: in the two cluster runs with 4 GiB, under 1% of tasks ran twice, and 53% and 62% of the core time went on waiting for data.
The last row suggests that `coherence_check` is slow with 1 GiB because its hash tables do not fit, whatever the number of nodes. That was not traced.

**Fix:** in part. Such a loop now [comes home, and stays there for longer](../shuffles.md). On 16 machines, in one run each, `coherence_check` took 37 s, where one machine takes 20 to 33, and `fault_grade` about 100, where its lead alone takes 45.
Shuffles take up to four times as long as on one machine. And `coherence_check` has still not been seen to end with 1 GiB.

**Test:** `tests/progress/test_rounds_that_share_data.py` is expected to fail. It counts bytes, and shows the cause of the waits: 20 rounds of little work on 16 MiB move about 200 MB between three nodes,
though one node could have run them with none. No test shows the job whose tables do not fit, since only its time would tell.

**Cost:** none.

**Breaks:** P75.

**Known issue:** A job whose tasks read each other's data in every round can be slower on a cluster; run it on one node with enough `--memory`.

**In full:** A job whose tasks read each other's data in every round can be slower on several nodes than on one. If its data is also read at random and does not fit in `--memory`, it may take very long.

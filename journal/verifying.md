# `--verify`: computing a run twice

**The problem** ([K15](bugs/K15-wrong-byte-in-memory.md)). One bit that flips in a running task gives a wrong answer, which is acknowledged. Only ECC or computing twice helps.

**Options.** Only the last was built.

| | Against |
|---|---|
| Run each task on two nodes | It misses the root, and the lead's merges |
| The client replays the run | Nothing holds for `submit`, and the run is acknowledged before it is checked |
| The lead submits a second run, and waits for it | Two entries must be cancelled, expired and put back together |
| Replay on the nodes that the first pass did not use | A lead that dies takes its list of them along; and a wide job uses them all |
| **One entry, two passes, and halves that are fixed beforehand** | Each pass has half of the nodes |

**How.** The first lead writes a boundary into the entry: the median of the live nodes' keys for this run. Any node, even one that joins later, is on one side of it. The ticket names the side, and the
scheduler invites, asks and hears no other node. The first pass ends by writing a digest of its answer into the entry, and proposes nothing. The second adopts the input log as any
successor does, so it is a replay. Its answer is compared just before it would be proposed, and is the one that is saved.

Leads need no new recovery. Whoever takes the run over reads from the entry which pass it is in, and hands it on if it is on the wrong side. No result of the first pass can be
reused, since no node of the second has one, so the scheduler needs no second name for the run.

The first pass's steps are not kept. The entry has up to 256 short hashes of them, which name the step that differed, or its stretch in a longer run. Equality rests on the full hashes.

**Cost.** Twice the processor time. Twice the latency for a job that half of the cluster can hold, and four times for one that would fill it. Each run is halved differently, so a night of many jobs still fills every node.

**What is left.** A fault that both passes share is not caught: a wrong byte in an input before it was hashed, or in a logged value before it was saved. If every node of one half is down, the run waits; so one death is always outlasted from four nodes on, and two from six.

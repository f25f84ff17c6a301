# What was shown is never replaced by less

## The problem

Four rounds of testers each found one more way for an abort to drop text or verdicts that a client had seen (A6, L175, L192, L193, L194). Each fix added a time limit, a flag or a sentence in the run's reason:
5 s, 30 s, 45 s and 4 minutes of patience, and "some may be missing". Each limit was the next bug, since whatever happened after it lost something.
Reading every path that ends a run or writes its progress then gave eight more ([L340](bugs/L340-an-abort-fell-back-on-less-than-was-shown.md)).

## The rule

1. A save counts only with all its copies. One that lacks any is not named in etcd, and lets nothing be shown.
2. Only a lead that has read the progress may replace it, or end the run. `ProgressSource` is a source of blobs whose reads wait until a holder answers, or each has been removed or has said that it lacks the blob.
3. A run that has progress ends only with all of it. A lead that cannot record that passes the abort on. `tine rm` is the one way out.

The time limits, `lacks_progress_`, `lacks_text_`, the deleting of progress, and the difference between a save for showing and any other are gone.

## Options

All were weighed by reading, and only the last of each table was built.

| For a lead that cannot read the progress | |
|---|---|
| Wait longer | It narrows the gap, and the limit is the next bug |
| Go on, and keep the old progress named until the new one has overtaken it | It needs a second field, a rule for "overtaken", and an abort that merges the two. It gains only while three given nodes are all down |
| **Wait** | One rule. The wait comes before the run's turn, so it keeps no other job off the node |

| How many copies, before anything is shown | |
|---|---|
| Any, for text, and two for verdicts | As before. A save with one copy also replaced the one that had three |
| As many as there are nodes up | A cluster of three goes on showing with one down. But a lead that is cut off cannot tell that from its own trouble |
| **All** | Such a cluster cannot finish a job or log a value either. `logs` and `tests` then give what was last saved |

| How many copies an abort needs | |
|---|---|
| Any | A lead that is cut off from its peers records the abort on its own disk, and the holders of the progress let go. One faulty node then loses all |
| All | `cancel` would hang in a cluster of three with a node down or full |
| **Any, unless two or more nodes that are up do not answer** | One silent node may be at fault itself. With two, it may be the lead |

A short input log used to delete progress that nobody had looked at, and the run went on. But a verdict could be shown without the entry saying so, and the deleted progress could have earlier text that had been shown.
Now the run is aborted. That takes damage to all three copies of the log.

## The smaller parts

**The order of text (B105).** The saved progress already had the spans; it was the lead's news that lacked them. With a tail for each stream, a client that fell behind in one went on in the other, which also broke the order. So there is one tail, and a client that falls behind reads on in the running record.

**Processor time (A57).** A total in the progress would be counted twice, since workers that outlive a lead report all of theirs again to the next. The larger of two totals would lose the dead node's share once the others had overtaken it.
So the progress has a share for each life of each node, and shares are merged by their maximum.

**Waiting for input (NOH7).** The first version asked whether stdin was ready, and committed if not. That question reads up to a pipe's worth ahead, which takes input from whoever shares the stdin. A commit before every read would cost three syncs for each 4 KiB of piped input.
So a run without a cluster always commits, which is only a copy. In a cluster a task commits once its question has gone unanswered for a second, and an abort waits for that.

## What is left

- Without a cluster, an answer that fitted on the disk only without the saved tasks used to free them first, and a kill in that moment lost them. They are now never freed, so such a run is aborted ([H462](bugs/H462-an-answer-has-no-room-beside-its-saved-tasks.md)).

## The test

`Shown.IsKeptByAnAbortUnderRandomFaults` runs whole nodes in the simulator. Its oracle is a second run of the same job that is not aborted. The model's tasks had no text or verdicts, so `Narrator` gives them some; the engine's own gathering is not under this test.

| With this part of the rule taken out | Of its 20 seeds, fail |
|---|---|
| A lead waits for the holders of the progress | 10 |
| A save needs all its copies | 2 |
| An abort is not left to a lead that may be cut off | None; only `proposal_test.cc` sees that |

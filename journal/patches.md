# Patches: scattered writes as a shuffle

**The problem.** A child that writes a column of a matrix changes 128 bytes in each of 15,000 blocks. Each was an edit: allocated, encoded,
sent to the parent, checked, logged and added to a recipe on the parent's one thread. `transpose` made 7.6 million, and `scatter` 2 million.
The first design's notes give 80 s and 34 s on 8 cores, against 5.6 s and 6.5 s for threads. All their bytes went through the parent too.

## Options

Only the last of each pair was built. The others were set aside by arithmetic.

| Question | Set aside | Chosen |
|---|---|---|
| What describes a column | One stripe over whole addresses. Every user must then clip it, and seek in irregular ones | One *part* for each section of 1 MiB, of about 16 bytes. All else is local to a section |
| When conflicts are checked | At the end of the call, by section and in parallel. But a conflict must be reported though a later child never ends, and joining one by one would be quadratic | As each child is joined, against an exact set for each section. Neighbouring stripes coalesce, so a column costs O(sections). Beyond 32 stripes it is lists of runs, and then bitmaps |
| What a snapshot holds | A list of patches over the whole tree, as in an LSM tree. It would change what a leaf means to the pager, the trail and retiring | An *overlay* for each section. A block's leaf points into it, and it points to the leaves below |
| What is merged at once | A block: 500 look-ups in the cache for 64 KiB | A section, once on each node. Others who want it wait |

Parts of 256 bytes or more stay where they were made, in blobs of 24 to 48 KiB that are cut at aligned addresses, so that siblings' blobs
cover the same sections. Slighter parts go to the parent, which only appends each to its section's string. It sorts nothing.

All that a task merges between two of its forks is disjoint, or there would have been a conflict. So patches need no order among themselves or
against siblings' edits, and a section is wholly hidden when its bytes add up to 1 MiB. An overlay also replaces one with the same stripes.
Otherwise they pile up, to 32 slight ones or four full ones. Then the parent flattens what is below the newest, which readers have
usually merged already, on eight threads.

A parent in the middle of a tree hands its children's patches on unread, unless a later round writes the same bytes.

Patches replaced packs, and with them `Slice`, `Portion` and `LeafMaker`. They added more types than that, so the aim of fewer is missed.

## Measured

Seconds on a quiet virtual machine of 8 cores, one run each; `make bench-shapes ARGS="shuffles scatter transpose"`. How writes are found was being
redesigned at the same time, so only the first step is this work alone, and it is against the first design's figures, from another machine.

| | Threads | Patches, with writes still found by the block | And by the page | With the three mends below |
|---|---|---|---|---|
| transpose | 4.0 to 4.9 | 37.6 | 9.9 | 10.8 |
| scatter | 4.5 to 4.9 | 20.2 | 9.0 | 9.5 |
| cyclic | 2.2 | | 10.0 | 9.0 |
| tiles | 1.9 | | 12.1 | 6.5 |
| permute | 1.9 | | 4.1 | 4.0 |
| frontier | 2.3 | | 21.5 | 11.6 |
| halves | 2.3 | | 7.1 | 7.1 |

Flattening in parallel came last, and made little difference on 8 cores: `tiles` took 6.3 s, and `lu-rows` 31.2 s in place of 31.6.
In a profile of `lu-rows`, merging sections was 3.5% of the samples and making patches 1.6%. Finding the children's writes was 25%.

## Wrong guesses

1. *Only blocks of up to 2 KiB need patches, and any edit may end a section's overlay.* A tile of `tiles` has two rows in some blocks and three in others,
   on either side of that limit. So nearly every child made new overlays, and the root spent 5.6 s of 12.9 on them. Now a sibling's edit goes under
   the pending patches, and the limit is 16 KiB.
2. *Readers will spread the merging among themselves.* In `frontier` all eight went through the sections in the same order, each waiting for the one
   that was merging: 39% of the core time. Now the root starts merging, on other cores, the sections whose last versions were read on its node.
3. *Merged blocks can be left to eviction.* Each round then took fresh memory, which was nine tenths of a merge. They are retired a round after they are replaced.

## What is still weak

- Children with patches are not [joined ahead](joining-ahead.md).
- The check is on one thread, and costs by the run where writes are irregular. Nothing here was measured on 32 cores, or between separate machines.
- Flattening brings a section to the parent's node. Rounds that each write a different part of a matrix do that every fourth round or so.
- While another fork is open, patches stay pending, and the parent merges each block that it reads by itself.
- `peek` at a nested task whose snapshot has an overlay needs all that section's patches, and not only the one that shows.

## Checks

`patch_test.cc` compares snapshots, conflict reports, the sets of stripes and a nested task's result with plain arrays, and that result across the three
ways in which a write can be found. `superseded_test.cc` checks that what is retired is not needed, and that little else stays.
The random programs of `tests/model` write too few blocks to make a patch; `columns_over_several_rounds.cc` and `columns_that_cross.cc` do.

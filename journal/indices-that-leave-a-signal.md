# Indices that leave a signal

## The problem

A chunk sleeps until a byte that it uses changes, and for `v[i]` the pass listed the bytes of `v`. But Verilator checks only where a part-select begins, so one can [hang over](bugs/W3101-a-select-that-hangs-over.md) into the next signal.
That breaks two things: the neighbour wakes nothing, and the statement may be moved past the neighbour's writer.

## The options

| Option | Why, or why not |
|---|---|
| List the neighbours as read | Every select would be woken by signals that it never reads. And an index such as a port's has no bound that can be proved, so the list has no end |
| Treat each unproved index as reaching outside | No reader of a memory or a register file would sleep |
| Make bits past the end read as 0, in both of Tine's builds | Then Tine would pass a design that the plain build fails |
| **Check the index as the chunk runs** | Chosen. A stray read keeps the chunk awake, and a stray write wakes everything. The optimiser removes the checks that it can prove |

None of the first three was built. The check comes too late to mend the order of statements, so for order alone a select counts as using its neighbours: 8 bytes for a read, and the vector's own width for a write.
Verilator's helpers for selects are inlined, so that one check covers them too. A variable that a select writes has twice its room.

The first tests of this passed without the fix, since the runtime keeps cheap logic awake. Their designs now have costly logic.

## What it costs

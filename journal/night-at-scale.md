# The real night on separate machines, and on hundreds of nodes

## Questions that one host cannot answer

On one host all nodes share a page cache, a loopback link and the processors: a node that is down gives its cores to the others, a copy of a checkpoint crosses no wire, and a killed node loses
no unsynced write. The only night on separate machines had tasks of milliseconds, and an efficiency of 0.47. So, on 16 machines of 4 cores:

1. Does the second night, with its logs, checkpoints and real power cuts, reach 0.85, with every answer right?
2. Does that hold with a rack cut off, and with a slow disk?
3. Does a checkpoint that was taken on Intel resume on AMD, and the other way round?
4. Do the 200 GB job and the 50 GB storm still work, after the redesigns of paging and joins?

Two more came up when 400 nodes on 16 busy cores of one host collapsed, in 36 GB:

5. Was that only starvation? What do 400 and 1,000 nodes send when they have the 64 quiet cores and the memory of those same machines?
6. Is the night still efficient when 400 nodes have a core each? A list invites at most 64 of them, so the longest tests may not start first. That takes 50 machines of 8 cores, once.

A last cluster answers 4, repeats 1 with this release's faster code, and makes again seven machines' native answers for 6, which were not fetched.

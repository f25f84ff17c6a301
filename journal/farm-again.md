# Separate machines, again

## Questions that one host cannot answer

[The last runs](night-at-scale.md) were of 0.5.0. Since then came commands, skipping, the queue with its relays, strain, seven members of etcd and reading ahead, and none of them has left one host.
There a node that is down gives its cores to the others, no copy crosses a wire, a killed node loses no unsynced write, all processors are of one make, and 1,000 nodes do not fit.

| | Question | The smallest cluster that answers it |
|---|---|---|
| 1 | Does the night keep 0.90 with real power cuts, where it had 0.80? With lists of commands too? | 16 machines of 4 cores, as before, and one for the clients |
| 2 | Do commands and a model that skips give the same hashes on Intel and AMD? Does a checkpoint of one go on with the same bits on the other? | One of those |
| 3 | How fast is the 200 GB job written and read back (the target is 45 s; it took 120), and does it survive a destroyed node? | 16 machines of 8 cores, as before |
| 4 | Do 1,000 nodes take 2,000 jobs with 200 people polling? Do they recover by themselves from an overload, a lost rack, and a power cut that leaves one host down? | 25 machines of 8 cores, with 40 nodes on each, whose tests sleep; and one for the clients |
| 5 | Does the night keep 0.85 on 400 nodes, where it had 0.69? | 50 machines of 8 cores, as before, and one for the clients |

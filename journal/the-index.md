# The index, and the lead's work for each block

**The question for separate machines.** With 12.5 GB made on each node of 16 GiB, how long is the lead alone, how much is spilled, and what do a slow lead and a lost one cost?
One host has neither the memory nor the separate links.

# Where the time goes

## The question

Where does the night's time go when about 900 jobs run on separate machines, with one node of many slots on each? One host cannot say: it has 32 cores, and no wire.
The full size is 6,400 cores. 80 machines of 8 cores are the fewest, in tens, on which the benchmark draws that many jobs, and about the most that we can afford for two nights and their native runs.

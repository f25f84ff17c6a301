# Shuffles and tables: columns, stand-ins, and forks that stay at home

**The problem.** On separate machines, a shuffle or a skewed table took up to six times as long as on one of them. `make bench-shuffles` has four of each.

**The question for separate machines:** are these, `coherence_check` and `fault_grade` now no slower on 16 machines than on one? One host cannot tell, since it has neither the cores nor the round trips.

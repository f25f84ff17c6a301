# Asking for a whole stretch

**The question for separate machines.** With exact stretches and a window for each holder, what share of plain TCP does the large job's reading get, and what holds it back: the
number of tasks that wait, the windows, a few hot holders, or the processors? One host cannot say, since its links cost no processor time. Eight machines come first.

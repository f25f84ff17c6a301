# NRI4: the simulated administrator never removed a node that was lost during another's removal

**Status:** fixed

**Found by:** a sweep of 300 unclean seeds from 990000, at 50a373e1. The other 299 passed.

**Showed:** In seed 990240 the site's etcd is restored, all six nodes restart, n2's port is closed, and then n0 goes for good. After `recover` the others wait for n0, and name `remove --force`. A job never finished.

**Cause:** the simulator's, and not Tine's. Its administrator had begun to remove n2 before n0 was lost. Told to use `remove --force` on n0, it kept repeating that for n2 alone.
It now adds the nodes that have been lost meanwhile. Our first guess, that the nodes doubted etcd needlessly, was wrong: all had restarted, and that wait is the documented one.

**Test:** that seed, at that commit, passes with the change.

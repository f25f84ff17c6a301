# NRI4: a cluster doubted a site's etcd that had not restarted again, and waited for a lost node

**Status:** open

**Found by:** a sweep of 300 unclean seeds from 990000, at 50a373e1. The other 299 passed.

**Showed:** In seed 990240 the site's etcd is restored at 2 s, and every node has put back its runs by 7 s. Meanwhile all six restart, one port is closed, and n0 then goes for good. From 10 s on the
others say that none has been in touch with etcd all along, and wait for n0. After `recover` they still wait for it, and name `remove --force`, which the simulated administrator never gives. So a job never finished.

**Cause:** not traced. It is not known whether earlier releases would do the same.

**Test:** none but that seed, at that commit.

**Known issue:** With a site's etcd, if every node restarts and one is lost for good just afterwards, the others may wait for that one. They say so, and name the remedy, `tine cluster remove --force`.

# W212: ways for etcd to go back that nobody has staged

**Status:** open

**Found by:** a reader of the journal's admitted holes

**Showed:** only by reading.

- [K29](K29-proofs-that-rest-on-time.md): a candidate's etcd is stopped while it counts votes, and a voter's disk goes back to before its vote.
- [NF2](../one-history.md): every node is restored and the administrator's folder is not, so a `drain` can be undone, or two hosts get one id.
- A9: etcd starts over, which aborts jobs, after a power cut while two of five seats have no vote, or for two wrong bytes in a lone member's key.

**Cause:** see those pages.

**Tried:** there was no time to stage any of them.

**Test:** none.

**Breaks:** P70, P81.

**Known issue:** Restore the administrator's folder along with the nodes. A power cut while two of etcd's five seats have no vote may abort the jobs in flight.

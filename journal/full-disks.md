# Where copies go when disks are full

**Problem.** `Place` passed over each node that refused a copy, and relaxed its rules until it had three. That suits a node that is down, and it treated a
full disk the same. Runs were acknowledged in one rack, or on drained nodes ([L102](bugs/L102-full-disks-bend-placement.md)).

**Chosen.** Two functions, for two needs.

- `Place` is for whatever is acknowledged. It never takes a draining node. Copies share a rack only as far as racks are *down*; one that answered with a refusal is up. It may give too few, and its callers already knew how to wait or refuse.
- `TopUp` is for repair and for aborted runs, where any further copy is a gain. It first keeps every live holder, even one that is draining or too full to save the entry. Then it adds nodes, but never a third in one rack.

**Considered, and not built.**

| Option | Why not |
|---|---|
| Strict racks in repair too | With three racks and one full, a run would stay at two copies. A third copy beside the second outlasts both a rack and any two nodes |
| Remember between attempts which disks refused | At twelve nodes an attempt, and pauses of up to 30 s, 400 nodes take many minutes. Each change of members would forget it all |
| Publish free room in etcd, and rank by it | Nodes would stop agreeing on placement without asking, and there would be more [copysets](copysets.md) |

An attempt at repair now goes on for as long as nodes refuse or decline, which each does once. Two things keep that cheap. A node compares the files
with its room before it fetches any. After twelve choices only the newcomers are asked, until one accepts.

**A wrong guess.** The limit of twelve was there so that a run would not "try every full disk in the cluster". But ranks are fixed, so each attempt tried the same twelve, and fetched onto each.

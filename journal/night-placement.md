# The night: where work runs, and what a dead lead takes with it

All figures are from `make night ARGS="--scale 0.12 --nodes 4"`, with and without `--faults`: 107 jobs on four nodes of two
slots, on 8-core AMD virtual machines that ran nothing else. **Each is one run**, faults are drawn at random, and two machines
of somewhat different speed were used, so trust only large differences. With four nodes each fault takes away a quarter of
the cluster for half the time. The runs at full width, three of each, are in [docs/performance.md](../docs/performance.md).

| Version | No faults, s | With faults, s |
|---|---|---|
| Just after the baseline | 152 (A) | 225 (B) |
| Work stays home unless moving it pays | 141 (A) | over 200 (B), stopped |
| And a user's smallest run first | | 179 (A) |
| And spare copies of the lead's results, with small contributions inline | 148 (B) | 156 (A) |

## 1. Every job went everywhere

Early in the night the programs themselves had only 67% of the processors, and the node processes 30%. The largest single
cost was the kernel clearing fresh pages for fetched blocks. A fault campaign's parent makes 95 MB of patterns for each
round, every child reads all of them, and the round is a fraction of a second of work. So, we inferred, each node that helped
did more fetching than helping, while its own jobs waited.

Options: let each worker learn that a run is dear, which costs every node one full fetch for each job; price a fork by the
bytes that its parent changed, which overprices a 200 GB job whose children each read a little; or **price it by what a
child that ran at home really read**. We took the last. An invitation is *urgent* only if the backlog is 80 times that
price. Other invitations are for slots that would idle. Fair share between users still comes first for urgent ones, and
within a user a node prefers work that it has already. The programs' share in the same stretch rose to 85%.

A worker with short tasks also asks for its next lease before it needs it. That went in with the same change.

## 2. That made faults dearer

We had expected locality to help with faults too. It did not: only workers remembered results for a new lead, and now a
lead did most of its own runs' work, so its death lost most of it. Worse, a node served its runs in turn, least served first,
so all of them were half done at any moment.

- A node now finishes a user's smallest run first. Less is in progress, and the giants, which spread well, come last.
- A lead sends its own children's results to one other node, for each second of work, with no acknowledgement.
  The alternative was to spread every job again, which is what section 1 had just undone.

Tasks run again fell from 7% to 2% of the night's between the last two rows.

## 3. Idle nodes made campaigns slower

Invitations that were not urgent still went to every idle node, and a round then waited for helpers that were fetching 100 MB
for a few milliseconds of work. One campaign on four idle nodes took 112 s of CPU, of which 7.7 s were the program's. Now a fork
invites only as many nodes as would each work for longer than they fetch, which for a campaign's later rounds is none.

## What it cost, and what is left

- A small job in a busy cluster now runs on its lead's slots alone. Its user's share of other nodes is not used for it.
- The constants in `schedule/invitations.cc` (20 ms a sandbox, 5 ns a byte) are estimates, not tuned.
- Dead snapshots are not collected ([paging.md](paging.md)). Later rounds are now [placed where their data is](placement.md).

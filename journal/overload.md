# Overload must not feed itself

**The problem** ([H370](bugs/H370-overload-outlasts-its-cause.md), [H186](bugs/H186-a-slow-etcd-counts-as-away.md)). 128 nodes that used half of five cores were confined to one for 40 s. With the five back, a tester saw no job end in 90 s.
Each timeout closed a connection and made another, each late request was probed over a new one, and each lost lease moved work. Four places had an allowance of their own for large clusters, and none of those knew whether anything was slow.

## What was built

| Rule | Where | What went |
|---|---|---|
| One factor, from 1 to 16, stretches every timeout and retry. It follows the node's own late ticks, and the third slowest of its peers' answers | `health/strain.h`, `net/timeout_scale.h` | 4 ms for each node in the judge, in the gateway and in succession. What depends on size is now a fraction of the lease |
| A timeout ends a request. The connection stays if the other host's kernel acknowledges it, since then only the program is slow | `IsAcknowledged`; links, handshakes, `etcd/connection_pool.h`, the client | A new handshake after each timeout, and after each "no leader" |
| A probe uses the open connection, and a peer that is heard from has three times as long | `health/judge.cc` | A dial for each late request |
| When many leases run out, a node's view holds those nodes for two more leases, unless they refuse a connection | `health/brake.h` | Nothing. Takeovers, repair and stewards needed no code, since a view may always lag |
| While etcd is slow, two of a node's users' calls go to it at once, and its timeouts are twice its last answer | `etcd/turnstile.h`, `etcd/gateway.cc` | The fixed 2.5 s |

The factor ignores peers that give no answer at all. Lifeguard counts those, but then a cut would slow the very verdicts that settle it, and a dead node would be replaced later than before.

Two allowances stay, because one swamped peer strains nobody else: the scheduler's patience, which grows when a suspect turns out to be alive, and the rule that a run's fourth lead is replaced only for its lease.

## Not built

All by argument.

| Option | Why not |
|---|---|
| Keep a node's incarnation through a lost lease | A virtual machine that is put back with its memory would keep proofs that its disk no longer bears out. The lost leases cost one write for each open run, and the proofs again |
| Brake in the roster's publishers | They would rewrite each other's roster whenever they disagreed, and 0.6.0's always would |
| One gRPC connection to each member; or only stewards talk to etcd | A new dependency or a new protocol, for the same few connections |

## Measured

On 8 of a busy host's 32 cores, once for each row. The load is the host's as the run began.

| 128 nodes, after 40 s on one core | Load | Well again after | New connections a second, at most | Leads replaced |
|---|---|---|---|---|
| 0.6.0 | About 22 | 20 s | 2,741 | 34 by its log, which also counted a lead that kept its run |
| Strain, kept connections and the brake | 36; 74 | 6 s; 9 s | 328; 731 | 0; 1 |
| And kept handshakes, a wary witness, and asking one node for the configuration | 73 | 6 s | 556 | 0 |
| And no second handshake with a member, and slower dials of held nodes | 32 | 8 s | 383 | 0 |
| And only routine dials while strained | 81 | 11 s | 250 | 0 |
| The same, with [relays](one-queue.md#relays) | About 90 | 14 s | 409 | 1 |

At rest the cluster makes about 70 connections a second, and we wanted under five times that, and a job within 10 s. Only one run of the six met both. In the simulator, without strain and the brake, the first job took 59 s.
Nearly every lease is still lost. The rules of the second row were not measured apart.

| 20,000 tiny tests on 128 nodes | Load | Seconds | Messages for each test | New connections |
|---|---|---|---|---|
| 0.6.0, by the tester | | 24 | 9 | 30,000 |
| The rules above | 51 | 7.4 | 3.4 | 3,994 |
| Only as many nodes as the tests' durations pay for | 17 | 11.7 | 5.2 | 4,498 |
| As their processor time pays for, for a list's first 5 s | 77 | 6.0 | 1.65 | 1,468 |
| A later build, with relays | About 90 | 3.2 | 0.32 | 217 |

Durations did no good, since on a crowded host they grow with each node that joins. Eight nodes send 0.12 to 0.14 messages for each test, so only the last run met the aim of five times that.

900 submissions at once, on 32 nodes that share three cores with the clients: 0.6.0 took 184 in 150 s, at a load of 195. With the client's kept handshakes, but before the turnstile, 193 were taken, at 176; refusals fell from 651 to 338, and the rest were still waiting.
It was not run again. On eight cores 0.6.0 takes all 900.

## The accountant's backlog

The last row of the first table was worse than those before it. A log of every message and request, by kind, [showed why](bugs/H2151-a-slow-accountant-collects-a-backlog.md): reports to the accountant were the one stream that nothing slowed down.
A node now waits longer for each report that is unanswered, and the queue's five timeouts stretch with strain. The two were not measured apart.

| 128 nodes, messages a second | Before | After |
|---|---|---|
| Reports to the accountant, in the last 20 s on one core | 692 | 166 |
| Invitations, in that time | 689 | 168 |
| Messages of over 1,500 bytes, in the first 4 s after relief | 4,280 | 307 |
| All messages, 4 to 8 s after relief; at rest there are 3,300 | 8,200 | 3,400 |

| The reproducer, on a host at a load of 100 to 215 | Well again after | New connections a second, at most; and at rest | Leads replaced for the overload |
|---|---|---|---|
| Before | 10 s | 446; 77 | 0 |
| After, four runs | 6 s; 5 s; 5 s; 6 s | 343, 463, 399 and 375; 75, and 86 in the last | 0, 0 and 0; not known |

So a job ends in time, but two of the four runs made over five times the usual connections, for those 5 s. In the last, 1,155 went to nodes and 1,044 to etcd's two ports: about 17 for each node. They were not traced further.
Every lease is still lost. The script counted one replaced lead in the first run and in the last. In the first, that was half a minute before the overload, when a young run left a slow lead. The last run's logs were not kept.

Numbering the reports would tell exactly how many are unanswered. That was not built, since it needs a new field in both messages, and a rough count is enough.

## Wrong guesses

- "Starved nodes will see their own ticks late." Those that host etcd did, by 16 times. The rest mostly sleep, so the kernel wakes them soon: many stayed near 2, and went on giving up handshakes with the five that were swamped. So handshakes are kept too.
- "A witness that is not strained may replace a silent lead." Two seconds after relief, one had calmed down while the lead, which hosted etcd, was still catching up. A witness now also waits while its own lease or many others have just run out.
- "Held nodes can be dialled eight at a time." After relief every node held a hundred living ones. It is now one a second, and more only after a refusal.
- "A strained node should tick often, to see when it is over." That is load too. In the simulator, stretching the tick and the disk's probe took the first seed's job from 11 s to 8.9.
- "A late answer shows how slow etcd is." Without a quorum it takes 7 s to say so, and 80 listings that should fail together took over 35 s. Only successes count.
- While etcd was away, every node asked all five members for the configuration every 3 s. In a large cluster one that has no seat now asks one node.

The rule for hosts with over 64 nodes was deleted too, and then put back. A node that is not strained itself replaced a paused lead there before its lease had run out, and a test of that rule failed.

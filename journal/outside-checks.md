# The promises, checked from outside

Someone who wrote none of the code ran an independent recorder against [the 82 promises](../docs/promise-list.md) while the [bugs of 04c87ab](bugs/README.md) were
being fixed. It is not in this repository, and shares nothing with `tests/promises` but two shims that slow a disk. At 04c87ab it had broken 11 promises in 33 runs.

Each node is a process in a network namespace of its own. Two users' clients use only the `tine` command, and each answer is compared with a model in Python.
A run ends with an audit: runs are fetched again, then with two disks gone for good, and then from one survivor. A seed decides the jobs and the faults, but not the timing.

## What was added to it

No check was loosened, and no procedure of the recorder had to change for the new rules.

| Name | What happens | Behind |
|---|---|---|
| `stale` | A paused member's log is overwritten in place, and it wakes with those that lag. Or a node misses an `add`, which is killed if it still waits; then one disk goes back and all restart | L3, L2 |
| `errors` | Syncs or reads give EIO for a while on one or two nodes, with or without a restart. No page is lost, so L13's hole is not made | L13, L14 |
| `engine` | The lead of a long job that spills is cut off. Sandboxes are killed, or stopped for good. A node runs a twentieth of the time | H1, W1, H6, H26 |
| `admin` | A node is replaced, living or dead. A member's etcd is killed again and again | H19, H14 |
| `mishaps` | All nodes are killed amid a `drain` or `resume`. Paused members outlive `recover`, and wake while the others are down. Two nodes get each other's disks | H16, L7, K18 |
| `--taken-ids` | Two users draw the same id for different jobs. P57 now also demands that they get different ids | L18 |

`new` is the first four families. Still missing: power cuts, a site's etcd, clusters of one or two nodes, wrong clocks, forged requests, and programs that use large libraries.

## Runs

Every run is here, each made once. About three ran at a time, on a host of 32 cores that other work kept at a load of 30 to 160, so times say little.
Seeds 31, 10 and 21 have the arguments that broke promises at 04c87ab. Most runs that were not acknowledged were cancelled, never fetched, or references on one node.

| Commit | Arguments | Faults | Runs acknowledged | Verdict | Notes |
|---|---|---|---|---|---|
| 229bc6e | `--seed 10 --nodes 7 --seconds 200 --faults old_disk_after_recover,old_minority,two_old_disks --writers 3` | 13 | 289 of 381 | Held (58 checks) |  |
| 229bc6e | `--seed 101 --nodes 4 --seconds 180 --faults changes,severe,disks --noise --writers 3` | 19 | 91 of 143 | Held (58 checks) |  |
| 229bc6e | `--seed 31 --nodes 3 --seconds 150 --faults old_disks_and_lagging_member,kill --writers 2` | 14 | 88 of 135 | Held (53 checks) |  |
| f18150a | `--seed 102 --nodes 5 --seconds 200 --faults stale,errors,admin --taken-ids --writers 2` | 16 | 355 of 429 | Held (59 checks) |  |
| f18150a | `--seed 103 --nodes 5 --seconds 180 --faults engine,spill,leads --memory 96M --heavy --writers 2` | 35 | 64 of 100 | Held (59 checks) |  |
| f18150a | `--seed 104 --nodes 3 --seconds 200 --faults stale,errors,replace,recover --taken-ids --writers 2` | 15 | 317 of 387 | Held (59 checks) |  |
| f18150a | `--seed 21 --nodes 5 --seconds 200 --faults empty_beside_slow_member --writers 2` | 11 | 158 of 226 | Held (55 checks) |  |
| 2b36fc5 | `--seed 105 --nodes 9 --seconds 200 --faults severe,changes,log_back_in_place,replace --noise --taken-ids --writers 3` | 21 | 343 of 426 | Held (59 checks) |  |
| 2b36fc5 | `--seed 106 --nodes 5 --seconds 200 --faults changes,recover,two_old_disks,two_empty_disks,old_minority --noise --writers 3` | 21 | 143 of 204 | Held (58 checks) |  |
| 2b36fc5 | `--seed 107 --nodes 4 --seconds 180 --faults new,leads --taken-ids --memory 128M --writers 3` | 21 | 288 of 358 | Held (57 checks) |  |
| 76cbc53 | `--seed 108 --nodes 5 --seconds 240 --faults lasting --writers 3` | 6 | 317 of 411 | Held (57 checks) |  |
| 76cbc53 | `--seed 109 --nodes 9 --seconds 180 --faults leads,brief,engine,errors --writers 3 --memory 128M --slots 2` | 37 | 210 of 285 | Held (57 checks) |  |
| 76cbc53 | `--seed 110 --nodes 3 --seconds 180 --faults changes,severe,two_old_disks --noise --taken-ids --writers 3` | 25 | 175 of 237 | Held (57 checks) |  |
| 1ec5202 | `--seed 111 --nodes 4 --seconds 200 --faults stale,admin,errors,recover --noise --taken-ids --writers 3` | 32 | 289 of 372 | Held (59 checks) |  |
| 2dd571b | `--seed 117 --nodes 5 --seconds 200 --faults mishaps --taken-ids --writers 2` | 2 | 20 of 37 | **Broke P68 P69** | [NC1](bugs/NC1-restart-after-recover.md). The cluster stayed down, so five `run`s never ended, and most of the audit was not made |
| 2dd571b | `--seed 118 --nodes 9 --seconds 200 --faults mishaps,replace --noise --writers 3` | 20 | 50 of 84 | **Broke P68 P69** | NC1 again |
| 2dd571b | `--seed 112 --nodes 5 --seconds 200 --faults engine,spill,leads,kill --memory 64M --heavy --writers 3` | 38 | 89 of 153 | Held (58 checks) |  |
| 2dd571b | `--seed 113 --nodes 3 --seconds 200 --faults stale,admin,errors,old_disks_and_lagging_member --noise --writers 2` | 23 | 151 of 206 | Held (59 checks) |  |
| 2dd571b | `--seed 114 --nodes 9 --seconds 200 --faults disks,severe,stale,admin --noise --writers 3` | 23 | 361 of 439 | Held (60 checks) |  |
| 2dd571b | `--seed 115 --nodes 5 --seconds 200 --faults recover,old_disk_after_recover,replace,drain,errors --noise --taken-ids --writers 3` | 27 | 325 of 395 | Held (61 checks) |  |
| 2dd571b | `--seed 119 --nodes 5 --seconds 150 --faults outlive_recover_and_recover_again,swapped_disks,kill_all_amid_a_change --taken-ids --writers 2` | 12 | 161 of 217 | Held (57 checks) | The fault of NC1, and then a second `recover`, as the nodes advise. It does not clear NC1; nothing was lost that way |
| 93ccf03 | `--seed 120 --nodes 4 --seconds 130 --faults brief,leads,engine --memory 96M --heavy --writers 3` | 19 | 170 of 231 | Held (54 checks) |  |
| 93ccf03 | `--seed 121 --nodes 5 --seconds 130 --faults all,new --taken-ids --writers 3` | 13 | 297 of 382 | Held (58 checks) |  |
| 46d7944 | `--seed 122 --nodes 3 --seconds 110 --faults old_disks_and_lagging_member,stale,errors,kill --taken-ids --writers 2` | 10 | 111 of 165 | Held (57 checks) |  |
| 46d7944 | `--seed 123 --nodes 9 --seconds 110 --faults severe,disks,errors,replace --taken-ids --writers 3` | 7 | 187 of 252 | Held (55 checks) |  |
| 46d7944 | `--seed 124 --nodes 5 --seconds 110 --faults errors,flip_vault,leads,brief --taken-ids --writers 3` | 13 | 321 of 392 | Held (57 checks) |  |
| 76b2526 | `--seed 7341 --nodes 4 --seconds 170 --faults changes,severe,two_old_disks,admin --noise --taken-ids --writers 3` | 16 | 160 of 223 | Held (57 checks) |  |
| 76b2526 | `--seed 7342 --nodes 9 --seconds 170 --faults severe,disks,log_back_in_place,replace --noise --taken-ids --writers 3` | 19 | 238 of 308 | Held (58 checks) |  |
| 76b2526 | `--seed 7343 --nodes 3 --seconds 150 --faults old_disks_and_lagging_member,stale,errors,kill --taken-ids --writers 2` | 12 | 276 of 341 | Held (58 checks) |  |
| 76b2526 | `--seed 7344 --nodes 5 --seconds 170 --faults engine,spill,leads --memory 96M --heavy --writers 2` | 32 | 192 of 241 | Held (58 checks) |  |
| 29c6648 | `--seed 7411 --nodes 4 --seconds 110 --faults replace,recover,two_old_disks --taken-ids --writers 2` | 7 | 116 of 161 | Held (54 checks) |  |
| 29c6648 | `--seed 7412 --nodes 5 --seconds 110 --faults replace,changes,kill --taken-ids --writers 2` | 14 | 313 of 384 | Held (56 checks) |  |
| f9a9a26 | `--seed 7411 --nodes 4 --seconds 110 --faults replace,changes,two_old_disks,kill --taken-ids --writers 2` | 10 | 185 of 233 | Held (55 checks) |  |
| 04c87ab | `--seed 100 --nodes 5 --seconds 100 --faults log_back_in_place,stop_a_sandbox --taken-ids --writers 2` | 4 | 227 of 285 | **Broke P1 P2 P3 P4 P7 P10 P11 P12 P13 P14 P16 P17 P18 P20 P26 P35 P36 P37 P45 P46 P47 P53 P57 P62 P69 P77** | A control, on the old commit: the additions can fail. The wrong answers follow taken ids (L18), and the cluster stuck after a log went back. Not traced one by one |

Without the control, that is 33 records, 62,680 commands, 6,850 acknowledged runs and 603 faults.

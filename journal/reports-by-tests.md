# Reports by tests, and nights

**The problem.** Tried on real benches, JUnit called a test `0.5`, 47 different failures were one group, and a hung seed held the night without being named.
`tine ls` knew only each run's first error, since that is all that its entry in etcd has.

## Where the morning finds the tests

The options were weighed by argument; only the last was built.

| How | Verdict |
|---|---|
| Failed tests in the run's entry | `ls` would need no more reads. But an entry must stay small, so the list would be cut, and "new" needs all of last night's |
| The lead compares with the last run, and saves the answer | It puts another run's holders on the path to an acknowledgement |
| **The client reads the runs that went wrong, and their jobs' last runs** | Chosen. `ls` uses up to 16 connections, and a node's page remembers each finished run's groups |

The index of runs gained two hashes a run, of its night and of its job. So a night, or the last run of each failed job, is one scan in memory and no listing.
That was checked by counting the entries read, and was not timed at 330,000 runs.

**Which run is the last.** Simply the latest of that name would make a daytime `--only smoke` the baseline, and every old failure new the next morning. So the choosing flags are part of a job's identity,
and a test that the last run left unfinished is looked up further back. With fresh seeds an old bug moves from test to test each night, so a new *failure* and a new *error* are told apart.

**While it runs.** The root joins in order, so its steps said `4 waiting` of a list whose first test hung and whose others had ended. The lead now lists its started children, with the verdicts of results that wait for their join.
The time left is worked out by the client, from the last run's processor times; so it is too short on a host that is overloaded.

## 60,000 tests

Seconds, once each, on a host at a load of about 55. The bench only prints. In the last two columns each test has a file of its own, and every test fails.

| | 10 tests | 60,000 | On three nodes | With 60,000 files | The same on three nodes |
|---|---|---|---|---|---|
| `submit` | 0.03 | 0.47 | 0.48 | 25.6, then **6.5** | 12.1 |
| `wait`, once it has ended | 0.01 | 0.27 | 0.30 | 0.37 | 0.52 |
| `wait --junit` | 0.01 | 0.56 | 0.81 | 1.7 | 2.9 |
| `wait --out --only` one test | 0.04 | 0.33 | 0.42 | 0.45 | 0.52 |
| `tests --json` | 0.01 | 0.53 | 0.65 | 0.70 | 0.79 |
| `ls --night` | 0.00 | 0.19 | 0.37 | 0.45 | 0.52 |
| `replay --task` | 0.05 | 0.65 | 0.85 | 1.0 | 0.99 |
| `export` | 0.02 | 0.41 | 0.60 | 0.78 | 7.2, then **1.7** |

The first gain came from entering small files in the vault's index together, and the second from asking for the next files ahead. On a cluster, files go a group at a time, and no longer count
towards the 512 KiB of a job that every node is sent; one by one was not timed. The floor of 0.3 s is the run's record, which names 120,000 logs and is read whole.

## What we left out

- Passing tests' text is not in JUnit: a night of logs would make a file that no CI server takes.
- Leaving seconds out of a signature, like `ns` and `us`, changed the signature of a frozen run's `--timeout`. They stay.
- A short hexadecimal value with no digit, no `0x` and no `=`, as in `got ab`, cannot be told from a word. It makes a group of its own.

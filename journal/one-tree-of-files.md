# One tree of files at every border

Files cross three borders: from the host to a test, between its steps, and out to `--out`. Each translated the properties that somebody had thought of, and 22 reproducers showed the rest
(W3114, W3115, W3116, L3005, S3201). Most ended in a false pass.

## What was built

| Question | One answer | Used by |
|---|---|---|
| What is at this path, and where does it lead? | `ImageStack` and `FollowPath` | The client, to find links that its images break. The node, to lay `files` and a bench's writes over the images |
| Under which names is a written file an output? | The kernel's `OutputFolders` gives it one. `LinkedFolders` adds those that a glob asks for | Commands and steps |
| Whose is this file? | `OwnFiles` | Every packed folder |

## Options

None but the chosen ones was built, so they have no numbers.

- **Pass a whole image between steps.** A bench's files are the node's, and go with its forks and checkpoints, so they would still have to be merged into that image name by name. A saved run of rules 15 also needs
  the list of passed names. So that list gained three kinds, and the node makes the image.
- **Follow links in the kernel, as it mounts `files`.** Images would stop being plain overlays, and a step finds what has gone by mounting them a second time.
- **Deliver a file under every name that links give it.** Folders that link to each other have factorially many. A glob has a bounded depth.
- **Refuse a link that packing breaks.** A linked folder of shared cases is ordinary, so it must work. The price is that a link to an unused archive is packed, or refuses the job.
- **Permissions as a field of an output.** `OutputFile` has no added fields, and passes through results, packs, salvage and exports. An empty output with the mode in its name goes through all of those
  unchanged, is in the output hash, and sorts beside its file for `--only`.
- **Ask the host where a written file's holes are.** That depends on which pieces the node has taken away, so the kernel keeps a map. It is empty for a file that is written in order.
- **Give every folder its own time.** `--result` and `--out` change the time of the folder that has them, so no two submissions would have one image. Those folders keep the old rule.

## What the random trees found

`test_generated_trees.py` found two faults in the first version: a `chmod` by `after` of a file behind a link did not reach `--out`, and a folder that `files` made took the time of an entry that `before` had dated back.

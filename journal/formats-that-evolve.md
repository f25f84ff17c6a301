# Formats that evolve: added fields, and a level

**The problem.** At 4659980 the one codec was positional, and fifteen version numbers had to match exactly. Adding a field to a run's entry
meant a new cluster, and a new message meant stopping every node. That commit refused a cluster of 04c87ab, and both called themselves 0.1.0.
Several errors were told apart by their English, across the wire. Users replay a run days later, so an upgrade must not cost them their runs.

## The encoding

| Option | Why not, or why |
|---|---|
| Protobuf for all that is stored or sent | Fast enough: see below. But the old codec must stay for hashes and for old data, so every struct would have two encodings and a conversion, which is where unknown fields get lost. Results, jobs and logs are named by the hash of their bytes, so they could never be converted; and protobuf does not promise the same bytes for equal values, which fingerprints and checksums need |
| Cap'n Proto | The same, though it has a canonical form. Its records are 1.6 to 2.5 times the size, in etcd too. Debian 12's headers do not compile as C++20 with clang 19 |
| A length in front of every struct, and appended fields | The first plan. It changes every byte, so it needs a frozen reader for each format, and leaves two names for one result. Not built |
| Added fields after the value | Old data stays valid. But a file of steps or log entries has no ends to look behind, and `Valid` would run before the fields were known. Not built |
| **Added fields in front, after a mark that no number begins with** | Chosen. A record with none set has the bytes that it always had: no conversion, no second reader, and no hash changes |

Measured on the 71 manifests, 24 entries and 30 task results in the frozen data of 4659980. The figures are means for one record: bytes, then nanoseconds of
processor time to encode and to decode. Each is the least of 15 tries in one run, on a host that was busy compiling. The program is [beside this page](formats-that-evolve.patch).

| | Manifest | Entry | Task result |
|---|---|---|---|
| Ours | 904: 1,662 + 1,590 | 414: 1,076 + 1,216 | 1,138: 768 + 1,199 |
| Ours, with an unknown field of 8 bytes | 919: 1,662 + 1,649 | 429: 1,346 + 1,262 | 1,153: 973 + 1,374 |
| Protobuf 3.21 | 1,025: 734 + 3,862 | 492: 545 + 3,175 | 1,228: 628 + 3,453 |
| Protobuf, with an arena | 1,025: 737 + 2,674 | 492: 651 + 2,001 | 1,228: 690 + 2,158 |
| Cap'n Proto 0.9, not packed | 1,768: 2,187 + 661 | 1,044: 1,273 + 624 | 1,833: 2,316 + 1,005 |

The libraries were not charged for filling Tine's structs. For Cap'n Proto, to encode is to copy a message, and to decode is to walk it.
So speed decides nothing: all take two to five microseconds there and back, and protobuf encodes faster than we do. The choice was made before these were measured, and rests on the bytes
that must not change. It costs about 200 lines, and two rules that protobuf does not have: fixed fields never change, and a struct that begins with a hash cannot be outermost.

**What needed care**

- A task's result is compared between attempts, and a large one is a file that any attempt must be able to make again. So its added fields travel beside the fingerprint, with their own.
- Five checksums are made by encoding a value again. They cover added fields, which works only because unknown ones are kept.
- The era's record was written as three values and read as one struct. That was the same bytes until there was an outermost struct.
- `cluster.toml` is text, and has a checksum. It keeps unknown fields as a list of bytes.

## The level

A field that may be ignored needs no agreement. The rest does: an enum value, a table, new rules. One number covers them all, since with one for each format nobody could test the combinations.

- It is raised by a command, and not when the last node has been upgraded. That moment is just when an administrator wants to be able to go back.
- A run keeps the level of its submission. If it went by each node's view, two attempts on either side of the change could differ.
- A node greets with its cluster's level as its oldest. So a node that was down for the change, and has an old file, is refused by the others, and not only by itself.
- `finish-upgrade` refuses while a node is silent, since it cannot tell a dead one from a healthy old one that it cannot reach. `--force` is for the dead.

## Leaving 4659980

Only the vault's version rose, and the hello. That is to make the old release refuse: it would take a manifest with added fields for damage. The migration is one SQLite transaction.
A home is migrated only when no other process has it, since an old one checks the version once, and would later collect garbage by the old rules.

The test for power cuts copies the index and its log after each write and sync. It then opens every pair of states that the two could be in, torn writes included.

An export is written as version 3 whenever that can hold it. Otherwise a migrated home would have no way to give a run of rules 8 back to the only build that can replay it.

## The second build

`tests/upgrades/next_release.py` edits a copy of five source files, compiles again only the objects that they reach, without optimisation, and links those in front of the libraries.
A whole second build takes 80 core-minutes. A switch in the product would have been cheaper still, but would test the switch.

# Wrong bytes in messages

**The problem.** TLS vouches for what it is given. A test changes one letter of a job's argument just before a node encrypts it, and the job was
acknowledged with the wrong text.

| Option | Verdict |
|---|---|
| A checksum in each kind of value, from its making | The most thorough. But an entry is changed in some twenty places, and "I lack nothing" or a call's id is no value at all |
| A checksum of each request, reply and piece of mail | Three encodings, and it still misses the call's id and the members' reports |
| **One in each frame, made as it is queued** | Chosen. A wrong one closes the connection, which everything already copes with |
| Run every task twice | The only cure for a faulty processor. Twice the cost, and `replay` offers it |

It is CRC-32C, which the processor has, rather than BLAKE3, because bulk data passes this way too. Its cost was not measured apart.

Two values lie in memory for long and are then acted on for good, so they also carry a checksum from their making. A task's result already had a fingerprint, for comparing
attempts; its join now checks that, and aborts the job if it is wrong. A run's entry is passed to its lead, kept there for hours, and written back under a
condition that compares only its revision; now one that has changed is neither accepted nor written, and the steward's next word replaces it.

A fork's description has only the frame's. A logged value is [checked again](bugs/K15-wrong-byte-in-memory.md) before it is used or saved. [limits.md](../docs/limits.md) says what is left.

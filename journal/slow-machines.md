# Slow machines, first nights, and the copies of checkpoints

**The question for separate machines:** does a test leave a machine whose time is withheld, and a large job a slow lead, when the other machines' speeds differ too and checkpoints cross a wire?
On one crowded host every node's share of a processor is noise. Eight machines of 8 cores are the fewest on which one is a small part.

# Time left

The progress line scaled the time so far by the count of tasks. With the longest first that is far too long at the start, and too short when one long test is left. It said nothing of the night.

| Option | |
|---|---|
| The client reads the last run's tests, as `tine tests` does | Not built. 900 clients would each poll their tests, and none knows of the other jobs |
| **The owner adds up what its children have left, and the accountant of the shares adds up the owners** | Chosen. Both figures ride on messages that are sent anyway |

A child is expected to take what it did last time, or else the mean of its siblings. One that is overdue is expected to go on for as long again. A run ends when its longest child does, or when its work is done at
its mean rate so far; but that is never later than the whole cluster needs for all that it has.

In [the simulated night](where-the-cores-go.md), with six seeds and a look every 20 s, the median estimate was off by these factors:

| | A job | The night |
|---|---|---|
| With history | 1.56 | 1.04 |
| Without | 1.88 | 1.38 |

A job's is rough because its rate depends on the others: its pressing tests start early, and the rest wait for their turn. The old rule was not scored.

## The figure of `tine tests`

That one is the client's own, and was once 700 times too short ([W325](bugs/W325-time-left-far-too-short.md)). Dividing by the busy slots mends that case, but a tiny test holds its slot for longer than its processor time.
The rate so far has no such fault, but is too low for a run that waited, or whose share has grown. So both are worked out, and there is a figure only where they agree within a factor of two.
The mean of unlike tests is no longer used: on a first night the short ones end first.

# The transport

Nodes send each other tiny messages that decide how fast tasks are handed out, and gigabytes of blocks. A lead may talk
to a thousand peers, a thousand nodes must fit on one host at 30 MB each, and a killed worker should cost under 2 s.

All figures here are measured, with a throwaway program over loopback, on a 32-core VM that had a load of about 50 from
other work. Throughput is the range of three runs, and is low for that reason; the rest are single runs.

## TLS: Asio's stream, or OpenSSL on our own buffers

| 64 KiB messages, one connection | Heap for one idle end | GB/s | CPU s per GB, both ends |
|---|---|---|---|
| `asio::ssl::stream`, bare blocking reads and writes | 90 KiB | 0.97 to 1.26 | 1.33 to 1.76 |
| The whole transport, on `TlsStream` | 23 KiB | 0.77 to 0.90 | 1.60 to 1.72 |

We expected `TlsStream` to be faster, since it makes one system call for 256 KiB where Asio makes one for each record.
It is not, though the comparison favours Asio, which had no queue, framing or hand-over between threads. In its profile
45% is the kernel, 27% encryption and 23% the C library, mostly copying and zeroing. We kept it for its memory (23 MB
against 90 MB at a lead with 1,000 peers), and because the blocking connections of clients and of etcd, with their
deadlines, are a few lines on the same class. Asio still does the waiting.

One node sent 1.2 to 1.6 GB/s to four peers, and 1.6 to 2.0 million messages of 100 bytes a second to one. A connection
cost 5.3 ms of CPU to make, both ends together ([now 1.7](fixed-costs.md#a-trivial-job-the-hosts-choice-of-curve)). That is why handshakes have a thread of their own, and why a connection
stays for a minute after its last use.

## Small messages behind large ones

With up to 32 MiB of 1 MiB messages in flight to the same peer, a small round trip took:

| | Median | 99th percentile |
|---|---|---|
| On the same connection | 37 ms | 69 ms |
| On a connection and thread of its own | 0.05 ms | 2.4 ms |

We could have cut large messages into pieces and let small ones overtake. But a small one would still wait behind what
is in the kernel's buffers, and behind the receiver's hashing of blocks. So there are up to two connections to a peer.

## Noticing a loss

A killed process's sockets are closed by its kernel, so its peers know at once. A paused one's kernel goes on
acknowledging, so TCP's keep-alives see nothing. Hence a rule of our own: whoever has received something, and has
nothing to say for a second, says that it is alive; whoever has had no answer for eight seconds gives up. Idle
connections carry nothing. We count timer beats, not time, so a node that was itself paused does not blame all its peers
when it wakes.

A connection is used in both directions, which halves the handshakes. The price is that closing an idle one can cross a
message coming the other way. The exchange of goodbyes prevents that loss, so a hint of loss always means a real fault.

## Two authorities

The plan was one authority for each cluster. But etcd admits whoever its authority has signed, and users must not reach
it. Its option to demand a host name of clients seemed a risk, as its own JSON gateway is such a client; we did not try
it. Signing users with a second authority, which etcd is never told of, needs no option at all.

## Ports for local clusters

Picking free ports on 127.0.0.1 races with other clusters, and a cluster that is down may find its ports taken when it
resumes. Each cluster instead takes a random address in 127.0.0.0/8, and ports below the kernel's ephemeral range.

## Between separate machines

**The question:** a fetch took 10 to 35 ms between machines that are 2 ms apart. Is that the transport's doing, and how much must a node have asked for to fill the wire?
One host cannot say, since the answer rests on the machines' own queues and on their TCP. Eight machines are enough for each to have several senders.

**It is not the transport's doing.** `bench/scale/exchange.cc` runs it alone, and keeps some requests for 256 KiB open at other nodes, drawn at random. These are medians of 8 machines of 8 cores, from one run with BBR.
Plain TCP gave them 293 to 412 MB/s, and 395 at the median.

| MiB asked for | MB/s | An answer: median; 99%, in ms | A small message's round trip: median; 99% |
|---|---|---|---|
| 1 | 203 | 4; 13 | 2.5; 9 |
| 2 | 277 | 7; 25 | 4.1; 17 |
| 4 | 320 | 10; 53 | 6.2; 31 |
| 8 | 309 | 10; 225 | 5.5; 41 |
| 16 | 342 | 15; 313 | 9.1; 84 |
| 64 | 303 | 23; 1,350 | 10; 76 |

So 4 MiB nearly fill the wire, for about 3 core-seconds a GB. Whatever is asked beyond that piles up at the one slowest holder: the median answer hardly grows, and the slowest takes a second.
And on a full wire, each hop in series costs 5 to 10 ms and not 2. What a reader needs is fewer hops, and a bound for each holder.

We had guessed that BBR's pacing held bursts back. With CUBIC, the medians at 4 and 16 MiB were 333 and 304 MB/s, so nothing was changed.

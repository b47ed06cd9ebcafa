# Transport

## Problem

A round has about 800 client frames and 3,000 between validators, and should take 40 ms. At 400 sites there are
4,400 client connections, and 44,000 at 4,000 sites. Membership must be able to change without a certificate
authority, and a stranger must not be able to lock members out.

## Options

`benchmarks/transport.py` gives the CPU time of both ends over loopback. Ranges are of six runs on a shared AMD
EPYC virtual machine (Python 3.11.7, OpenSSL 3.0.19, uvloop 0.24).

| Option | 900 B | 7,000 B |
| --- | --- | --- |
| Plain TCP on uvloop, no framing: the floor | 7-9 us | 8-10 us |
| uvloop's TLS transport, no framing | 11-15 us | 14-22 us |
| **`ssl.MemoryBIO` on plain TCP, with framing and rate limits** | 16-22 us | 23-32 us |

Prototype results for 830 B, from another day and harness: asyncio TLS 109 us, picows TLS 62 us, websockets 157 us,
pyzmq CURVE 259 us, grpc 357 us.

uvloop's TLS transport is cheaper by 2-8 us, some of which its missing framing would use up. It tells the protocol
about a connection only after the TLS handshake, so idle strangers could not be counted or evicted. That decided it.

Mutual TLS was not built. Python's `ssl` accepts a client certificate only if it chains to a loaded one, so every
change of membership would need a new context. A signed nonce costs one more round trip per connection.

## What was found

- **A handshake cost 6.5-7.6 ms, and I had guessed 1 ms.** 84% of it was inside `do_handshake`. In memory, the
  default groups took 6.8 ms, X25519 alone 0.9 ms and P-256 alone 1.1 ms. Restricting the cipher list changed
  nothing. I did not find out which default group is the slow one. With P-256 the whole handshake takes 1.5-2.2 ms.
  The price is that a newer OpenSSL cannot negotiate a post-quantum group.
- A transport does not pass an `OSError` from `data_received` to the loop's exception handler. A full disk inside a
  handler would have looked like a closed connection, so the connection reports handler errors itself.
- The write buffer's high-water mark is 0, so that uvloop writes at once and a proposal does not wait for the rest
  of the loop's iteration. Its gain was not measured.
- At a connection limit the listener evicts and never refuses. Refusing lets 2,048 idle sockets lock everyone out.

## A site's cost per round

Medians of 100 rounds, in three runs, for a site with one curtailable load, 400 sites and 31 validators.

| Step | Time |
| --- | --- |
| Check the certificate (once per process) | 1.1-1.8 ms |
| Decode a 7 KB update and check its request | 19-35 us |
| Local step | 69-143 us |
| Convexity check, as one stacked call of the validators' function | 109-144 us |
| ... with a dot product first, which passes the plainly monotone pairs | 27-54 us |
| Sign | 27-49 us |
| Send | 14-28 us |

The dot product's figure is its best case: the site's vector did not change between rounds.

## What one connection can cause

A partial KeyUpdate record left OpenSSL in the middle of a handshake message. The next `write` raised, outside any handler, and
the process ended. Catching that error fixes the instance. The audit of the kind found more:

| Finding | Change |
| --- | --- |
| Any exception of a frame's handler ended the process. | Errors that an unchecked field raises close the connection and are logged. Those of the disk, and a fork, still end it. Tests turn this off, so that they see every error. |
| A whole KeyUpdate is 27 bytes and takes 31 us, and OpenSSL handles all that it has in one `read`. A stranger's 256 kB would have stalled a validator for 0.3 s, since the handshake's size was checked afterwards. | Records go to OpenSSL one at a time, and one without data closes the connection. |
| A record with one byte takes 1.9 us and is no frame, so no throttle saw it. | Records that are not full have the frames' rate limit. |
| 2,048 strangers could use up a low limit on file descriptors, and a failed `open` ends a validator. | They get a quarter at most. |
| A follower executed a proposed or announced block before it checked the block's time, so a leader could run the market at 2^60 ms. | It checks first. |

My first rule estimated the number of records from their overhead (9233b4a). That bounded the rate but not the burst, and
I saw the cost of a key update only when I measured it afterwards. With the separate records and `TokenBucket`, a frame of 900 B
takes 17.3, 18.3 and 25.9 us, against 14.8, 15.4 and 17.7 us before (`benchmarks/transport.py`, alternating, on a busy machine).

The first leader that predicted digests passed with the endless loop planted again: its own honest proposal ended the term before
the pool overflowed. It now withholds that proposal, and the planted loop hangs the test.

## Costs per frame and connection

`python benchmarks/transport.py` measures both ends together, over loopback. These are the ranges of three runs on
a shared AMD EPYC virtual machine, with Python 3.11 and OpenSSL 3.0.

| Cost | |
| --- | --- |
| A frame of 900 B (a bid) | 17-22 us of CPU |
| A frame of 7,000 B (an update) | 24-32 us of CPU |
| A handshake | 1.9-2.0 ms of CPU |
| A connection | 44 KiB, without the kernel's buffers |

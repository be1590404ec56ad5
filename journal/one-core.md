# Making one core serve more

This follows [joins-a-second.md](joins-a-second.md). [The performance page](../docs/performance.md#one-resident) has the figures
from a quiet machine. Those here are from a shared one, at loads of 10 to 65, and only pairs that ran side by side mean much.

    roomstate-lab bench joining --scale 0.05 --visitors tls,strangers

## Cold connections (`0d91b9f`)

P-384 was about a third of the profile. This rustls lists it first, and its server takes it from whoever offers it. So the listener
no longer has it, and the client sends X25519 first but still offers it. We also prefer AES-128 with SHA-256, and send no tickets.

Over QUIC every newcomer made **two** handshakes, since TCP raced it and sent its hello just as QUIC finished. TCP now starts
50 ms later. One constant does for any distance, because TLS begins a round trip after TCP. Where UDP is blocked it costs those 50 ms.
At 250 a second, a join fell from 2.13 to 1.75 ms over TLS, and from 3.68 to 1.77 ms over QUIC.

## The benchmark was too kind

Its newcomers' keys were pinned, and they hung up at once. Real ones are strangers that stay. With those, and by reading the listener:

- Each new key was an fsync of `server.db`, and saving the next one **waited for it on the network's thread**. Keys now queue in memory.
- An idle QUIC connection was pinged every second for ten. Now it is pinged only while an answer is awaited.
- Past 1,024 open connections, every caller had to prove its address, at a round trip. Only unfinished handshakes count now.
- The UDP buffer held about a hundred packets, and the table of descriptors grew in the middle of a burst. Both begin large. We did
  not measure either alone.

It was also too harsh: its own threads could run on the server's core, until `3ef4b9b`. That changed less than I expected.

## The rest is flat (`a53b30c`)

After the handshake, nothing was above a ninth: the certificate 11%, three signature checks 10%, the commit 5%, reading the same
few events 3.5%. So there are many small cuts. The join's signature stands for its request's. Saving and welcoming are one job.
A room keeps the last 48 events that it was asked for, and a server its last 16 signed statements. Above 320 joins a second the
room's worker rests 3 ms when idle, so that jobs share a wake-up and an fsync.

| Over TLS: time a join at 750 and 1,000 a second | | |
|---|---|---|
| Before | 1.19 ms | 1.07 ms |
| After | 0.93 ms | 0.85 ms |
| After, with mimalloc preloaded | 0.94 ms | 0.83 ms |

**Wrong guess: the allocator.** The C library was 13% of the profile, and mimalloc seemed to gain a sixth in a busier run, as did
`chrt -b`. With the rest in place it gained 2% at most, so it is not used. On the quiet machine, which has another processor, the whole set gained only
about a seventh on kept connections, and the rate that they reach hardly moved.

Not done: templates without a signature, which would let anybody probe for bans, and skipping a notarised key's own signature, 3%.

## Heads that pile up

Joins under way together each leave a head, and a template cites twenty. Heads that a choice leaves over are now dealt out among
templates (`rooms/crowd.rs`), and past 128 waiting templates comes 429. Before, a resident did not recover from one overrun.
Now a join after it mostly costs what it did before, though the first seconds are still slow.

**The price is useful work during the overrun.** Each dealt template is a merge of its own, of states that are the further apart
the more joins are under way. At `3ef4b9b` a resident that could serve 1,000 a second served 706 when offered 1,250, at 1.5 ms each.
The old one served all of 1,500 for the four seconds, late, and stayed slow.

**A bug, and a wrong diagnosis.** The test for dealing failed on a busy machine. I blamed slowness, and changed the order of dealing.
It failed again: *checking* a join also chose parents, and marked them as dealt though no template cited them. So they waited
half a second, and were dearer to merge. In the same change, a choice that took long came to serve longer, up to 100 ms (`be22a63`).
Side by side with a build of about `3227daa`, on kept connections offered 1,250 a second, it served 989 where that served 763. In a
second pair it served 1,211 where that served all. So a gain is not shown, and the quiet machine's figures are from before it.

## Events, one a request (`3227daa`)

Alone, one core met 1,111 a second long ago. Nobody had measured it with the default of one copy: 474 and 488 a second on the busy
machine. Checking and resolving were 16% of that profile. The rest was threads waking, an fsync for each event, and the copy's request.

Grouping in the room's worker cannot help, since on one core it is done before the next event is checked. So requests now gather
in front, while the room's last group is on its way (`intake/convoy.rs`), and a lone small event is checked where it arrives.
Groups across rooms would be larger, but one busy room would then hold up all. With a peer the next run gave 1,539, and the quiet
machine 1,200 to 1,700. Without a peer, the quiet machine shows no gain: 2,047 to 2,099 before, and 1,908 to 2,296 after.

## A load balancer

Peers hold the same rooms, so a balancer in front of peers gains nothing for intake. Two servers with names of their own need
no balancer, but cannot share users. That leaves one name and key, and disjoint rooms.

HAProxy's own `balance hash` moves requests when a server is down, to one that lacks the room, so the settings compute the server
themselves. The hash gave one server 60% of the events in all three seeds, and joins gained 1.54 to 1.67 times. A map for the 20 busiest rooms
made that 1.67 to 2.00. The map is needed anyway, for rooms made here, whose IDs nobody can choose.

Behind HAProxy one server took 1,130 to 1,270 cold joins a second, since TLS was on other cores. That is a closed loop, with a p99 of 80 to 90 ms.

## What limits it next

A new connection costs about 0.5 ms on top of a join's 0.8, and a stranger's key 0.2 more. 1,000 cold joins a second with room to
spare needs half of all that gone, and no one part is large. Refusing comes after the handshake, so under overload the
listener, not the room, should be the one to say no.

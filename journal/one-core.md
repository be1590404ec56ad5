# Making one core serve more

**The problem.** [The first measurement](joins-a-second.md) missed 1,000 joins a second by far when each join opens a new
connection, as real ones do. One core also took in too few single events once each had to be copied to a replica.

**The decision.** We made handshakes cheaper, removed many small costs, batched writes in front of each room, and let two servers
share a name behind a load balancer. **1,000 new servers a second is still missed.**
The results (`results/performance.md` at `2b2e0e85`) have the figures from a quiet machine. Those here are from a shared
one, at loads of 10 to 65, and only pairs that ran side by side mean much.

    roomstate-lab bench joining --scale 0.05 --visitors tls,strangers

## Cold connections (`0d91b9f`)

P-384 was about a third of the profile. This rustls lists it first, and its server takes it from whoever offers it. So the listener
no longer has it, and the client sends X25519 first but still offers it. We also prefer AES-128 with SHA-256, and send no tickets.

Over QUIC every newcomer made **two** handshakes, since TCP raced it and sent its hello just as QUIC finished. TCP now starts
50 ms later. One constant does for any distance, because TLS begins a round trip after TCP. Where UDP is blocked it costs those 50 ms.
At 250 a second, a join fell from 2.13 to 1.75 ms over TLS, and from 3.68 to 1.77 ms over QUIC.

## The benchmark was too kind

Its newcomers' keys were pinned, and they hung up at once. Real ones have unknown keys, and stay connected. With those,
and by reading the listener:

- Each new key was an fsync of `server.db`, and saving the next one **waited for it on the network's thread**. Keys now
  queue in memory.
- An idle QUIC connection was pinged every second for ten. Now it is pinged only while an answer is awaited.
- Past 1,024 open connections, every caller had to prove its address, at a round trip. Only unfinished handshakes count now.
- The UDP buffer held about a hundred packets, and the table of descriptors grew in the middle of a burst. Both begin large. We did
  not measure either alone.

It was also too harsh: its own threads could run on the server's core, until `3ef4b9b`. That changed less than I expected.

## The rest is flat (`a53b30c`)

After the handshake, nothing was above a ninth: the certificate 11%, three signature checks 10%, the commit 5%, reading the same
few events 3.5%. So we made many small savings. The join's signature stands for its request's. Saving and welcoming are one job.
A room keeps the last 48 events that it was asked for, and a server its last 16 signed statements. Above 320 joins a second the
room's worker pauses for 3 ms when idle, so that jobs share a wake-up and an fsync.

| Over TLS: time a join at 750 and 1,000 a second | | |
|---|---|---|
| Before | 1.19 ms | 1.07 ms |
| After | 0.93 ms | 0.85 ms |
| After, with mimalloc preloaded | 0.94 ms | 0.83 ms |

**Wrong guess: the allocator.** The C library was 13% of the profile, and mimalloc seemed to gain a sixth in a busier
run, as did `chrt -b`. With the rest in place it gained 2% at most, so it is not used. On the quiet machine, which has
another processor, the whole set gained only about a seventh on kept connections, and the rate that they reach hardly
moved.

Not done: templates without a signature, which would let anybody probe for bans, and skipping a notarised key's own signature, 3%.

## Heads that pile up

Joins under way together each leave a head, and a template cites twenty. The heads that do not fit are now shared out,
or *dealt*, among the templates, and past 128 waiting templates comes 429. Before, a resident did not recover from one
overrun. Now a join after it mostly costs what it did before, though the first seconds are still slow.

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
into a write batch, while the room's last batch is on its way, and a lone small event is checked where it arrives.
Groups across rooms would be larger, but one busy room would then hold up all. With a peer the next run gave 1,539, and the quiet
machine 1,200 to 1,700. Without a peer, the quiet machine shows no gain: 2,047 to 2,099 before, and 1,908 to 2,296 after.

## A load balancer

Peers hold the same rooms, so a balancer in front of peers gains nothing for intake. Two servers with names of their own need
no balancer, but cannot share users. That leaves one name and key, and disjoint rooms.

HAProxy's own `balance hash` moves requests when a server is down, to one that lacks the room, so the settings compute
the server themselves. The hash gave one server 60% of the events in all three seeds, and joins gained 1.54 to 1.67
times. A map for the 20 busiest rooms made that 1.67 to 2.00. The map is needed anyway, for rooms made here, whose IDs
nobody can choose.

Behind HAProxy one server took 1,130 to 1,270 cold joins a second, since TLS was on other cores. That is a closed loop,
with a p99 of 80 to 90 ms.

## What limits it next

A new connection costs about 0.5 ms on top of a join's 0.8, and a stranger's key 0.2 more. 1,000 cold joins a second with room to
spare needs half of all that gone, and no one part is large. Refusing comes after the handshake, so under overload the
listener, not the room, should be the one to say no.

## A second pass over new servers

Each pair below ran at the same time **on the same core**, at 250 a second, each in a network namespace of its own. That was
the only way to see a few percent on the shared machine.

    roomstate-lab bench joining --scale 0.01 --visitors strangers    # and askers

**A busy resident made everybody shake hands twice.** Once it was 50 ms behind, TCP began beside QUIC, and won. In a profile of an
overrun, the handshakes were 8% for TCP and 7% for QUIC, and most requests came over HTTP/2. So falling behind made each join dearer.
QUIC now has a head start of 250 ms, which is what a newcomer loses where UDP is blocked. In two runs at `--scale 0.05`, on
neighbouring cores and with the framing below, a witness that was offered 1,000 a second had a p99 of 140 ms where it had been
4.9 s, and a contact at 750 had 47 ms where it had been 238 ms. But in the first of those runs the contact was worse at 500, with
762 against 310 ms, and that run was on the shared disk. It puts the collapse off, and does not make a join cheaper.

| Tried, and not kept | Gain |
|---|---|
| A framing of our own in place of HTTP/1.1 on QUIC's streams (`d537269`). Each request had ended with a FIN, a STOP_SENDING and a RESET in packets of their own | 21,200 packets for 1,000 joins became 15,400. But processor time fell by 4% at most, in six pairs. I had expected 12%. It may be worth more on a real network card |
| mimalloc, preloaded | 2 and 3% |
| Larger caches in glibc's allocator | 2 and −1% |
| The AVX-512 code of `curve25519-dalek`, which takes a compiler flag | A single check takes 38 µs for 40. A term of a batch takes 3.6 µs for 5.6 |

What is left is flat: the room's work 25%, QUIC's packets 21%, the handshake 11%, four signature checks 10%, and `malloc` and
fresh pages about 12%. **1,000 new servers a second stays missed.** Not tried: skipping a notarised document's own signature,
since anybody could then strip it from the copy that we pass on.

## Batches that had got slower

`bench serving` had shown a fifth less than at `27e23bc`. We posted 38,173 events of such rooms, 16 clients and 100 a
request, to both servers from one script. Sharing one core, an event cost 2 to 7% more than it had, in six pairs, with
the same number of fsyncs. The profiles show no single cause. So **we could not reproduce most of the fifth**. Each
commit had run its own harness, which may explain it.

The profile did show 3.4 events an fsync. A batch touches dozens of rooms, and had committed in all of them before the
next was checked. Now a batch that has been checked queues once more, behind those that wait, so all reach their rooms
together. With nobody waiting it costs nothing.

| Four runs each, in turn, without LTO | Events a second on one core | fsyncs | On four cores |
|---|---|---|---|
| `27e23bc` | 6,563–7,398 | 11,100 | 18,400–24,200 |
| Before | 6,567–7,081 | 11,100 | 18,400–21,700 |
| After | **7,702–7,919** | 6,800 | 18,400–21,100 |

In a single room it changes nothing. Two earlier runs on four cores, at a load of about 36, had `27e23bc` ahead: 29,000
against 25,000 to 26,700.

# Verified joins a second from one resident

**The problem.** One resident should serve 1,000 verified joins a second on one core, without network delay and with a p99 under
50 ms.

**The decision.** Joins that arrive together share one choice of parents, and self-signed certificates use P-256. **The target is
met on kept connections in three runs of ten on a shared machine, and missed by far when every join opens a new connection.**
[A later entry](one-core.md) goes on from here.

    target/release/roomstate-lab bench joining --scale 1

A real server is pinned to one core. Joins of 500 servers arrive at random for 4 s at each rate, and are timed from
when they were due. Each does `make_join` and `PUT join`, and checks the certificate, the statement's signature and the
four entry proofs. A second room then recomputes every statement. Left out: witnesses, copies on a peer, gossip, and
fetching keys. The machine was shared, and one build's time a join varied by half with the load on it.

## What the profile showed

**Choosing parents was 31%.** Every join changed the heads, so each template and each check of a join resolved them
anew. Now, when a choice has four parents or more, it serves all joins for 8 ms, as long as nothing but such joins has
come. A ban ends it at once, and a quiet room never shares. Old and new side by side, at `--scale 0.05` and a load of 17:

| Kept connections | Before | After (`9d8877e`) |
|---|---|---|
| 500 a second: time a join, p99 | 1.10 ms, 13 ms | 1.07 ms, 19 ms |
| 750 | 1.05 ms, 34 ms | 0.89 ms, 18 ms |
| 1,000 | 1.72 ms, 3.75 s | 0.90 ms, 146 ms |

The highest rate with p99 under 50 ms was 500 to 750 before. In ten runs after, at loads from 10 to 60, it was 500 twice,
750 five times, 1,000 once and 1,250 twice. The two runs in the full room gave 1,250 and 750.

**New connections are dominated by P-384**, which is a third to a half of the profile.

- I first blamed the self-signed certificate, whose key was P-384. With P-256 (`2587055`) and the change above, a join
  over a new TLS connection fell from 3.4 to 2.85 ms side by side, and from 4.4 to 3.2 ms in a busier pair of runs.
  That commit's message overstates it: the profile still showed P-384.
- The rest is the key exchange. Putting X25519 first in the provider's list (`b81b27a`) changed nothing: 2.65 and
  2.75 ms, with `p384_ecdh` still in the profile. A rustls server ranks P-384 above X25519 whatever the order of the
  list, so I took it back. Leaving P-384 out of the listener's list should remove the cost, but overrides the library's
  preference for the stronger curve. It was not tried.

## What limits it next

- Ed25519 is about a fifth: two requests and the event are checked, a statement and a certificate signed.
- **Past its limit the resident slows down instead of refusing.** Templates wait, more than twenty joins get the same
  parents, and heads pile up. Heads that fall 1,024 events behind count as lagging branches, which are merged only every
  10 s. After one overrun, 500 joins one at a time did not bring the cost back down, so the suite starts a fresh server
  for each kind of connection. Handing different heads to templates that are out at the same time should cure it.

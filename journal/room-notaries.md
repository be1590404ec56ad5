# Room notaries

**The problem.** A hostile server showed each resident a different key under one key ID, and joined once at each. Every
resident then built on a join that the others could not check, and the room was split for good.

**The decision.** A room's create event names notaries, and an event there needs a key that one of them has signed. A key
ID may have several keys, so a notary that has been shown two signs both, and everybody admits both.
[docs/keys.md](../docs/keys.md) has the rules and their price.

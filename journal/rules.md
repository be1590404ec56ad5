# The rules: read each event once, then never touch a string

**The problem.** Resolution checks the same event many times, and a room holds 2 million of them. The first
merge after the full room's partition alone checks 50,000. Rules that parse JSON or compare user IDs at each
check would set the pace of every merge, and would need each event's content in memory.

**The decision.** Each event is read once into 24 bytes, its *auth fields*, with names interned. What is rare (power levels,
the create event, third-party invites) sits behind an `Arc`. No other layout was built, so these figures
stand alone. Three runs on a busy machine, with warm caches:

**Since then.** A seal holds [only the verdict](certificates-of-steps.md#smaller-decisions), and no longer the rule. Third-party
invites [remember their key](pinning-and-gaps.md#work-that-a-sender-can-cause), and [budgets](admission.md) bound what an origin
may send.

    cargo run --release -p roomstate-rules --example cost

| | Measured |
|---|---|
| Check a public join | 23, 25, 25 ns |
| Read a join into auth fields | 211, 147, 147 ns |
| Read power levels of 200 users | 21, 21, 28 µs |
| Hold 10,000 of those | 26 MiB |
| Hold 700,000 names | 36, 35, 35 MiB |
| Check the worst third-party invite that we could build | 186, 186, 187 ms |
| Check it again | 61, 78, 58 ns |

Three things follow from the verdict being sealed and proven:

- **State is read lazily.** Each read costs a proof in a certificate. A public join reads three entries, and
  the power levels are not among them. Synapse fetches them for every member event, to the same effect.
- **The rule that is named must not depend on arrival order**, since the seal hashes it. Interned numbers do
  depend on it. So rules 10.6 to 10.10 each run over all entries, where one loop over the entries would name
  whichever fault had the smallest number.
- **What no state could mend is decided while reading.** Rules 9 and 10.1 to 10.3 are therefore named before
  rule 6. That changes no verdict, and it is why a malformed event needs nothing kept beside its auth fields.

## Third-party invites

The specification tries every signature with every key, which two events of 64 KiB could make half a million
checks. A cap on that would change verdicts. It turned out that none is needed: Synapse tries only the first
Ed25519 signature, so about 1,100 keys is the worst, and each invite remembers its outcome for the last 16
sets of keys. What remains is 0.19 s for each hostile invite, from a user who may invite.

## What Synapse does that the specification does not say

These came as surprises. Each has a line in `crates/rules/tests/cases/`.

- Without power levels, state events need level 50, not 0.
- Power levels under a state key other than `""` are checked for shape, but never against a predecessor.
- A member event whose state key has no colon is rejected. One without the `@` is not.
- The keys of a third-party invite count up to the first malformed one. `"public_keys": null` spoils even a
  good `public_key`; `"public_keys": "none"` does not. Their base64 may hold stray characters.
- `additional_creators` may have an empty local part, and a port such as `+99_999`.

Python reads digits of other scripts in such a port. We [did not at first](bugs/a-port-in-other-digits-was-rejected.md), and
now take those of Unicode 14, as in power levels.

## How we know

Every verdict in `tests/cases/` (575, counting each room version) was also put to Synapse 1.167.1's
`event_auth`. A throw-away script then mutated those rooms at random: other senders, types and state keys,
and odd values at any depth of the content. Of 933,418 events in 48,000 rooms, Synapse accepted 365,511,
refused 436,524 by a rule, and raised some other error on 131,383. Our verdict differed on none. The lasting
form of this comparison is `roomstate-lab judge`.

**Not solved.** The auth fields are read before the verdict is known, and names are never forgotten. Rejected power
levels can so leave thousands of names in memory, and a rejected third-party invite up to 64 KiB. Only a limit
on what each origin may send bounds that.

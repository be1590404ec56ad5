# A storm that counts everybody

## The problem

The storm's p99 could be good while many joins were not. In one run of 4,000 servers it covered 3,339 of 3,774 honest joins, and 258 of the others had failed.
Every witness list had a quorum on both sides of the partition, nobody moderated, and nobody used a Matrix client.

## Decisions

All runs here were small, unoptimised and on a busy machine, so this page has counts and no times.

**The headline is a share.** A failed or wrong join never meets the limit. A second share also counts the newcomers without a living contact, so that definition hides nothing.

**A quorum is in reach if `threshold` honest witnesses are.** The first version kept the older rule, under which the contact does not count as a witness. With shared lists of two of three, that
excused 10 of 23 joins, of which 6 were verified long before their quorum "returned", probably through another resident or on kept signatures. The plain rule excuses fewer.

**New lists replace those of a drawn schedule, from a random stream of their own.** Drawing them in place would have changed every later draw. Now a seed has the same arrivals and faults with any kind of list,
and with the old flags its schedule is the same, byte for byte. The lists do know who is dishonest, as far as it takes to keep a right answer possible.

**The storm signs the moderator's events itself, as the room's creator.** A resident's user would need a promotion that survives the merge of both sides' power levels, and no honest server sends a message that evades a ban.
The price is that no server's own path for sending a ban is measured. Each event names its part in its text, so hosts still tell each other nothing.
With a redaction of the wrong event, and the evading words sent by the moderator, all 21 servers of a small storm were reported.

**Clients scroll back beside their syncs.** At first they filled a `limited` gap before the next sync. After a heal those pages are slow on a member, and held up every later message.
Only two clients of each server are recorded, since 150 of each of 3,000 would take gigabytes. The clients found [a bug](bugs/a-join-that-was-merged-late-never-reached-sync.md) at once.

**Time on disk is sampled.** The kernel's delay accounting is off by default, and turning it on changes the whole machine. So the storm counts the threads that it finds in uninterruptible sleep.

# What a second look at the safety promises found

**The problem.** After the first fixes for lost events and misleading answers, twelve of 10,080 simulated seeds still failed for two
reasons, two checks had been loosened to pass, and a notary could lose its own rooms by changing its key.

**The decision.** A key document's expiry is read by its own server's clock, every signed join is kept, a member checks
a history before it hands it on, and a notary's appointment is stored with its key. Each has a scripted test, since a
seed plays out differently after any change.

That campaign, at `5a423a3`, had 29 failing seeds in all: 19 plain, 7 with `--hostile` and 3 with `--members`. No state
was wrong of 2,105,246, and no acknowledged event was lost of 2,457,718.

## A replica's 401s were its clock, and not the back-off

We had read five of the ten traces, and blamed the pause between two fetches of a key. That was wrong. In seed 100949 at
`5a423a3` a server refused one replica 86 times in 13 seconds, and not one fetch of that replica's key failed. All ten
seeds have a skewed clock, and the largest skew is nine days. A key document is valid for a week, so to that server
every document had expired, however fresh.

| Option | |
|---|---|
| Publish documents that last a month | It moves the limit, and does nothing for a Synapse's documents, which last a day |
| Believe any document that its server has just given us | It brings back the key that expired in 1970 and still signs requests |
| **Read the expiry against the `Date` of the server's answer, if that is earlier than our clock** | Chosen. A server that lies about its date gains what it could have had by publishing a later expiry |

The first two were reasoned about, and not built. We counted the 401s for want of a key in the traces of
`simulate --seed N --trace`, for seeds 300,001 to 300,100. There were 512 at `5a423a3`, with 101 in the worst seed, and
68 after this change, with 16 in the worst. The back-off does matter a little, since a replica's copies are refused
during it. So for a replica it no longer grows.

## A third join event

Both seeds joined over several requests. In one, a contact said that it lacked the first event's parents, so the
newcomer dropped that event, and a late copy of the request then got it saved. In the other, a contact that was only
behind turned down both events, and they gave way to a third after a second.

No answer proves that an event is not in the room, so every signed join is now kept. Two of them give way only if every
contact refuses them, or no contact and no witness has their parents, and only after 15 seconds. We considered never
giving way, and telling the operator to forget the join. That is less code, but a server with `auto_join` would stay out
for good once a lost disk had taken the parents.

**The limit still has an exception.** Without witnesses, each contact that offers a template on secret parents
[costs one more event](two-join-events.md). One seed in the next 10,080 reached three with no secret parents: two honest
contacts lacked each other's parents, and the second event's welcome came after 0.9 s, when a third had been signed
after 0.4 s. Now a third waits 15 s here too, unless the second was welcomed. The price is that two silent liars among
the user's own contacts delay a join without witnesses by that long. One liar cannot, even with its referrals, because
the user's contacts take turns.

## A member's `history` link

| Option | |
|---|---|
| Leave the link out, since a member's answer always has an inline certificate | Clients were told that it is always there |
| Pass a resident's stream through | A hostile resident's junk would come from our own API, with a 200 |
| **Fetch it, check it, and then hand it on** | Chosen. The next resident is asked if one fails. It costs as much as a join without witnesses, and the certificate is held in memory meanwhile |

The checker had also let any 403 for a newcomer's state pass in the hostile room, whose history can undo a join. It now
asks the offline resolution for a merge in which that join really loses.

## A notary's appointment belongs with its key

The chain from an old signing key to a new one lay in `server.db`, so an older backup or an export lacked it, and it
needed a secret file beside the key, which systemd's credentials do not allow. Putting that secret into backups would
have cured all three, but then a stolen backup could forge events in every room for good. The chain is public, so it now
lies in the key's own file or beside it, and the secret falls back to the data folder. One case is left to the operator:
a key in a read-only folder that was made without `--replacing`, with a backup from before it.

## More that the simulation found

- Three seeds in 10,080 were the checker's race: it asked its last question after the final exports, and a delayed
  request had brought one more event in between. That question now comes before the last comparison, so such an event
  makes it export again.
- At `b04ab9f`, a server that refilled a lost disk could miss an event that its replica resolved between listing its log
  and listing its waiting events, and then deny it for a moment. It now reads the log again. The test holds the second
  list back until the missing parent has come.
- A member answered a late retry with its event from the timeline, which has no signatures. It now signs that copy again.
- "A newcomer has named heads that are resolved nowhere" was put down to step frames, and came back without them. In the
  trace that we read, the newcomer was a resident, and still held the head. It had pulled an unacknowledged event from a
  mirror that was then wiped, which is [the known gap in promise 7](../docs/promises.md#what-is-outside-them). The
  checker had never exported that room from newcomers. It now does, and checks the answer against those events. Heads
  that are on no disk at all still fail. Of the five earlier seeds, only 109732 had a newcomer that was a resident by
  then. So had all four such seeds in the next campaign.

## What trying each promise by hand found

A script drove running servers on default settings, and searched their folders for redacted text. None of these had a test:

- A member that keeps the whole state kept redacted state events for good, in the file of the state at its join. It now searches that
  file. An index would save the search, but costs memory in every such member for something that is rare.
- A member kept a target that came whole after its redaction, and a forgotten join stayed in `server.db`'s free pages.
- After a join was resolved away, only `state` refused. `entry`, `entries` and `history` went on giving the old state as current.
- `export`, `timeline`, `messages` and `roomstate checkpoint` did not say that events were waiting. A member always said
  `caught_up: false`.
- A join on `history` had no certificate in its status, and for a moment its server said that it did not hold the room.

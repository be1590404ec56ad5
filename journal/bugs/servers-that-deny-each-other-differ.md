# Two servers whose own ACLs denied each other kept different states, and both said that they had caught up

**How it showed.** In a room of two servers, each set an ACL that denied the other while that was down. A minute after both were back, nothing had changed.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** Neither asks a server that it denies for anything, or takes anything from it. So neither knew of the other's ACL.

**Fix.** Both now say `caught_up: false`. A server offers a removed contact the ban or ACL of its own that did it. One that denies the sender does not take that event, but
checks its signature, and keeps a redacted copy as a cause for doubt. It counts while its sender has the power for it in our present state, and no other server of the room shares with us.
The doubt outlasts restarts. Once both have lifted their ACLs, they converge.

This file once said that even the doubt was impossible, since a denied server could keep us from witnessing. That is a cost and no proof, and the two conditions keep it small.

**What no design can close.** A denied server that has the power can write such an ACL afterwards, on a parent from before its own denial. We are sent the same bytes as by an
honest one. These attempts to make the honest two agree all fail in that other run:

| What we might do | Why it fails |
|---|---|
| Take its ACL if the resolution prefers it | Between the two, the timestamp decides, and the denied server chooses that |
| Let the sender with less power give way | No ACL would hold against the server of an administrator, and the resolution may still choose the other ACL |
| Take its ACL into the state, and not obey it | Other servers obey it and shut us out. We would also have to take all its later events, so it would not be denied |
| Ask a third server which came first | If neither denies that server, it brings both ACLs across already. If one does, it is a party |

At first a server that still had another source raised no doubt, since one denied administrator could then have stopped every witness of a room. The flag has since ceased to gate anything.
So it is now false while the ACL denies any joined server that may set the ACL. That ends when its users are demoted or removed. For a creator in version 12 it lasts as long as the denial.

**Test.** `converging::servers_that_deny_each_other_are_both_in_doubt_until_they_lift_that`, `a_server_that_denies_the_one_that_bans_it_is_in_doubt_alone` and
`a_denied_administrator_raises_doubt_beside_another_resident_until_it_is_demoted`, and the scenario `two-servers-that-deny-a-third-say-that-they-differ`.

**Cost.** A denied server with the power to set ACLs can put a server in doubt that has no other source, until it is demoted or `roomstate accept-loss` dismisses it for that run. A contact
that we have removed gets one request after pauses that grow to 30 seconds. A new table, `denials`.

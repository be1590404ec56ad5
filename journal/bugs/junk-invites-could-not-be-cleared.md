# Invites from servers that had gone could not be cleared, so a full table stayed full

**How it showed.** Declining an invite whose server did not answer gave 502, and the invite stayed. A thousand addresses that fill the table and fall silent had every later invite refused for good.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** An invite was closed only if its server took or refused the rejection.

**Fix.** A declined invite is closed here whatever its server does, as in Synapse, and the answer still says that the server was not told. That a thousand addresses can fill the table cannot be prevented. An invite that we have signed is never forgotten, the table is finite, and a run in which a thousand honest servers invite our users looks the same as one in which an attacker does. Further invites get a retry hint until some are declined.

**Test.** `refilling::an_invite_can_be_declined_although_its_server_has_gone`.

**Cost.** To repeat a rejection that has failed, a client must name the inviter's server in `via`.

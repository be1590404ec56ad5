# The history visibility `invited` was taken for `joined`

**How it showed.** The messages between a user's invite and its join came redacted to its server, and stayed so.

**Found by.** A tester of the clients and connectors.

**Cause.** Only a joined user in the state before a message made it visible.

**Fix.** If that state has the visibility `invited`, an invited user does too. A server also asks for such messages if it has them blank. An invite alone still lets a server read nothing.

**Test.** `blanking::a_server_gets_the_messages_since_its_invite_only_under_invited_visibility`.

**Cost.** Each such message costs a look at the memberships of that server's users.

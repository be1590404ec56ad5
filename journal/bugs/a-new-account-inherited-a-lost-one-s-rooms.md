# A new account inherited the rooms of a lost one

**How it showed.** After a restore, whoever registered a lost name could join and read that user's private rooms. And an owner whose name a restored room still knew could never register it again.

**Found by.** A model that listed what the documents admit.

**Cause.** Rooms know only names, and nothing here remembered which had been taken.

**Fix.** An account that is made after an accepted loss has its date. Before and after each of its requests, each new room of its is searched once for a membership that the name has sent earlier. If there is one, the account gets 403. `client.returned_names` gives a name back with a token of its own, also in place of such an account.

**Test.** `clients::accounts::a_lost_name_gets_its_rooms_only_with_the_token_that_gives_it_back`, and the scenario `new-account-does-not-inherit-a-lost-one-s-rooms`.

**Cost.** A setting, which the operator needs for each lost user. The thief's join is still made before it is locked out. An open invite of the lost user can be accepted, as any invite of a name without an account can. The dates are from this server's clock.

**What failed.** Refusing such a join by its template was not built: the room can also come back through another user.

**What the first fix got wrong.** A model that tested it found that the new account's display name followed its join into the private room. Each room is now searched before it gets a name, and a held one before a join.

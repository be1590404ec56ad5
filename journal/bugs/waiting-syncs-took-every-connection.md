# Clients that waited in `/sync` kept all others from sending

**How it showed.** Beside 4,096 long polls, another user's send got no answer in 100 seconds.

**Found by.** A model that tested overload.

**Cause.** Only the local API kept an eighth of its connections from long polls.

**Fix.** The client API does too. Both also go by the limit on open files.

**Test.** The scenario `long-polls-of-clients-block-no-send`.

**Cost.** By default 3,584 clients can wait at once. One account with many addresses can still take those places.

# A timeline token that outlived a loss got a message a second time

**How it showed.** In the promise check a resident without replicas showed a message whole, and then lost the end of its room's file. A relay
brought the message back without its content, and the whole copy came later. The client's old token got it again, with `limited: false`.

**Found by.** [The promise check](../../tools/promise-check/README.md).

**Cause.** A token was checked against the order of the log's events, which was the same as before. That says nothing about which copies the client has had.

**Fix.** Each loading of a room begins an epoch, which tokens name. A loading notes how many events and late copies are left of each earlier
epoch. A token that is beyond that gets `limited`, as does one whose epoch the disk does not know. So it works after an older or an empty disk too,
whether or not the loss is known. A loading that knows of a loss in the room's file forgets all epochs. A first fix went by the time of the last known loss, and so missed an older disk.

**Test.** `salvaging::a_token_is_limited_once_its_events_have_been_lost_although_they_are_back_in_the_same_order`.

**Cost.** A fourth part in a resident's tokens, and the table `timeline epochs`. The first `timeline` request after a room is loaded waits for
a commit. So while writes fail, as on a full disk, that read makes the server exit as any failed write does. A token that has lain unused through 256 such epochs gets `limited`. Tokens of earlier versions work, and are checked as they were.
Since the first read of a timeline writes to the disk, a server whose writes fail now stops at that read.

# A server that had lost a room gave an empty export and an empty backup, with 200

**How it showed.** While it waited for its replica, the guide's command replaced the last good backup with an empty one. After a wipe `GET /rooms` gave an empty list.

**Found by.** The outside checks of `9ed6d44`.

**Cause.** None of the three handlers looked at standings or losses.

**Fix.** They answer 503 while the answer may lack something: an export until its room serves and has no outstanding loss, a backup until the server is ready, and the list until the replicas have been heard. So do the lists of invites and of fraud proofs. A server without replicas whose folder was emptied or put back is ready again, but gives no backup until that loss is accepted. A backup is cut off if a loss comes to light meanwhile. `?partial=true` asks for what is there.

**Test.** `keeping::an_export_a_backup_and_the_list_of_rooms_are_whole_or_refused`, `keeping::an_emptied_folder_without_replicas_gives_no_backup_until_its_loss_is_accepted`.

**Cost.** Scripts that read these right after a start must wait for `/ready`.

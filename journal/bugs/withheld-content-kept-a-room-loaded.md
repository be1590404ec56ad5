# A banned server's withheld content kept a room loaded

**How it showed.** It had sent only the redacted copy of one message.

**Found by.** A model that tested overload.

**Cause.** A room stayed loaded while it lacked any content, even with nobody to ask.

**Fix.** It stays loaded for that only while it has another server or a replica. With one it must stay: an idle room does not hear when that server gets the content.

**Test.** The scenario `withheld-content-keeps-no-room-loaded`.

**Cost.** None.

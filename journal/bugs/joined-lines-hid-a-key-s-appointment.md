# A key file whose lines were joined lost its appointment

**How it showed.** It started without an error, and after a restore every send got 503. A store of secrets may join lines.

**Found by.** A model that tested the operator's tools.

**Cause.** The key is read by words, and its appointments were read by lines.

**Fix.** Both are read by words.

**Test.** `a_key_file_whose_lines_are_joined_keeps_its_appointment` in `keys/succession.rs`.

**Cost.** None.

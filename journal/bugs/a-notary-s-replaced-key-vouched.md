# A notary's imported key vouched for any server if the present key had the same ID

**How it showed.** A keyring had a notary's old key from an import, and the notary published another under that ID. A document signed with the old one was believed.

**Found by.** Somebody who made or tested the fixes after `9ed6d44`. Who it was is not recorded.

**Cause.** We asked whether a document lists the key's ID, and not whether it lists the key.

**Fix.** The key itself is compared.

**Test.** `a_notary_s_imported_key_vouches_for_nothing_under_the_id_of_its_present_one`, in `federation/tests/wire.rs`.

**Cost.** None.

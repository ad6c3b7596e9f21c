# Damage in the first hundred bytes of an archived object was reported as a wrong key.

Status: fixed. Rank C.

**Found by** [the archive's tester](../../runs/breaking-archive.md), a model, by reading.

**How it showed.** Of 204 flipped bits in a roster, 69 gave "the key does not open it". That stopped a whole restore, and nodes that started with such a roster uploaded nothing.

**Cause.** age keeps its salt and its wrapped key there, and cannot tell their damage from another passphrase.

**Fix.** Up to five other objects of the lineage are tried. If the key opens most, the first is damaged. A small object, `key-check`, is that witness while there is only a roster.

**Cost.** A wrong key takes a few more reads to report.

**Test.** `TestNoFlippedBitLooksLikeAWrongKey`.

# Damage in the first hundred bytes of an archived object is reported as a wrong key, and can stop a whole restore.

Status: open. Rank C.

**Found by** [the archive's tester](../../runs/breaking-archive.md), a model, by reading. One bit was then flipped in each of a roster's 204 bytes in turn: 69 gave "the key does not open it", all between bytes 25 and 98, and none passed as whole.

**How it shows.** The error names the object. By reading: if that is the roster, or the newest link of an app that the roster lacks, `restore-cluster` stops until the roster or that app's folder is moved away. Nodes that start with such a roster upload nothing, and `status` says why.

**Cause.** age keeps its salt and its wrapped key there, and cannot tell their damage from another passphrase. Whether the key opens the lineage's other objects would tell.

**Test.** `TestADamagedSaltStillLooksLikeAWrongKey` in `internal/store/bucket`, with the tag `long`, passes only while the wrong error comes. It runs no restore.

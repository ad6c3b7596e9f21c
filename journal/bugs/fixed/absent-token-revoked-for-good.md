# Revoking a token that did not exist kept every later token of that name out of restores.

Status: fixed. Rank C.

**Found by** a model, by reading. No release had it.

**How it showed.** A script that revokes and then creates `ci` leaves a token which the archive drops as soon as the cluster loses it.

**Cause.** The note stands for a token that only an archive may have, so it matched the name alone.

**Fix.** Each such note is unique, and a token records those that came before it. Comparing times would have let a wrong clock revive a token.

**Cost.** One more read in `tokens create`.

**Test.** `TestRevokingAnAbsentTokenSparesLaterOnes`.

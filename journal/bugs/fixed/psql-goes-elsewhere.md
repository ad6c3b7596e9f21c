# With `PGHOSTADDR` set, `tidewell psql` went to that server.

Status: fixed. Rank B.

**Found by** a tester, a model, by reading.

**Cause.** To libpq that variable beats the tunnel's socket.

**Fix.** `psql` does not get it.

**Test.** `TestSmallThingsThatUsersExpect`.

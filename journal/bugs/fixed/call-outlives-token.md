# A token went on working after it was revoked, in calls that it had already begun.

Status: fixed. Rank B3.

Found at `5369cf9` by the tester of the guards between tenants, a model (`tenants/held_call_outlives_token.py`, `tenants/known21_revoked_token_streams.py`). The open streams were known bug 21.

**How it showed.** A client held back the last byte of a body while its token was revoked, its app destroyed and the name deployed by another customer. It then
got that customer's variables. `psql`, `logs --follow` and a shell from `run` still worked 35 s after a revocation.

**Cause.** A call was authorized once, by name, when its header came. It found its stack later, again by name, and nothing bounded the time between.

**Fix.** The body is read first, within 30 s, and the token is looked up again. Then the stack is fixed by a quorum's read, and checked against the token's tenure of the name.
While a call is open its token is looked up each second, and the call's context ends if that fails. A tunnel on the app's own home ignored that context, and now follows it.

**Cost.** One directory read a second for each open call of a limited token. Such a call also ends when its token's shard has had no quorum for 10 s, since a revocation
could be hiding behind the silence.

**Test.** "a held call" and "open calls" in `TestALimitedTokenKeepsToWhatIsItsOwn`.

# A removed domain came back after `destroy` and `restore-cluster --app`.

Status: fixed. Rank B.

**Found by** a model, by reading the first fix of repeated restores.

**How it showed.** An app was restored, lost a domain by `domains remove`, was destroyed and restored again. It had the domain.

**Cause.** The restore looked only for a note on the name's present holder, and there was none.

**Fix.** It looks for a note on the archived stack, or on any that was restored from it. Adding the domain again takes the note back, or that add would now have been lost.

**Cost.** One more read in `domains add`.

**Test.** `TestARestoreGoesByTheLastWordOnADomain`.

# A note that only a copy was destroyed could get the stack itself deleted.

Status: fixed. Rank A.

**Found by** a second reader, a model, at `004b184f`. No release has it.

**How it showed.** `4dda90e5` noted a bare ID both for a destroyed stack and for the origin of a destroyed copy. [The next fix](recover-revives-destroyed-app.md) gave the origin a prefix, and took every bare ID for proof of destruction. So `recover` refused a live origin with an older note, the archive dropped it, and repair could delete its last replica.

**Cause.** We gave the new mark to the weaker of the two meanings, which left the old, ambiguous notes with the stronger.

**Fix.** A destruction now has a mark of its own. A bare ID only keeps a repeated restore from making another copy.

**Cost.** `recover` can offer a stack that an unreleased build destroyed, as it can one that `62b2aab3` did.

**Test.** `TestANoteThatDoesNotSayWhatEndedDestroysNoStack` in `internal/cluster`.

# A replica with an unreadable sector in its checkpoint is never mended.

Status: open. Rank C2.

Found at `5369cf9` by the tester of storage, a model.

**How it showed.** On the home, every request got 503 for the 60 s that were tried. A follower reloaded once a second and stayed behind. A flipped byte in the
same file was mended.

**Cause,** from reading. `statefile.Decode` passes `EIO` on as it is, and only `ErrDamaged` makes a replica be rebuilt.

**Test.** `storage/bad_sector.py` and `storage/bad_sector_follower.py` in `test/known`, expected to fail.

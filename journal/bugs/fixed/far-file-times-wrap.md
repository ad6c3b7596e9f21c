# A file in /data that was dated 2400 read back as 1815.

Status: fixed. Rank C.

**Found by** the tester of the operator's tools, a model.

**Cause.** A volume stores nanoseconds in 64 bits, and `UnixNano` wraps around. So a cache file that was never to expire looked long expired.

**Fix.** Such a time becomes the nearer end of the range, 1677 or 2262, as Linux does with the range of each file system. To keep 2400 itself would need a new inode format.

**Left as it is.** Times that have wrapped already. By reading, a release's file with such a date wraps too; images compare those dates, so all nodes must unpack them alike.

**Test.** `TestTimesBeyondTheRangeBecomeItsEnds`.

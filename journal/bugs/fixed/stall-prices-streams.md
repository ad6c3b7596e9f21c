# After one stall of a quick disk, its large reads stayed priced as a capped disk's, so wakes did without them.

Status: fixed. Rank C.

**Found by** the developers, who are models, in [the storms for the feed](../../design/one-feed.md): a price twelve times too high, for over ten seconds.

**Cause.** The price was the mean over the last 512 MB, which a good disk reads in a quarter of a second. So 3 s of silence outweighed all else. The disk then counted as capped, wakes read little in bulk, and little came to correct the mean.

**Fix.** A silence of half a second counts while it lasts, and is struck out when it ends, once a minute. And 128 MB in a row at three times the believed speed replace the mean, which ends a slow spell that had no silence.

| In the disk's model, over the true price | Before | Now |
|---|---|---|
| Just after a stall of 3 s | 19 | 1.0 |
| 130 MB after 300 MB at 55 MB/s | 15 | 1.0 |

**Cost.** A capped disk that serves 128 MB without a pause is taken for quick until its cap shows again. Before, that took about 350 MB, or a minute's rest.

**Tests.** `TestAStallPricesStreamsOnlyWhileItLasts`, `TestStreamsAreCheapAgainSoonAfterASlowSpell` and `TestADiskStaysCappedBetweenItsPauses`.

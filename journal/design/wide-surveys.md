# Listing many routes before the first sleep

Topic: Memory. A survey in a lull lists up to 192 MB for the working set's second half, where it listed nothing beyond 32 MB. Stands: yes.

**Problem.** In `variety` every app has served all its routes before it first sleeps, and yet its first wake was a chain of thousands of faults. A log of each [survey](first-wake.md) showed why.
Seventy requests had touched 14,000 to 31,000 pages, a tenth to a quarter of the process. A survey narrowed down at most 8,192. Beyond that it guessed a process of up to 256 MB whole, and listed nothing of a larger one.
Since it had seen requests, [the guess](after-a-boot.md) was left out too. So an app that had been used more woke slower: Node with 384 MB took 3,278 faults and 603 ms, and 310 and 107 in its second wake.

## Options

Nine apps with 384 MB: random, text and objects, in five runtimes, two with forked workers. Each was booted three times, served `variety`'s first requests, and had the variants in turn.
Three nodes and the client shared six cores, and the disk was shared with other work. Six requests at once, one wake at a time, nine wakes a cell:

| Pages beyond 8,192 are | First wake: p50, slowest | Faults on the disk | MB | Second wake: p50 | Faults | Third: p50 | Faults |
|---|---|---|---|---|---|---|---|
| Not listed | 258, 357 | 1,443 | 214 | 218 | 1,033 | 233 | 789 |
| Listed at a chance of 0.2, and waited for | 202, 393 | 1,064 | 186 | 144 | 729 | 254 | 516 |
| **Listed at 0.08, in [the second half](second-half.md)** | **150, 251** | **502** | 169 | 149 | 435 | 250 | 633 |

The limit was then 32,768 pages. Two wakes of the middle row had no wide survey, probably for passing that, so the row is too high, and the limit is now 49,152. Waiting still cost 20 ms of rebuild in each of the three wakes.
Half of such pages are records that one request drew, which is why nobody should wait for them. At 0.08 a third goes on trial in each wake.

The gain is in heaps of opaque data and text: Node 356 → 133 ms, Java 357 → 137, Go 258 → 141. Heaps of small objects gained less or nothing (263 → 251, 184 → 163, 249 → 135), as their faults soon buy the whole skeleton.

| Checks | Without | With |
|---|---|---|
| The nine within one second, 18 wakes: first wake, p50; slowest | 750; 1,406 | 591; 1,844 |
| … second wake | 508; 834 | 454; 1,374 |
| … third, one request: p50; MB | 125; 58 | 142; 92 |
| Six apps alone, in another run: first wake, mean; faults | 219; 1,582 | 168; 787 |
| … wakes 3, 5 and 7, six requests: mean of the means; MB | 185; 148 | 189; 166 |
| … wakes 2, 4, 6 and 8, one request | 115; 77 | 102; 83 |

The storms had the second half's new rule on the same side. They saturated the six cores, and half of the remaining faults were on listed pages that had not come yet. The slowest wake with the change was Ruby with forked workers, which was worse there: 1,307 against 880 ms in two wakes each.

**Only in a lull.** Such a survey took 0.3 to 0.7 s, and 1.2 to 1.6 with three forked workers. A request ends it as before. One for a save or a draft keeps the old limit, since visitors may be waiting. After its fourth round it ends early rather than meet its 3 s, which would lose all.
Only the latest counts, and workers do not borrow each other's, or the lists of a busy app would add up to all of it.

**It costs disk,** which we missed and a tester, a model, measured. Listed pages lie both in a layer and in the hot file, so each copy of the first images grows by up to 192 MB: 743 MB for 604, with a heap of 600 of which 150 were touched.
Recalled pages cost disk in the same way. Where it does not fit, [the second half is left out](../bugs/fixed/working-set-fills-short-disk.md).

**A wrong guess:** that more rounds would be enough. The first test listed 5,700 of 12,000 pages: [pieces that a round had no room for were lost](../bugs/fixed/survey-loses-pieces.md).

## Not kept

| Tried, on heaps of 144 to 160 MB | Result |
|---|---|
| A wide survey in place of the broad guess, up to half of the process | Opaque data and text read 42 to 190 MB a wake for 190 to 250. But Redmine's workers touch 39 to 57% of their pages, so no share tells them apart. Leaving data out of the broad guess does the same by content |
| A wide survey beside that narrower guess, 16 wakes a cell | First wakes 160 ms against 169 in the mean, and 105, 179 and 105 against 100, 167 and 113 afterwards. Nothing, for a longer pause. It is `isGuessedWhole` in `survey_areas.go` |

## What is left

- A route that had no request before the first sleep has nothing to go by. Six such requests to the reference app take 700 to 1,300 faults in a row.
- A process that touched over 192 MB, or over a third of itself, still lists nothing if it is larger than 256 MB.

**Tests.** `TestASurveyInALullListsWhatManyRoutesTouchedBehindTheWake` and `TestWhatASurveyMakesOfAProcessThatTouchedMuch`.

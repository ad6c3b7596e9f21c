# Evening out while images are in flight

Topic: The cluster and its front. Images are weighed as they arrive, no replica is evened out while its stack gets a standby, and the taker of a move has the last word. Stands: yes, but only a model has measured it.

**Problem.** `fleet-share` ran `62e80cdc` on 48 machines with 24 GB of disk each. Their logs show, all "to even out load":

- 4,200 moves of 17,280 replicas in the minutes after registering. One node gave 405 and got 21, another gave 3 and got 212.
- 290 moves of the 240 sleepers' replicas in the six minutes after they fell asleep, for a net shift of 75. 38 standby copies failed, and six sleepers were not cold after four minutes.
- Three disks ran down to their last 33 MiB, while the mean disk ended with 7.5 GB free. One of them had been given seven sleepers in 44 s, by five nodes.

## Causes

1. **A standby's images were not weighed.** A replica was weighed when its members changed or its log fell idle, and images arrive after that. A node's size is its free space plus what it has weighed, so it seemed to shrink,
   and looked too full of everything, empty replicas too. The replica with 2 GB of images seemed to cost 0.2 GB, and its taker got the 2 GB.
2. **A replica could leave while it was to be the standby.** One copy began 76 s after its target had left. The target cannot know: only the sender does.
3. **Givers chose one taker from old reports,** and none asked whether the images would fit.
4. **So did deploys.** A node picked the same lightest mates until its next probe.

## Changes, and the gain of each

`go test ./internal/cluster/placement -run - -bench Burst -benchtime 1x` plays that run second by second, with this package's real choices. Reports are up to 12 s old, copies run at 60 MB/s and begin up to 80 s late.
Those figures are guesses. With no change the model is milder than the machines were: 1,326 and 188 moves, against 4,200 and 290. Means of eight fleets:

| | Moves after registering | Then, of sleepers | With images | Copies cut | Empty replicas | GiB copied | At rest, s | Fullest disk then, GiB free |
|---|---|---|---|---|---|---|---|---|
| Before | 1,326 | 188 | 110 | 18 | 643 | 153 | 373 | 1.9 |
| Only: weigh images when a copy ends | 1,452 | 149 | 97 | 17 | 53 | 146 | 258 | 1.6 |
| Only: ask the voters whether a copy is under way | 1,410 | 171 | 112 | 0 | 820 | 150 | 495 | 4.5 |
| Only: the taker accepts, by its own load, room and promises | 1,312 | 136 | 73 | 19 | 803 | 99 | 375 | 3.0 |
| Only: a pick asks the picked for their loads | 118 | 158 | 101 | 11 | 511 | 135 | 322 | 5.0 |
| Only: images move where two of their size could | 1,531 | 243 | 109 | 38 | 777 | 169 | 503 | 3.7 |
| The first four | 0 | 73 | 54 | 0 | 23 | 73 | 210 | 5.2 |
| **All five** | 0 | 121 | 23 | 0 | 25 | 52 | 197 | 4.9 |

The last copy of a standby ends after about 120 s. The last column is noisy: two runs of one row gave 1.6 and 5.4, since placement's blur has no seed.
Moves that left their taker with under 2.3 GiB fell from 2.1 a fleet to none.

The fifth change is a trade. It moves more replicas, but mostly third ones of 0.2 GB, which leave home and standby alone. Alone it does harm, as it cannot tell who has images. A cramped disk is exempt.
Repair, drains and leaving a short disk make no offer, and ask nobody. A node of an earlier release is taken to accept, and not to be copying. An evening move costs four more calls, and a deploy two probes, off its path.

## What lost

| | GiB copied | At rest, s | GiB free at rest |
|---|---|---|---|
| All five, in that run | 48 | 181 | 4.3 |
| A taker declines until its own stacks have not grown for 30 s (`c1eed3cb`) | 39 | 201 | 3.9 |
| For 60 s | 35 | 245 | 2.9 |
| No sleeper is ever evened out | 0 | | 0.2 |

We had guessed that evening out was what filled the disks, and that it should wait for calm. But the last row is the worst: sleeps and standbys alone fill some disk, and moves are what relieves it.

## What is left

- **A disk can still fill during such a burst.** The worst of the eight fleets was over its size by 7.2 GiB before, and by 2.2 GiB now; the model refuses no write. A home picks its standby from an old report, when it seals,
  and nothing is reserved for that copy or for the sleeps to come. The standby could be asked as a taker is.
- Images that move for the count of replicas or wakes are not spared.
- Moves go on for a minute or so after the last standby is made, and each opens its sleeper's log.

**Tests.** `TestABurstOfDeploysAndSleepsSettlesWithFewMoves`, `TestATakerCountsWhatItHasPromised`, `TestNoReplicaIsEvenedOutWhileItsStackGetsAStandby`, `TestAPickRenewsTheLoadsOfThePicked` and `TestTheTakerOfACopyIsToldThatItsImagesHaveChanged`.

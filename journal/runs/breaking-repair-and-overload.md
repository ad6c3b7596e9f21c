# Breaking repair's brake and the limits on overload

Topic: Tests and measurements. A slowing upstream was taken for an overload, and repair's floor deleted a copy that had been kept.

A tester, a model, read the code, ran 25 loads through the model of `front/line`, and used three or four real nodes on a very busy machine. Trying and fixing together took about 30 minutes.

## What broke

| Input | Before | Now |
|---|---|---|
| An app with no queue, whose upstream slows from 0.1 to 4 s in 20 s, on real nodes | 615 of 1,098 refused; `193cba1`, none | None |
| Its answers swing between 0.1 and 2.1 s (model) | 65% refused | None |
| 1.3 times the capacity for 5 s; a burst and then 80 to 90% (model) | 4 to 8% refused | None |
| Twenty workers with random work of 0.4 s, at twice their capacity (model) | 45% of the rate | Over 80%. [Beside a 2 s route it is less](../bugs/open/limit-starves-uneven-app.md) |
| A burst, and then long polls, on real nodes | 118 of 1,076 refused | A limit that has refused none ends with the burst |
| A node returns to its kept place, with its disk at repair's floor (test of `store/group`) | Its diff was refused twice, so it deleted its copy, and could not vote again | It catches up |
| A wake of 24 MB with 370 MB free of 1 GB, while a neighbour reads its heap (test of `pace`) | Refused, for a guess of what the neighbour would take | Let in, if it is alone |

The model's test of slow routes at 10x also failed 2 runs in 15, since goroutines that wake at one instant have no fixed order. Its limit crept up, because a trial ended before the queue had filled the new places.
Of about 1,900 trials 57 were at three times the right size. A longer baseline left 51, and more doubts 32 of 1,328. Longer trials after a step up left none of 1,344, and were chosen.

## Cures for the slowing upstream

From its answers it cannot be told from a queue, until fewer requests are let in.

| Tried | Refused, of 84% | Cost |
|---|---|---|
| Lift any limit that makes no answer faster | 13% | A slow route beside a real queue lifts it too: 63% of the rate at 10x |
| The same, against the time that the queue should take | 40% | The onset's rate is too low, so that time is too long |
| **Wait for 5 s if the rise is gentle, and lift only such limits** | 0% | At 1.2x an app keeps 83 to 93% of its rate in the first minute, where it kept 96 to 100% |

The last at first left clients with 1 s of patience 8% of the rate at 1.2x. Eight who leave in a row now end the wait. Discounting noise in every trial of a limit made recovery slow, so it counts only while the app answers less than it did.

## What held

- Long polls, event streams, slow uploads, 50 assets at a wake, and a deploy that stops first: no refusal. Of over 4,000 refused requests, none reached the app.
- Zones `a b c c`, with `a` replaced and kept as a learner: `status`, `sleep`, wakes and `destroy` were prompt. On its return four stacks were spread in 6 s, one of them under writes, and the destroyed one's copy went.
  Both nodes of `c` were then killed. All four woke from their images with every write.
- `doubtsStandby` is right to ignore learners. Images go only to voters, and the end of a change makes it look again. With the old test, a kept place would have stopped that for a week.

## By reading only

- A kept place costs a sleeping stack's next change a second, as the search for its leader waits for the learner. Any new member ends the kept place.
- A kept place on a node whose release is old or unknown holds the stack's format level down, until that node returns, is drained, or a week is over.
- `recover` wants that node back or removed, as it wants every node.

Not run: `drain`, `remove` and log growth with a kept place, caches in the faster moves, and idle connections at their limit.

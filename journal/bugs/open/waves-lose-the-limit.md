# An overload that comes in waves can leave an app working only for clients who have left.

Status: open. Rank C.

**Found by** a tester, a model, as a lead, and shown in the model of `internal/front/line`. The numbers are the model's unless said otherwise.

**How it showed.** An app of 50 answers a second got 150 a second for 2 s in every 4. In the second minute it answered nobody, and had no limit.

**Cause.** A lull lifted the limit, as the end of a burst or as [a demand that had fallen](limit-outlasts-overload.md). The next wave made the queue longer than clients wait, and without answers nothing shows a queue.

**A fix that was undone** (`cc01ced2`). The line remembers how long the work that it sent on should take. If a wave comes in that time and eight clients in a row leave, the limit returns and no burst is sent on, until an answer comes or that time is up.
And a demand has not fallen if the next wave has begun.

| Of 420 runs of five apps in 21 kinds of wave, those under 30% of what they could answer | Second minute | Sixth |
|---|---|---|
| Before | 95 | 116 |
| Before, and never lifting for a fallen demand | 65 | Not run |
| With it | 21 | 16 |

On a real node, three such apps gave 0, 198 and 315 answers from second 32 to 56. With it they gave 552, 559 and 568 (one run each).

**What failed.** Counting every client who left gave 17 to 22, but long polls whose clients leave were then refused long after one burst, in up to 14 runs of 20.

**Why it was undone.** A tester, a model, showed that steady long polls at about the app's rate pass for a wave. After one burst a real node refused them in 10 runs of 12, against 5, and for up to 34 s.
Demanding 1.8 times the app's rate of a wave, with or without a least count, still refused more polls, and no longer saw the first kind of wave.

**It had also missed** waves of 2 s at six or ten times the app's rate. Each is over before it can be told from a burst, which is promised to be sent on.

**A second cause,** which the model lacks: the proxy drops an app's line whenever no request is open, as in a lull after all clients have left. On a real node, waves of 600 requests in 2 s of every 7 got 212 answers from the first, and none from the next ten.

**A second fix that was undone** [counted the app's backlog by route](../../design/waves.md). It cured all 210 runs of the model, and those real waves. But it refused an app that had recovered for a minute, and long polls on the same path without end.

**Tests.** `TestAnAppThatIsOverloadedInWavesGoesOnAnswering` and `TestShortSteepWavesStillSwampAnApp` are expected to fail.

# After an overload, long polls can go on being refused, above all if more come each second than the overloaded route could answer.

Status: partly fixed. Rank C.

**Found by** a tester, a model. `62b2aab3` has it too.

**How it showed.** From 10 to 30 s after an overload, 2 of 20 idle apps refused most polls. Once [quick routes passed the limit](stalled-disk-looks-like-overload.md), 12 of 30 did.

**Cause.** Polls fill a limit that was set for short answers, and a limit that holds requests is never lifted. Quick answers that passed it no longer freed the places of polls that they overtook.

**Fix.** They do again. And a limit that still holds requests is lifted once, for 3 s or more, far fewer have come than before and than the app has answered.
On real nodes, none of 20 apps then refused a late poll. In the model, 9 of 1,200 runs did, where 108 of 160 had. Eight steady overloads, of 15 seeds each, kept the same rates.

**Left.** Those few runs, and polls that come as often as the overload's answers did, which show it in nearly every run. By their number they cannot be told from an overload that goes on.

**Tried and dropped: telling them by their route.** The limit was lifted once requests had left the route that had most of its answers. In the model, 1 run of 960 then refused a late poll, at 20 to 80 polls a second.
But an overload that only moves to another route loses its limit too, which is worse.

| Form of the rule | An overload that moves |
|---|---|
| The route of the request that set the limit | With a new path in each request, the app answered nothing in most cases |
| The route with most answers | At 40 times its rate, it kept 35 to 48% where it had kept all |
| The same, below three times its rate | At 1.3 times, with clients who wait 1 s, 19 to 60% where it had kept 86% or more |
| The same, unless other routes are answered about as fast | Unharmed if the work is the same. If it is ten times slower, no answers where there had been 200 |

**Tests.** `TestLongPollsAreServedSoonAfterAnOverload`. `TestALimitStillOutlastsItsOverloadBesideManyPolls` is expected to fail.

# Cutting waves by the app's backlog, and why it was undone

Topic: Speed under load. Once clients had left a queue unanswered, a wave on their routes got only what the app could answer in time. That cured waves, and refused an app that had recovered. Stands: no.

**Problem.** A burst is sent on, and a lull lifts the limit. So [waves could leave an app answering nobody](../bugs/open/waves-lose-the-limit.md). An earlier cure kept the limit up, and was undone because it refused long polls.

**The design** is in `328741b2`. Requests are numbered as they are sent. An answer says that only later ones are left, and a client who leaves says that at least those are. With the rate that the last limit found, that gives the backlog, and each answer corrects it.
A request is refused if all of these hold:

- Its route was answered from a limited queue. Parts of a path that have a digit count as the same.
- Within the last minute, eight clients of such routes have left with no answer between, and one was of its route.
- Those routes are getting over 1.3 times the app's rate.
- The backlog is over half of the time after which those clients left.
- The limit is not refusing.

Polls have a route of their own, which is what the earlier cure did not use.

## In the model

Five apps, 21 kinds of wave and two seeds. A share is of what the app could answer in the second minute.

| | Runs of 210 under 30% | Median share | Tenth percentile |
|---|---|---|---|
| Before | 97 | 42% | 0 |
| All is forgotten after a minute | 19 | 73% | 37% |
| **The rate and routes are kept for a second minute** | **0** | **74%** | **56%** |

| Polls whose clients leave, beside one burst: refused in 12 runs | At 0.4 of the app's rate | At 1 | At 2 |
|---|---|---|---|
| Before | 86 | 12,385 | 90,382 |
| Now, on a route of their own | 86 | 12,385 | 90,382 |
| Now, on the burst's route | 94 | 12,792 | 90,294 |

The large numbers are [another bug](../bugs/open/limit-outlasts-overload.md).

## On a real node

An app of 50 answers a second got waves for 80 s, and clients left after 3 s. There was one run of each.

| Before; now | Answered | Refused | Left unanswered |
|---|---|---|---|
| 300 requests in 2 s of every 4 | 2,354; 3,243 | 1,875; 2,202 | 1,771; 555 |
| 600 in 2 s of every 7 | 212; 1,954 | 0; 3,835 | 6,388; 811 |

Once it has learnt, nobody waits in vain. The node sees a client's leaving only after 5 s, so it learns by the second or third wave.

## What failed

- **Forgetting all at once.** The wave after that often comes too steeply to show a queue, and nothing is ever learnt again.
- **Refusing beside the limit.** Its trials then lacked a queue, and an app with slow workers was still slow 2 s after a steady overload, in 3 seeds of 12.
- **Trusting the model.** Through the real proxy the first version answered 213, 62, 0 and 0 of four waves, since the line was dropped between them. It now answers 218, and then 138 of each.
- **Renewing the minute by refusals** was not built. An app that has become able to take more would then be held to its old rate for ever.

## Why it was undone

A tester, a model, found two harms on a real node. The release refused nothing in either.

| After one overload whose clients left | Refused |
|---|---|
| The app has recovered, or has a new release, and gets a steady 100 requests a second that take 300 ms side by side | For a minute: 22% if its old rate was 10 a second, and 84% if it was 3 |
| Long polls on the same path, whose clients leave | 65%, with no end, since they renew the minute |

Our own runs had missed both: the model's apps never got quicker, and its polls on that path were refused by the limit anyway.
The rate could be raised by answers, and the minute be renewed only after one. But a recovered app would still be refused until it had shown its rate, and polls for one minute. Each cure so far has traded this bug for refusals of an app that is well.

# Trying to break the rebuilt life cycle

Topic: Tests and measurements. A model that wrote none of [it](../design/life-cycle.md) tried it on real nodes, and found no loss or wrong answer, two older outages and one boot too many.

The machine had a load of 100 to 500 on 32 cores, so no time here means much.

## Second reading

| Change | Verdict |
|---|---|
| `TestALatecomerNeverPassesForAnEarlierUser` deleted | Right. It watched a count between two locked steps. `life` ranks a visit in the one step that lets it in, and `TestADrain` has latecomers |
| `decide_test.go` deleted | Moved whole, with the same 17 cases and figures, to `home/outpaced_test.go` and `stack/outpaced_test.go` |
| `TestRemovedGuardsAreCaught` in `TestAnExactBuild` | The same guards, reports and seeds, and one guard more |
| The slowest scenarios in two processes | Seeds 1 to 4 and 5 to 8, so the same eight. Each half must now reach the floor of writes by itself |
| `damageLog` skips the filler | Right: damage must fall on records |
| Planned steps prepare reboots, and a calm run may break no request off | Stricter |
| A simulated node cannot start twice | A fault of the rig. No check changed |

## Following the code

`docs/architecture.md` gave the phases, but no way into the code. It did not say what an order is, who carries out the effects, that a drain begins in `cluster/repair`, or what ends Away. It now lists the files of a wake, a sleep and a drain.

## What broke

| Find | Now |
|---|---|
| [A stop cuts a deploy that it relays](../bugs/fixed/stop-cuts-relayed-deploy.md) | Fixed |
| [A deploy refuses all behind one slow request](../bugs/fixed/deploy-waits-behind-slow-request.md) | Fixed, up to a limit |
| An app that was never started is [booted ahead](../design/booting-ahead.md) if a crash finds it open after a command | Fixed, unless an earlier version has run |
| [A stalled disk looks like an overload](../bugs/open/stalled-disk-looks-like-overload.md) | Open |
| A home of `193cba1` passes the entry's `Expect: 100-continue` on to the app | Left. It lasts only for an upgrade, and Node's server took it well |

## What held

| Tried | Came |
|---|---|
| A home without a quorum for 26 s | It answered no request with 200. Memory and cache were kept |
| The same, and then paused, with its parts or without, and replaced; three times | 54 reads through it were current, its parts were gone within seconds, and no two boots' lines alternate in a file that the app appends to |
| 200 s of partitions, one-way cuts and pauses of up to 30 s, some at once | Every promise on data and answers was kept. `takeover` was missed four times and `refusal-time` once, by 6 ms |
| All nodes killed, and seven minutes' wait | An app that crashes was tried once, a worker began once, and two sealed `--no-start` apps never ran |
| `destroy`, `env set` and `drain`, each during a boot ahead of 8 s | All succeeded, and the app was right afterwards |
| 1,409 uploads of 32 to 700 KB, through sleeps, moves and restarts; 609 of them with one node of `193cba1` | All got 200, and arrived once and whole. Some were chunked, had their own `Expect`, or were answered early |
| The scripts for a stop's slow request, a stop after a deploy, and uploads in a drain | All three are right |

## Not tried

A stall of the full 5 minutes, `recover` or a real job queue beside a boot ahead, uploads over HTTP/2 or through a crash, and `193cba1` as a control for the chaos runs.

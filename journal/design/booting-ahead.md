# Booting ahead of the visitor

Topic: Speed under load. Which stacks a node boots by itself, how it tells them from the ledger, and why it waits first.

## The problem

A refusal is due within 5 s, and Rails or Java may need 8 s to boot. So the first visitor after a crash or a new kernel [was refused](../bugs/open/refusals-without-fault.md), however long the stack had lain without an image.
A deploy needs nothing new: it boots its release, whose sleep leaves an image.

## Which stacks

| The ledger says | It means | Who boots it |
|---|---|---|
| Open, and not running here | Its home died or gave it up | The owner; or any replica, once the owner has been down for 5 minutes or is no replica |
| Sealed with a failure, and no image of the app | The app crashed | The owner, once |
| Stopped for an update, on the current release | `prepare-reboot` | The owner, after its restart |
| Images that no replica can run, with all replicas up | A new kernel | The owner |

A sealed `--no-start` needs no flag: its seal has no failure, and none of the current release. But an app that was never started was booted if its home crashed during a tunnel or a command,
so on a half-imported database. The release now says `Untried`, and such an app is left alone until a seal shows that it has run. A `--no-start` over a version that has run needed [a flag after all](../bugs/fixed/no-start-booted-after-crash.md).

## Options

- **A loop of its own** would read each stack's state once more. It shares the renewal's survey instead, which is a minute apart, or more on a node with very many stacks.
- **At once** was turned down. After a fault the disks and processors belong to the stacks that have visitors, and a home that is only cut off would lose caches that nobody had asked for.
- **Again and again** was too. An app that fails its boot ahead is left until something else changes its log, or the node restarts.

Each boot first makes way for wakes, none begins while memory is short, and a node runs one at a time for each 16 cores, plus one.
`TestAStackThatWouldBootIsBootedAhead` has four cases that boot, and six that must not. The time to work through a dead node's stacks was not measured.

# While one replica was away, the other follower kept a sleeping stack's log open and in memory for 30 s.

Status: fixed. Rank C.

**Found by** a developer, a model, who followed [a fleet's run](../../runs/fleet-on-old-terms.md) in which a node held a log 15 s after its seal.

**How it showed.** On three real nodes the logs were closed 2.2 s after a sleep. With one follower paused, the other took 30 s, in 3 runs of 3.

**Cause.** A follower lingers for 30 s while its leader is in use. The leader told of that use's end only once no member lagged.

**Fix.** At its next tick it tells those that do not lag. That costs one message.

On disks of 1 MB/s the logs stay open for 17 s after 30 MB of writes, since a replica rests only once its checkpoint is stored. That is no bug. Which of the two the fleet's run met is not known.

**Test.** `TestAFollowerRestsWithItsLeaderWhileTheThirdIsAway`.

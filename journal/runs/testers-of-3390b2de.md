# Eight testers against the speed work and the fixes after it

Topic: Tests and measurements. Three models tried `3390b2de`, and five tried the fixes that followed. They had 27 finds, of which 12 came from those fixes. One of the 12 lost a confirmed write.

None wrote any of the code. Each had three cores of a shared machine, for 15 to 45 minutes. Every find has its own entry, or is told in that of the fix that caused it.

| Part | Finds | What held |
|---|---|---|
| The wake | [Expired keys after a wake](../bugs/fixed/forgetting-is-overtaken.md), from the speed work; [a standby that withholds a good block](../bugs/fixed/standby-withholds-block.md) | About 5,100 self-checked answers of six runtimes, through deploys, moves, forks, rewinds, kills, damage and two rolling upgrades |
| A record under faults | A node that refuses an app after its disk is freed; WebSockets reset by a restart | 95,833 calls with 62,089 confirmed writes, none lost, doubled or stale. One run flagged a file's bytes, most likely since its app ignored a short write; it was not repeated |
| Tools and connectors | Seven, among them a Node app killed by the bound on output, pg-boss's jobs left put off, and uv's old wheel | 32 upgrades and 10 restores under faults; bills through seven crashes and a roll of reboots; build caches, file times and `app.json` |
| Fixes of commands and restores | Six, all from the fixes, among them [a lost rename](../bugs/fixed/rename-after-restore-is-lost.md) | 100 random schemas with inherited tables; ten kills in a restore |
| Fixes of votes, disks and starts | A late refusal over HTTPS, from a fix; a cost of the prepared stop | 37 drains, most with a fault; 11 rounds beside `3674944e` |
| Fixes of the engine and the limiter | Three, all from the fixes. Two made us [undo the cutting of waves](../design/waves.md) | 334 wakes and moves; renewals beside visitors and kills |
| The repairs of commands and restores | [A lock lost in an image's deploy](../bugs/open/image-deploy-breaks-lock.md), and [leftovers that kill a command](../bugs/open/leftovers-kill-long-command.md), which is from the fixes | 31 writes just after a restore outlasted a kill |
| The last fixes of stacks and rolls | [Visitors held for an app that cannot start](../bugs/fixed/failed-hand-over-holds-visitors.md), [a roll that ends too soon](../bugs/fixed/roll-ends-before-boot-fails.md), [keys lost on a filling disk](../bugs/open/filling-disk-empties-cache.md) | No old cache value in a hand-over through memory |

**Not tried by any:** wall clocks that are wrong, lossy links, caches of a registry's downloads, starts with few nodes, the limiter's rule for quick routes, and the fixes of the last row's finds.

**Leads.** `move` to a node whose disk had been freed was twice cancelled by a request. A sleeper whose renewal fails for any reason loses its working image at the second try, as in `3674944e`. Two restores took 20 to 40 s and refused requests at a load of 100, with no control.

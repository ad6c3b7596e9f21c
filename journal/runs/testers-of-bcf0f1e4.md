# Testers at `bcf0f1e4`

Topic: Tests and measurements. Three testers, all models, wrote 24 scripts that showed 22 bugs. Four had come with that commit's own fixes, among them a frozen node and a lost file.

Each bug has an entry of its own.

| Part | Found | Held | Not reached |
|---|---|---|---|
| Core, with a record | A durable Redis's boot freezes the node; a cut deploy keeps its files; a rewind hits the name's next app, or strands workers; a cut expiry keeps its name | 98,000 requests through 250 kills, pauses, cuts and restarts, with 370 marks, 320 rewinds and 170 forks. No row, file or transaction was lost, torn, doubled or stale | Power loss, slow and full disks, clocks, HTTP/2, job queues, the deadlines |
| Clients and deploys | A site's build lacks `.env.production`; two ways to publish source; twin deploys both succeed; five faults of persisted folders | 24,000 Redis transactions through 73 faults and 14 aimed tears; 41,000 writes over WebSockets and tunnels; 352 random verbs on persisted folders | Other versions of Redis, images, builds but for Node's |
| The operator's tools | Eight faults of `restore-cluster` and `backup`; a persisted folder that an upgrade freezes | Rolling, half and reversed upgrades from `62b2aab3` under kills; 65 rounds of cut and repeated verbs; marks on full disks | S3, partitions, the expiry of old objects, `recover` from a lagging survivor |

**Leads, each seen once.** A build that makes a folder whose name is not UTF-8 fails at packing. A `dist/index.html` that links out of `dist` deploys, and gives 404. `env set` on a built site does not build it again.
A rewind that a deploy has overtaken cuts an open request before it fails. After a change of lineage, three apps did not come back at once.

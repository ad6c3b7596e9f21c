# Certificates are renewed ahead of the visitor

Topic: The cluster and its front. The node that heads a shard of the directory renews the issued certificates in it, with no handshake and no wake.

**Problem.** certmagic renews a certificate that was issued on demand only at a handshake in the last third of its life. A sleeper without one let it lapse.
A study, by a model, found that its next visitor waited 3.1 s for a local issuer, against 0.07 s, and got no answer in 25 s while the issuer was down.

| Who renews | Verdict |
|---|---|
| Each node, what it has served or keeps a copy of | A name that one node has served lapses with that node, and a popular one is looked at by 3,000 |
| The app's home | It would have to list each stack's names, and read the directory for each. Sites and domains have their own ways |
| One node, walking the directory | A coordinator, and it needs every shard's quorum |
| **The first voter that is up, for each shard** | Chosen. It reads its own copy. 400,000 certificates are 6,250 to a shard, and about 100 renewals a day |

- A sweep comes hourly, and sooner after the node's start. Polling more often would keep every shard loaded. So the node that has obtained a certificate also plans for it, if it is too short-lived for the sweeps.
- Two nodes that both take themselves for the first cost nothing: each compares the stored certificate, and certmagic's lock and the app's budget apply as to any order.
- A failed renewal waits a quarter of the time that is left, and the tries end with the certificate's life. So a domain that now leads elsewhere costs about a dozen orders, and one more at each start of that node.
- A name that leads to no app, or that the operator's own certificate covers, is left to lapse.
- A node that still has the expired certificate in memory now reads the new one from any copy of the shard, as one does that is new to the name.

**Cost.** A name that nobody visits now takes an order in every two thirds of a lifetime, for as long as its app exists.

**Left.** If the issuer is down for the whole last third, a handshake still waits for it.

**Tests.** `TestUpkeepOverAYear`, and `TestASleepersCertificateIsRenewedWithoutAVisitor` with Pebble.

## The budget of orders

An app gets 50 orders in 3 hours. After 10 failures in an hour it gets only renewals, and after 3 a name gets none. After the issuer has rejected 50 orders of the whole cluster in 3 hours, an app that had one in that time only renews its other names, and the rest order one at a time.

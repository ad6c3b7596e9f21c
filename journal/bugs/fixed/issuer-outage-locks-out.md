# A short outage of the certificate issuer denied apps their certificates for three hours.

Status: fixed. Rank C.

**Found by** a tester, a model. No release had it.

**How it showed.** While the issuer refused connections for 49 s, 55 new names got a visit each. Afterwards an app with one failure got no certificate.

**Cause.** The cluster's new count of failed orders took every failure, also one that never reached the issuer and so spent nothing.

**Fix.** Only the issuer's own rejections count for the cluster. Any failure still counts within its app, which bounds the attempts during an outage.

**Cost.** An order that times out with no verdict is bounded only by its app's budget.

**Test.** `TestAnOutageOfTheIssuerIsNotHeldAgainstTheCluster`.

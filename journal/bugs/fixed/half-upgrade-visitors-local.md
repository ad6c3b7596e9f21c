# After a sleep in a half-finished upgrade, an app saw its visitors as 127.0.0.1.

Status: fixed. Rank A.

Found by the tester of quorums, a model, as `half_upgrade_visitors_local`.

**How it showed.** With one replica still on `193cba1`, a page for the machine alone gave visitors 403, and after one sleep 200, until the app was renewed.

**Cause.** Only the seal said that an image trusts the proxy's address. Level 4 leaves that field out, and its absence means an old image.

**Fix.** The image carries a label that says so, in a place that earlier releases skip. An image that `62b2aab3` saved at level 4, or that `193cba1` saved again, has none, and is renewed as an old one is.

**Cost.** An image without the seal's field has its metadata decoded once more at a wake.

**Test.** `TestVisitorsComeFromTheProxysAddressOnceTheAppTrustsIt`.

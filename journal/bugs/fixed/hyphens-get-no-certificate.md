# An app with a name such as `my--shop` was deployed, and never got a certificate

Status: fixed. Rank C.

**Found by** the tester of clients, a model: `clients1/hyphens_get_no_certificate.py`.

**How it showed.** The deploy succeeded, and every handshake for the name failed.

**Cause.** Labels with hyphens in the third and fourth places are reserved for international names, and the ACME library refuses them before it asks the issuer.

**Fix.** A node that has certificates issued refuses to create such an app, and says why, unless one of the operator's own covers the name. Refusing the names everywhere would have
taken them from clusters with a wildcard certificate or no TLS, where they work.

**What stays.** An app that has such a name already keeps it, and needs a custom domain or an own certificate for HTTPS.

**Test.** `TestAHostThatCanGetNoCertificateIsRefused`.

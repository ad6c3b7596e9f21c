# An expired certificate of the operator's was served although a valid one had been given

Status: fixed. Rank C.

**Found by** the tester of clients, a model: `clients1/expired_own_certificate.py`.

**How it showed.** With this year's `--tls-cert` after last year's, every handshake failed.

**Cause.** The first certificate for the name won. Go's `SupportsCertificate` does not look at dates.

**Fix.** The order is now a valid one of the operator's, an issued one, and only then one that is out of date, about which a client can at least say what is wrong. It costs nothing.

**Test.** `TestAnOwnCertificateThatIsValidGoesFirst`.

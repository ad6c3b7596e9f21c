# A long response was cut when the app had not read a form of 8 to 32 KB

Status: fixed. Rank B6. It was never released.

**Found by** a tester of the proxy's fixes, a model.

**How it showed.** Under `gunicorn --threads`, 41 of 42 responses of over 100 KB were cut, and none at `5369cf9`.

**Cause.** [An earlier fix](../fixed/shared-app-connections.md) put `Connection: close` on every request whose body the proxy held. The app then closed with bytes unread, so its kernel
reset the connection and dropped what it had not sent.

**Fix.** A `POST`, `PUT` or `PATCH` carries the header only up to 1 KiB, which a server reads along with the head. The connection is not used again either way.

**Again.** Another tester, a model, cut 97 responses of 99 with a `GET` or `DELETE` of 10 KB, and with a short `POST` behind 7.5 KB of cookies. So for every method the header now also needs the whole request to fit in 4 KiB. None of 63 was then cut.

**Cost.** An app that parses an unread body as a request can be fed one by the same client in a large `GET` too, as it could in a large `POST`. No other user shares that connection.

**Test.** `TestAnAppIsToldThatNoRequestFollowsABody`.

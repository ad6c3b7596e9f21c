# `tidewell domains remove shop ..` destroyed the app, and exited with 0.

Status: fixed. Rank A3.

Found at `5369cf9` by the tester of the guards between tenants, a model (`tenants/domain_dots_destroy_app.py`).

**How it showed.** A script that passes `"$SUB.$ZONE."` with both variables unset lost the app, its database and `/data`. The verb printed
"shop is no longer served at ..". In the same way `drain . --undo` became the removal of a node called `drain`.

**Cause.** Three harmless things in a row. `url.PathEscape` leaves dots alone. Go's mux answers a path that is not clean with a 307 to the clean one.
Go's client follows a 307 with the same method and token. So `DELETE /v1/apps/shop/domains/..` was repeated as `DELETE /v1/apps/shop`.

**Fix.** The client follows no redirect. One check, `client.CheckPath`, refuses an empty, `.` or `..` step, both in the function that builds every
request and in front of the node's mux, which protects users of older clients. It looks at the decoded path, because a reverse proxy may
decode `..%2F..` and resolve it. An API address with `?` or `#`, which would push the whole route into the query, is refused too.

**Cost.** An API address that only redirects, say from HTTP to HTTPS, no longer works.

**Tests.** `TestNoTypedNameLeadsToAnotherRoute`, `TestARedirectIsNotFollowed`, `TestAnUncleanPathIsRefusedAndNotRedirected`.

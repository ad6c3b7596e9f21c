# A deploy or restart of an app with a fixed `PORT` fails its open requests after 1 s.

Status: open. Rank C9.

Found at `5369cf9` by the tester of the proxy, a model.

**How it showed.** A request of 2.5 s got 502.

**Cause,** from reading. `host/replace.go` gives the old version `evictionDrainLimit` in place of the usual 30 s.

**Test.** `proxy/fixed_port_deploy_drops.py` in `test/known`, expected to fail.

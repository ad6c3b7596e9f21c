# A deploy or restart of an app with a fixed `PORT` fails its open requests after 1 s.

Status: fixed. Rank C9.

Found at `5369cf9` by the tester of the proxy, a model.

**How it showed.** A request of 2.5 s got 502.

**Cause.** A version that had to free its port got 1 s for its connections in place of 30 s. It was short because new requests were held meanwhile, and because the proxy's idle connections counted as open.

**Fix.** The old version first serves on, for up to 30 s, until the connections that were open at the start have closed. Only then are new requests held, and those that came meanwhile get 30 s of their own.
Idle connections are closed at both steps. A restore stops the app in the same way.

Simply holding requests for 30 s would stop an app with one WebSocket for that long at each deploy. So if the first wait runs out, the app is taken to have streams, and the second lasts 3 s.
A slow request that began late in the first wait of such an app then has only those 3 s and what its server does on `SIGTERM`.

**Cost.** Such a deploy, or a restore, takes 30 s longer if the app has a stream open. Requests can be held for as long as the slowest one takes. With `--no-start` the old version may not serve on, so a stream holds them for 30 s.

**Test.** `TestADeployOnAFixedPortWaitsForOpenRequests` in `internal/host`. The script is `proxy/fixed_port_deploy_drops.py`.

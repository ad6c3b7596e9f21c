# Commits through a tunnel during a restore's swap were in no point.

Status: fixed. Rank A.

**Found by** a tester, a model, at `70255fe7`: `tunnel_writes_at_swap.py`. In 6 of 6 restores, 75 to 164 confirmed rows were neither in `before restore` nor in the present.

**Cause.** The swap stopped the app and its commands before it made the point, but a tunnel lived until the database restarted.

**Fix.** The swap first closes the node's connections to the database, and holds new ones until it has ended.

**Cost.** A tunnel's session ends a moment sooner, also if the swap is then called off.

**Test.** `TestNoTunnelCommitsOnceARestoreKeepsItsWayBack`.

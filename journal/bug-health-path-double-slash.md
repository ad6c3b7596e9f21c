# With a health path that begins with `//`, a broken release replaces a good one.

Status: open. Rank B12.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** A version that answered only 500 was switched in.

**Cause,** from reading. `HealthProbe` in `host/service/health.go` writes `GET ://healthz`, and the 400 that comes back counts as healthy.

**Test.** `tenants/health_path_double_slash.py` in `test/known`, expected to fail.

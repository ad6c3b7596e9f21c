# With a health path that begins with `//`, a broken release replaces a good one.

Status: fixed. Rank B12.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** A version that answered only 500 was switched in.

**Cause.** `HealthProbe` gave the path to `net/http` as an opaque URL, which puts the scheme before one that begins with `//`. The app got `GET ://healthz`, and its 400 counted as healthy.

**Fix.** The probe writes its request itself. It costs nothing.

**Test.** `TestHealthPathIsSentAsItIs` in `internal/host/service`. The script is `tenants/health_path_double_slash.py`.

# A `logs` call with a multipart body can fill the node's temporary folder.

Status: open. Rank B13.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** All 400 MB stayed there while the call was open.

**Cause,** from reading. `front/api/logs.go` reads its parameters with `FormValue`, which stores such a body.

**Test.** `tenants/logs_body_fills_tmp.py` in `test/known`, expected to fail.

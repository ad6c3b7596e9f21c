# A `logs` call with a multipart body can fill the node's temporary folder.

Status: fixed. Rank B13.

Found at `5369cf9` by the tester of the guards between tenants, a model.

**How it showed.** All 400 MB stayed there while the call was open.

**Cause.** `front/api/logs.go` reads its parameters with `FormValue`, which stores such a body.

**Fix.** Every call but an upload has its body read in one place, before its handler: at most 1 MiB, within 30 s.

**Test.** "a held call" in `TestALimitedTokenKeepsToWhatIsItsOwn`. First shown by `tenants/logs_body_fills_tmp.py`.

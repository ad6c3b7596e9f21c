# A damaged copy of a release's files was never mended.

Status: fixed. Rank C2.

Found by the checker's operator, a model. It is known bug 30.

**How it showed.** A home whose copy had been emptied answered 503 to the end of a run, while the other replicas had good ones.

**Cause.** The files were checked when they arrived, and trusted from then on.

**Fix.** They are compared with their archive, whose name is its digest, after a failed boot and once a day. A bad archive is fetched again. Files are mended in place, since running apps have the folder mounted.
A check at each wake would cost more than the wake, and moving the stack would leave the bad copy for the next.

**Cost.** Each current release is read once a day, as background work. A bad byte that stops no boot can be served until then.

**Test.** `TestAHomeMendsAReleaseThatDoesNotBoot`, `TestAReleaseIsMendedThoughNothingBootsIt`, and `mend_test.go` in `stack/bundle`.

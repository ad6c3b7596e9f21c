# A bucket with Object Lock refused every upload, and no object could exceed 156 GiB.

Status: fixed. Rank C.

**Found by** a model that compared the code with S3's library, by reading.

**How it showed.** With a mock that demands a checksum, the archive stayed empty. The limit on size was calculated, not run.

**Cause.** No request had a checksum, and all 10,000 parts had 16 MiB.

**Fix.** Each request carries `Content-MD5`. Parts double in size at each thousand, up to 1 GiB, which reaches S3's own 5 TB.

**Cost.** A part is held in memory: 128 MiB once an object has passed about 110 GiB.

**Test.** `TestEveryUploadHasTheChecksumThatObjectLockDemands` and `TestThePartsOfAnObjectHoldTerabytes`.

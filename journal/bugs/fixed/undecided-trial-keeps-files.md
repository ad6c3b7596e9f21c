# The old code served a failed release's persisted files for good.

Status: fixed. Rank B.

**Found by** two testers, both models.

**How it showed.** A release changed a persisted folder, and wrote a file there as it migrated or booted. If its home was then killed, the app was forked or rewound to that moment, or the current release was booted to compare, the folder kept the new files. In the comparison a broken file failed both, so the new release went live.

**Cause.** The exchange of files did not record beside which release it was made. With a write among them, the next start had to assume that they had served.

**Fix.** It records the current release's bundle. While that is still current the exchange is undone, and the writes are kept aside. The release's version was tried first, which a fork or rewind changes.
A comparison would now undo what a migration wrote, so such a release gets none, and must serve its page.

**Test.** `TestATrialThatWasNeverRecordedIsUndoneWhateverItWrote`.

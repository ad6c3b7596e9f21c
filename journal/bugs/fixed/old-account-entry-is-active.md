# If a loss takes an account back to before its suspension, its tokens work again, though its apps stay suspended.

Status: fixed. Rank C.

**Found by** a tester, a model, at `bc16e70c`.

**How it showed.** A cluster was lost within 10 s of `suspend --account`. After the restore `accounts list` has the account as active, so it can deploy new apps. By the code, a shard that is recovered from an old copy does the same.

**Cause.** The roster or the shard is older than the order. The apps know better, but look the same after a `resume --account` that has failed for one of them.

**Fix.** Each order to suspend or resume has a number, which the account, its apps and their archived points keep. A recovery and a restore give the account the highest, and then have its apps follow. So a lost resume comes back too.
The number is the time in milliseconds, or the last plus one: a plain counter would use a number again once the entry has gone back. An account with no app has nothing to go by.

**Tests.** `TestAnAccountThatWentBackInTimeTakesItsLastOrderFromItsApps`, `TestAResumeThatMissedAnAppSuspendsNoAccountAgain`, `TestARosterFromBeforeASuspensionResumesNoApp`.

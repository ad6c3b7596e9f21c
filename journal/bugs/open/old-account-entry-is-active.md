# If a loss takes an account back to before its suspension, its tokens work again, though its apps stay suspended.

Status: open. Rank C.

**Found by** a tester, a model, at `bc16e70c`.

**How it showed.** A cluster was lost within 10 s of `suspend --account`. After the restore `accounts list` has the account as active, so it can deploy new apps. By the code, a shard that is recovered from an old copy does the same.

**Cause.** The roster or the shard is older than the order. The apps know better, but look the same after a `resume --account` that has failed for one of them.

**Why it is open.** To go by the apps could suspend a customer who has paid. The orders need numbers. Until then, repeat `suspend --account` for apps that `ls` shows as suspended with their account.

**Test.** None of its own. `TestARosterFromBeforeASuspensionResumesNoApp` makes the case.

# A token for one app can give that app any limits.

Status: fixed. Rank B14.

Noted by the developers, and reproduced at `5369cf9` by the tester of the guards between tenants; all are models. It is known bug 20.

**How it showed.** It set 900G of memory, 50T of disk and 4,000,000 processes.

**Cause.** Requested limits have no ceiling.

**Fix.** A release records the limits that the cluster's token last gave. A limited token may set anything up to that, or up to the default where nothing was given. It may keep a
limit that is higher already, so apps from before go on deploying. Its rollback is held to the ceiling too, or it would undo a limit that the operator had lowered.
Comparing only with the current limit was simpler, but then a token that lowered a limit could not go back.

**Cost.** The operator must deploy once to allow more. The default for processors is no limit, so they have a ceiling only once the operator gives `--cpus`.
A release has one more optional field. While an app's home runs `5369cf9`, it enforces no ceiling.

**Test.** `TestALimitedTokenStaysUnderTheCeiling`, and "files and limits" in `TestALimitedTokenKeepsToWhatIsItsOwn`. First shown by `tenants/known20_token_sets_any_limit.py`.

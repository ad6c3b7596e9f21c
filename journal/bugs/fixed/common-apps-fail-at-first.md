# Some common apps do not work as they are first deployed, and nothing says what to add.

Status: fixed. Rank C.

**Found by** testers, who are models. Each of these still showed at `1bb02dc5`.

| The app | What happens |
|---|---|
| Sizes its workers by the number of processors | It sees all of the node's, whatever its `--cpus`, and can be killed for memory |
| Is Django with `db.sqlite3` in its folder | Every write gets 500 |
| Depends on Puppeteer | The browser that the build downloads is in no release |
| Prints from Ruby, or from Python that is deployed as it is | The lines are late for `logs`, or lost at a restart |
| Names pnpm 11 and no version of Node | The build gets a Node that is too old |
| Starts with `node --env-file=.env` | The file was left out |
| Has `web: python app.py` and no packages | There is only `python3` |

**Fix.** Each now works, or `deploy` says what to add: [the design](../../design/first-deploys.md).

**Test.** `TestAFirstDeploySaysWhatToAdd`, `TestEachRuntimeCountsTheProcessorsThatTheAppMayUse`, `TestPrintedLinesReachTheLogAtOnce`, and `first_deploy_test.go` in `internal/user/detect`.

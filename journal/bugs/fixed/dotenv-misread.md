# A committed `.env` went to production and undid `env set`, and backticks around a value became part of it.

Status: fixed. Rank B.

[The design](../../design/whose-variable.md) has the fix and its options.

**Tests.** `TestDeploy/dotenv` in `test/e2e`, and `TestEnv` in `internal/app/procfile`.

# A switch that was changed in `.env` kept its old value, with no word.

Status: fixed. Rank B.

**Found by** a tester, a model, once [more names counted as switches](dotenv-turns-on-development.md). For `DEBUG` it was older.

**How it showed.** `PAYMENT_MODE=live` was changed to `dev`. The deploy succeeded, and the app still had `live`.

**Cause.** A switch that is on is taken out of the file's variables, and any other value that the app had counted as its owner's answer, even one from that file.

**Fix.** `deploy` asks if the value so far came from the file. One that was set by hand stays, as does a plain `DEBUG` that is off, and `deploy` says so.

**Test.** `TestAnAppsOwnDebugSwitchNeedsItsOwnersWord`.

# Tokens that were made at the same time passed an account's limit of 100.

Status: fixed. Rank B.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** Forty calls at once, from 96 tokens, left 107 to 117.

**Cause.** The count came before the write, and the tokens are in different shards.

**Fix.** A token is counted again once it is stored, and withdrawn before anyone has seen it if that count is too high. Its maker then tries again after a random pause. A list in the account's entry would be exact, but an earlier release drops a field that it does not know whenever it edits the entry.

**Cost.** A second listing for each new token.

**Tests.** `TestTokensThatAreMadeAtOnceKeepToTheLimit`.

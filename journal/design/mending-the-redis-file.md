# The node mends Redis's file before each boot

Topic: Data and ownership. Redis's own repair can leave a transaction open, so the node takes unfinished ones out first.

**Problem.** One kill [cost every later write](../bugs/fixed/torn-redis-transaction.md). The design had guessed that `aof-load-truncated` ends at a whole transaction. It does only if the cut falls between two commands.

| Option | Verdict |
|---|---|
| Commit each `write` as a whole | Not tried: the kernel splits a write, and does not say where it ends |
| Rewrite before the first caller | Not tried: it takes the time and room of all keys at each takeover, and loads an old tear wrongly first |
| `redis-check-aof --fix` | Not tried: it only cuts, and so would drop what `62b2aab3` has appended behind a tear |
| **Scan the commands, and take the torn ones out** | Chosen. A tail is cut off, and any other mend is a copy and a rename |

## Files that are torn already

Redis records a `SELECT` before its first write after a boot, and otherwise only for a change of database. So inside an unfinished transaction, a `SELECT` of the current database is where a later boot began. Its writes are kept.

Two other kinds of `SELECT` could be either: one of another database, and one straight behind the `MULTI`, where Redis from 7.2 puts its first. Each counts as a boot, unless the rest of the file shows that habit. What goes on such a judgement is kept in a file `.torn-*`.

New tears need no judgement. Each boot leaves the file `temp-mended`, and `62b2aab3` deletes `temp-*` as it boots. While it exists, an open transaction reaches to the end, also in a rolling upgrade.

Writes that a second boot of `62b2aab3` has cut off are gone.

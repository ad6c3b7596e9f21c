# Breaking accounts, suspension, the request log and usage

Topic: Tests and measurements. A model that wrote none of them found six faults and fixed them, and left two open.

It used `bc16e70c` by the manual, on one and on three nodes of a busy machine. Each trial ran once or twice.

## What broke

- The header `Tidewell-Account` [listed all apps](../bugs/fixed/account-header-listed-all.md), and the drain [named no account](../bugs/fixed/drain-lacks-account.md).
- A suspension did not outlast [the operator's fork](../bugs/fixed/fork-of-suspended-app.md) or [some losses](../bugs/fixed/loss-ends-suspension.md), and its [skipped calls came later](../bugs/fixed/skipped-calls-made-up.md).
- A CSV [left out a sleeper's disk](../bugs/fixed/csv-omits-sleeping-month.md).
- Open: [a destroy deletes the bill](../bugs/fixed/destroy-deletes-the-bill.md), and [an old entry of an account is active](../bugs/fixed/old-account-entry-is-active.md).
- The manual gave commands 10 s before a suspension, where they have 30, and left `usage` out of the role `read`.

## What held

| Trial | What came |
|---|---|
| A name is destroyed, and deployed by another account | No output, request line, figure or domain came along |
| A rewind, a fork, a killed home, a restore | Requests matched the client's count. The fork and the restored app began at zero |
| Escapes, formulas and right-to-left marks in a path, method and user agent | Text in the terminal, the CSV and `status` |
| A suspension during two deploys, a command and an open response | All were ended, and the new app left no name or count |
| A suspended app gets a due schedule, and the operator's `env set`, `rollback`, `rewind`, `restore` and `deploy --no-start` | Nothing ran |
| A replica misses a suspension, and returns without the home after a fork's `--ttl` | Neither the expiry nor the customer destroyed anything |
| One of three nodes is upgraded from `53947997` | That release's token did eleven verbs through both programs. The new verbs were refused clearly, or said what they lacked |
| Ceilings at zero, below it and above their limits | Refused, or taken as the default |

**Not tried:** real queues beside a suspension, a renewal, proofs in the DNS, certificates, the dashboard, and `recover` after real nodes were removed.
A lead: an expiry and a customer's `destroy` look for a suspension in the local copy, before they take the stack. No trial got between the two.

## Changed tests

It also read the changes to the existing tests under `test/` and `internal/front` since `9a43125f`. Five of the eight files are as strict or stricter, and none has a new skip or a longer limit. Three changed what they set up:

- `TestAHomeTooShortForTheImagesHandsOverByACleanStop` takes a checkpoint before the disk fills. Its assertions are the same, but it no longer meets unwritten pages on a short disk.
- `TestOutdatedStacksAreRenewedWithTheirKeys` also gives `--renew-servers-within`. That keeps its old deadline, which the default no longer has.
- The harness sets `--boot-rest` to 1 s for all nodes. Tests had no rest before, so none is eased, but they do not run the default of a minute.

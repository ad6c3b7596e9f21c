# One deadline, and imports that run one way

Topic: The cluster and its front. The waits under the promised 5 s are derived in one package, and three packages moved so that fewer areas import each other.

**Problem.** A review found the 5 s cut into unrelated constants in five packages, so that nobody could see whether they still fitted together. It also found imports that ran both ways between `user` and `front`, and between `store` and `cluster`.

## The deadline

| Option | Verdict |
|---|---|
| Each step takes what is left of the request's own deadline | Not built. A claim and a wake serve every request that waits, and outlive the first. Every fault test was tuned against today's values |
| **Constants, each derived from the one above it** | Chosen. No value changed, so it costs a wake nothing. `internal/deadline` shows what each step leaves for the next |

## The imports

We had expected to split packages. Listing the edges showed that each cycle hung on one package in the wrong place.

| Cycle | Edges against the grain | Move |
|---|---|---|
| `store` and `cluster` | 5, all to `cluster/peer` | `peer` stands alone |
| `user` and `front` | 1, from the API to its client, which holds their shared types | `front/client` |
| `user` and `app` | 1, to the reader of `Procfile` | `app/procfile` |

`front` and `stack` still import each other, as do `pace` and `store`.

## What was left

- **The retry loops before a wake.** `ServeHTTP`, `deliverTo`, `Router.Locate` and `search` each repeat for another reason: a refusal that came too late, a home that turned the request away, a replica that cannot answer yet, and a newer owner. Merging them would change the order of retries under faults, and there was no time to run the fault tests on that often enough.
- **The four measures of starvation,** for the same reason.
- **The code for clusters that mix in `193cba1`,** and the words with two meanings.

# The OpenAPI file is made from the routes, and tried against real answers

Topic: The cluster and its front. The file is generated from the route table and the Go types, and streams become JSON on the node that was called.

**Problem.** A control panel's author had to read the Go client, and deploys, builds and rewinds answered only in CBOR.

Only the choices were built.

| Question | Choice | The other way |
|---|---|---|
| The source | Paths, names and roles come from `api.Routes`, and schemas from the types. A table adds a sentence, the parameters and the types of each call | A file written by hand has 5,000 lines to keep true. Generating the server from it would rewrite every handler |
| That the table names the right types | `TestAControlPanelNeedsOnlyTheOpenAPIFile` makes each call on a cluster. Another library than the generator's checks it and its answer, and refuses unknown fields | Comparing the file with the generator shows only that it was run |
| Descriptions of fields | None | Go's comments use Go's names, and each edit of one would outdate the file |
| JSON for a streamed call | One answer at the end, with the outcome's own status | Lines of JSON need a status of 200 before the outcome is known, and generated clients cannot read them. The price is a silent connection during a long build |
| Where | The called node reads the events, as a client would | At the home, it would fail for a home of the last release |

**Limits.** Commands, tunnels, backups and database upgrades are two-way streams, which the file only names. Four calls that need a lost node are checked only in their refusals. A query parameter that the table forgets is noticed only if the test uses it.

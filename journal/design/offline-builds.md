# Builds while outbound traffic is off

Topic: The cluster and its front. Each step of a fork's build gets either the app's variables or the network, and never both.

**Problem.** A fork begins with its parent's variables and with outbound traffic off. A tester (a model) deployed a branch to one, whose `build` script migrates an outside database, as is usual on some hosts. The build called the parent's server with the parent's secret in 4 runs of 4, while `status` said that outbound traffic was off. `Host.Build` never asked.

| Option | Why not |
|---|---|
| No network for the whole build | No fork could install a package |
| Only the registries | Lock files name any host, also git's, and operators have mirrors. The list would be a guess |
| No variables for the whole build | Next.js and Vite bake variables into pages, so the fork would be built wrongly, in silence |
| Try the build offline, and then online with no variables | The same, but only sometimes |
| Give installs the variables that differ from the parent's | A pipeline passes the same `-e` to both, and the parent's may have changed since |
| **Either, by step** | Chosen |

The step titled `Build` has the variables and no network. Every other step has the network and none of the app's variables. The node decides, so a wrong title can fail a build but leaks nothing, and clients of earlier releases are covered. A new field in the plan would have made earlier nodes refuse it.

Go fetches its modules as it builds, so an offline app's plan first runs `go list -e -deps ./...`. `go mod download` would want the network in a module that has `vendor`.

**Cost.** A private registry's token in the app's variables, and a build that downloads fonts, fail in a fork until its outbound traffic is on. The error says so. This guards against accidents: a branch that wants the secrets can serve them to a visitor.

**Tests.** `TestNoStepOfAnOfflineAppHasBothItsVariablesAndTheNetwork`, `TestBuild` in `internal/host`, and `TestDeploysThatMeetOtherVerbs/secret`.

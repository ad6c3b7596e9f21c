# Builds: our own detection, a plan, and a job before the deploy

Topic: The cluster and its front. The client turns a repository into a plan, and the node that has the upload carries it out before any stack is entered.

**Problem.** None of seven public repositories ran as cloned, and the workarounds took up to 40 minutes each. One that asked for Node 22 silently got 20.

## Detection

| Option | Verdict |
|---|---|
| Railpack as a library (read at `4d49a9fb`) | No. Its `core` can be imported, but making a context downloads the `mise` program, and versions are resolved by running it. So it works neither offline nor from an operator's source. Its module requires BuildKit, and its plans are for BuildKit: an image as the result, with root for `apt` |
| Cloud Native Buildpacks | No; from their specification, not tried. A buildpack is a pair of programs for a builder image, so there is no detection to call |
| **Our own** | About 1,100 lines, against 4,500 in Railpack's five matching providers. It knows fewer frameworks, and no Bun, Deno or PHP |

Railpack's 93 example projects of these kinds served as a trial that we had not written. They were detected, not built. 80 gave a plan at the first try. Reading the results showed that
Angular's output is a pattern, which was taken literally, and gaps for SvelteKit's default adapter, `devEngines`, a lone `main.py` and a project's one script. A real Eleventy blog found another: `npx @11ty/eleventy --serve` passed for a server.
Monorepos with no start script get a message. A start script that calls Bun fails at its boot.

**What deploys as before** was the hard part, since a `Procfile` beside a `requirements.txt` may be an app on Debian's packages, and nothing in the folder tells. The app's current release does, so it decides. For a new app, a trial on the node looks for the listed packages among its own.
That costs a first deploy one short build. Falling back after a failed install was not chosen, since a broken list must fail. A package that is used and not listed still needs `runtime = "none"`.

## Where a build runs

| Option | |
|---|---|
| Inside the deploy, on the home (as `--build` did) | Keeps the stack awake, and a drain cuts it. A first deploy claims a name only to give it back |
| On the home, before the deploy | The home may move meanwhile, and a call that has printed cannot be taken elsewhere. A new app has no home, so its first redeploy would find no cache |
| **On the node that is called** | It has the upload, and an operator can point clients at nodes that are meant for it. Behind a load balancer each node has its own cache |

The cache is the last build's folder, taken by a rename, so two builds of one app need no lock. It is named by the app's name and tenure, so a later owner of the name never sees it.
It is not synced; the key of its packages has the machine's boot id instead. A build's cgroup has the least weight among the node's stacks. What that spares a storm was not measured, and its writes to disk are not paced.

## Runtimes

A second mount would have meant a second bundle in every place that fetches, keeps, mends or passes on a release's. Once releases could [borrow files](shared-release-files.md), a runtime became one more lender, shown at `/app/.tidewell/NAME`, and neither `stack` nor the wake changed.
conda-forge as the one source was tempting, and its builds of Node and Python are what we tried, packed with their prefix set. But it needs its own solver on each node.
The makers' four lists are read by code that has met only stand-ins, as no outside network could be reached. The list for Python was compared with a stored copy.

## Static sites

A site is a release with no commands. The search for a home ends at the first node that would wake it, which reads the release from a quorum and serves the files. With 16 connections on a crowded machine, one run gave 3,000 requests a second, beside 1,450 for Express.
With its owner paused, the first request took 1.9 s and the next 5 ms. No `Last-Modified` is sent, since a rollback makes times go back.

## What was tried

Three nodes on one machine that other work had overloaded. Packages came from the npm and Go registries, and from local indexes made of conda-forge's Python packages and Debian's gems.

| Repository | As cloned (commits are that repository's) | Answered, also from its image |
|---|---|---|
| heroku/node-js-getting-started (Node 24, npm 12) | Yes | Yes |
| nextjs/deploy-render (pnpm) | Yes | Yes |
| heroku/python-getting-started | At `aa8ad15`. Its newest commit needs Django 6.1, which the index lacks | Yes |
| render-examples/flask-hello-world (no Procfile) | Yes | Yes |
| heroku/go-getting-started | Before `b005b04`. Its newest commit is refused, as no Go 1.27 was at hand | Yes |
| mccutchen/go-httpbin (no Procfile) | Yes | Yes |
| heroku/ruby-getting-started | **No**: the index has only Rails 6.1, which no commit locks. Tried before `0a7bea5`, with another Gemfile and without its CoffeeScript, Sass and bundled scripts | Yes, with its database pages |
| sspreitzer/sinatra-helloworld (no Procfile) | Yes | Yes |
| mdn/beginner-html-site-styled | Yes | Served with no process |
| joaopaulomoraes/reactjs-vite-tailwindcss-boilerplate | Yes | Served with no process |

Small apps of our own covered Yarn 1 and 4, uv and Poetry. 11ty/eleventy-base-blog did not install, as the registry lacked one of its packages.
Never run: PyPI and RubyGems themselves, gems that compile, Pipenv, Jekyll, a fetched Ruby or Go, and a real Docker or Podman.

# Builds: our own detection, a plan, and a job before the deploy

Topic: The cluster and its front. The client turns a repository into a plan, and the node that has the upload carries it out before any stack is entered.

**Problem.** None of seven public repositories ran as cloned, and the workarounds took up to 40 minutes each. One that asked for Node 22 silently got 20.

## Detection

| Option | Verdict |
|---|---|
| Railpack as a library (read at `4d49a9fb`) | No. Its `core` can be imported, but making a context downloads the `mise` program, and versions are resolved by running it. So it works neither offline nor from an operator's source. Its module requires BuildKit, and its plans are for BuildKit: an image as the result, with root for `apt` |
| Cloud Native Buildpacks | No; from their specification, not tried. A buildpack is a pair of programs for a builder image, so there is no detection to call |
| **Our own** | About 1,500 lines, against 4,500 in Railpack's five matching providers. It knows fewer frameworks, and no Bun, Deno or PHP |

Railpack's 93 example projects of these kinds served as a trial that we had not written. They were detected, not built. 80 gave a plan at the first try. Reading the results showed that
Angular's output is a pattern, which was taken literally, and gaps for SvelteKit's default adapter, `devEngines`, a lone `main.py` and a project's one script. A real Eleventy blog found another: `npx @11ty/eleventy --serve` passed for a server.
Monorepos with no start script get a message. A start script that calls Bun fails at its boot.

**What deploys as before** was the hard part, since a `Procfile` beside a `requirements.txt` may be an app on Debian's packages, and nothing in the folder tells. The app's current release does, so it decides. For a new app, a trial on the node looks for the listed packages among its own.
That costs a first deploy one short build. Falling back after a failed install was not chosen, since a broken list must fail. A package that is used and not listed still needs `runtime = "none"`.

## Where detection guessed

Testers, which were models, found a dozen folders that deployed and ran the wrong thing. Our wrong guess was that a wrong plan would fail its boot. Most booted well.

| Question | Chosen | Not chosen |
|---|---|---|
| [What source says](../bugs/fixed/comments-decide-detection.md) | Search it without its comments. Where Django's settings name two databases, ask Django | A parser for each language. Running `next.config.js`: the plan is needed before the build. So a computed `output` or `fallback` is still not seen |
| [Which file starts Python](../bugs/fixed/flask-skips-its-wsgi-file.md) | The one meant for servers; refuse if a factory's settings cannot be told | The first that looks like an app |
| [Versions](../bugs/fixed/asked-runtime-not-run.md) | Translate by meaning; refuse the unknown | A default for unknown names |
| [npm's variables](../bugs/fixed/scripts-differ-from-a-clone.md) | Set the few that npm always sets; keep npm in front for `config` | Always `npm start`, which is one more process in each image |
| [Whether packages come along](../bugs/fixed/ignored-packages-skip-build.md) | Judge what is uploaded | Doing so for every file: an ignored `.nvmrc` would silently stop counting |

## What a build keeps

At first installed packages were kept, under a digest of their lists. No digest covers install scripts, patches and local packages, so each build now installs anew, and keeps only downloads and compilers' caches.

`TestARedeployGivesWhatACleanBuildGives` edits a small project by a seed, with the same lengths and times, and checks a redeploy and a new app against a model. It covers npm, pnpm, Yarn 1 and 4, pip, Bundler and Go, with local packages only.
It showed that [Yarn 1's cache is more than downloads](../bugs/fixed/yarn-keeps-old-archive.md). uv, Poetry and Pipenv are not in it, as their registry could not be reached.

## Where a build runs

| Option | |
|---|---|
| Inside the deploy, on the home (as `--build` did) | Keeps the stack awake, and a drain cuts it. A first deploy claims a name only to give it back |
| On the home, before the deploy | The home may move meanwhile, and a call that has printed cannot be taken elsewhere. A new app has no home, so its first redeploy would find no cache |
| **On the node that is called** | It has the upload, and an operator can point clients at nodes that are meant for it. Behind a load balancer each node has its own cache |

The cache is the last build's folder, taken by a rename, so two builds of one app need no lock. It is named by the app's name and tenure, so a later owner of the name never sees it.
It is not synced. A build's cgroup has the least weight among the node's stacks. What that spares a storm was not measured, and its writes to disk are not paced.

## Runtimes

A second mount would have meant a second bundle in every place that fetches, keeps, mends or passes on a release's. Once releases could [borrow files](shared-release-files.md), a runtime became one more lender, shown at `/app/.tidewell/NAME`, and neither `stack` nor the wake changed.
conda-forge as the one source was tempting, and its builds of Node and Python are what we tried, packed with their prefix set. But it needs its own solver on each node.
The makers' four lists are read by code that has met only stand-ins, as no outside network could be reached. The list for Python [has moved once](../bugs/fixed/default-runtime-lists.md), and its reader was run on a stored copy.

## Static sites

A site is a release with no commands. The search for a home ends at the first node that would wake it, which reads the release from a quorum and serves the files. With 16 connections on a crowded machine, one run gave 3,000 requests a second, beside 1,450 for Express.
With its owner paused, the first request took 1.9 s and the next 5 ms. No `Last-Modified` is sent, since a rollback makes times go back.
Those numbers are from before [each block was checked](../bugs/fixed/site-serves-damaged-file.md).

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

## The rules of a build in detail

The first row that can start the app wins, unless the `Procfile` starts another's program. A `package.json` beside another language builds its assets, and a worker in another language gets its packages too.
`.tool-versions` and `mise.toml` are read too. Development packages stay installed for Node. For Vite, Next.js and their like, `.env.production` goes before `.env`. A name that any other `.env.MODE` file sets too reaches the build in a `.env` file, so the builder chooses as it does on your machine. A value from `-e` or `env set` beats them all. What a build makes of a variable changes with the next `deploy`, not with `env set`. A Rails app gets a random `SECRET_KEY_BASE` unless it has one or a `RAILS_MASTER_KEY`.

A folder with a `Procfile` is **deployed as it is**, on the node's own runtimes, if it brings its packages, a bundled script or a compiled program, needs none, or has a `build` setting.
So is a Python or Ruby app that has run that way so far, or a new one whose listed packages the node has. If it asks for a version, `deploy` says that it may get another. If going as it is would end an app's builds, or skip a new Node app's `build` script, `deploy` is refused until `runtime` chooses.

A build runs in a sandbox with the app's variables and outbound access ([a fork's](../../docs/history.md#forking) never has both), but no database. It gets the processor time that the node's apps leave, and the app's memory limit, or 4 GiB if that is more.
It is killed after the node's `--build-timeout`, or once its folder passes the app's `--disk`, holes and caches included, or is 256 folders deep. A node runs one build for every four cores, at least two, and one for each limited token.

That node keeps the caches of the app's last build for a week, or until its disk has under 4 GiB free, or until its first sweep after a `destroy`: about ten minutes. The next one there with the same token reuses the downloads and the compilers' caches, except for Rails' assets, the data that Next.js has fetched, and Go with C code of its own.
Packages are installed anew each time. The name `.tidewell` in the app's folder is the platform's.

A release [stores only](../design/shared-release-files.md#what-a-redeploy-costs) the files that differ from the one before, and the others keep their earlier times. That also holds for an uploaded folder of 16 MiB or more from its third release on, but not for an image.

Packages that apps have in common are [stored once on a node](../design/pooled-packages.md), some seconds after a deploy: the files in `node_modules`, `site-packages`, `vendor` and `gems` of a build, or of a folder with 16 MiB of them.
Each app's [room for releases](../../docs/deploying.md#limits) counts them in full.

Anything else is refused with the line to add, and the app stays as it is. So is a builder's site with PHP or the like in `public` or `static`. Builders copy those folders into the site unread, so keep no other server's script there. A `start` script that runs a development or preview server is passed over.

# A Node app's scripts lacked npm's variables, and the tools of a nested project.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** An app got no `npm_package_version` or `npm_package_config_*`. `cd client && npm install && npm run build` did not find its bundler.

**Cause.** The start script ran without npm. The build's `NODE_ENV=production` kept development packages out of every install but our own.

**Fix.** The app gets its package's name, version and the like. One with `config`, or with `node-options` in `.npmrc`, is started by its package manager. A build turns off what `NODE_ENV` omits in npm and Yarn 1. At first we gave that setting to every build, and Yarn 4 refused it.

**Cost.** Those apps have one more process to save and wake.

**Test.** `scriptsRunAsInAClone`, a case of `TestBuilds`.

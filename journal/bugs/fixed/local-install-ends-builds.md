# After a local `npm install`, an app with a `Procfile` is no longer built, and serves what was last built locally.

Status: fixed. Rank B.

**Found by** a tester, a model. `62b2aab3` has it too.

**How it showed.** The deploy succeeded, served the developer's old `dist`, and had lost `NODE_ENV`.

**Cause.** A folder with a Procfile that brings its packages went as it was, whatever the app's last deploy had done.

**First fix.** That rule is the manual's, and stays. Only the silence is mended: `deploy` says that the builds end, and how to go on with them.

**Tried and undone.** An app that was built went on being built. Another tester, a model, then had a binary with its own linker flags overwritten by a plain build, and a folder without source fail.

**Test.** `TestAnAppsBuildsDoNotEndUnannounced`.

**Final fix.** A notice did not keep old code from going live, and either guess harms someone. So `deploy` refuses until `runtime` chooses: for an app that was built, and for a new Node app with a `build` script. `TestALocalInstallDoesNotEndAnAppsBuilds` holds this.

# After a local `npm install`, a built app silently stopped being built.

Status: fixed. Rank B.

**Found by** a tester, a model. `62b2aab3` has it too.

**How it showed.** The deploy succeeded, served the developer's old `dist`, and had lost `NODE_ENV`.

**Cause.** A folder with a Procfile that brings its packages went as it was, whatever the app's last deploy had done.

**Fix.** An app that was built goes on being built, in every language, and `deploy` says how to stop that.

**Test.** `TestALocalInstallDoesNotEndAnAppsBuilds`.

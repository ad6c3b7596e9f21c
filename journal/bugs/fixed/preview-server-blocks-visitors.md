# A deploy of `vite preview --host` succeeded, and every visitor got 403.

Status: fixed. Rank B.

**Found by** a tester, a model, at `53947997`.

**Cause.** That server was known only without arguments, and a 403 counted as serving.

**Fix.** Vite is a development server with any arguments but `build`, also behind another script. For servers on no list, and for a Procfile, a 403 now ranks below a page that is served, so the current release stays. A 401 still passes. An owner who means the 403 names a new health path.

**Tests.** `TestADevelopmentServerIsKnownWithAnyArguments` and `TestAReleaseThatForbidsDoesWorseThanOneThatServes`.

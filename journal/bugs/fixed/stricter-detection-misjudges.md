# Stricter detection served a mock in place of a Flask factory, started FastAPI as WSGI, and refused a site with PDF.js.

Status: fixed. Rank B. It was never released.

**Found by** a tester of the fixes to detection, a model. `62b2aab3` ran all three.

| Cause | Fix |
|---|---|
| Any app object in a usual file outranked a factory | After a factory, only an object that `create_app` makes counts |
| `create_app` meant WSGI if Flask was among the packages | Not if the project's own code makes an asynchronous app |
| The search for a server's source now read the scripts in `public/`, and libraries for browsers also name Node's `http` | Minified scripts, and those in the site's own folder, are judged by name alone |

**Tests.** `TestAFactoryIsNotStartedWithoutItsSettings`, `TestALibraryForBrowsersThatAlsoRunsInNodeIsNoServer`.

# A site is named, or plainly one

Topic: Data and ownership. Only a known builder's output, a named folder or a folder of nothing but pages is published, and git says what to leave out.

**Problem.** A folder with `index.html` was published unless its source looked like a server's. Five fixes had each lengthened that list. At `53947997` it still missed H3, Elysia, Oak and CherryPy, and published a `credentials.json` that git ignores.

| Option | Why not |
|---|---|
| A longer list | Each miss is a leak, and there is always another framework |
| Count scripts as pages | No name or text tells a page's script from a server's |
| Let an app that is a site stay one, whatever it holds | A site that leaks today would go on leaking at each deploy |
| Always demand `static` | A folder of pages, styles, images and fonts has nothing to leak |
| Match `.gitignore` with the upload's own patterns, or a library | Tracked files, `info/exclude` and the user's global file need git's index and settings |

**Decision.** The list is deleted, and a doubt is refused with the line to add. The price is one line for each hand-written site with a script, or with an unknown builder. A refusal changes nothing, so a live site stays.

A script beside a known builder is no longer read either. `server.js` starts, as npm would start it. Otherwise the app stays what it is, and a new one that names a `main` is asked. One check by name remains, for PHP and its like in the folders that builders copy. A Node server that lies in Vite's `public` is now published, as Vite means that folder to be.

**Ignored files.** `git ls-files --ignored` runs in the folder and in each nested repository. A folder with no repository, or within one that ignores all of it, borrows an empty one, so its own ignore files still count. A site's folder that is ignored whole is taken for a local build's output. A front page that is ignored by itself is refused, since leaving it out would replace a site by a broken one.

**Files of variables** were known by path, which a clone does not share. They are now also found by their text, and by their place in the repository. Their patterns come last, so that no `!` undoes them.

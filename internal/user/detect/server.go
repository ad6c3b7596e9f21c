package detect

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/app"
)

// serverFiles are names that pages alone have no use for.
var serverFiles = []string{
	"composer.json", "Cargo.toml", "pom.xml", "build.gradle", "build.gradle.kts", "mix.exs", "deno.json", "Gemfile", "requirements.txt", "pyproject.toml", "Pipfile", "go.mod",
	"server.js", "server.mjs", "server.cjs", "server.ts", "server.py", "server.rb", "app.rb", "config.ru", "main.go", "app.py", "main.py", "manage.py", "wsgi.py",
}

var (
	scriptName = regexp.MustCompile(`\.[cm]?[jt]s$`)
	// serverScript tells a server from a page's own script of the same name.
	serverScript = regexp.MustCompile(`\b(require\s*\(|import\s*\(|from)\s*["']((node:)?(http[s2]?|net)|` + strings.Join(nodeServers, "|") + `)["']|\b(Bun|Deno)\.serve\(`)
)

// hasServer reports whether the pages may be only a part of an app, whose source must not be published.
// All that would be is searched, and the top.
func (f *folder) hasServer() (found bool) {
	p, isWhole := readPackage(f), f.first("index.html") != ""
	site, main := f.siteFolder(), path.Clean(p.Main)
	namesProgram := scriptName.MatchString(main) && main != "index.js" && f.first(main) != "" // npm init writes index.js, whatever there is
	if p.uses(nodeServers...) || isWhole && namesProgram || len(f.glob("*/*.php")) > 0 {
		return true
	}
	isForBrowsers := func(name string) bool {
		return strings.Contains(path.Base(name), ".min.") || !isWhole && app.Within(name, site)
	}
	_ = fs.WalkDir(f.FS, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".": // what cannot be read cannot be uploaded
		case entry.IsDir():
			if !isWhole && !app.Within(name, site) || entry.Name() == "node_modules" || strings.HasPrefix(entry.Name(), ".") {
				return fs.SkipDir
			}
		case slices.Contains(serverFiles, entry.Name()), path.Ext(name) == ".php", scriptName.MatchString(name) && !isForBrowsers(name) && serverScript.MatchString(f.scan(name)):
			found = true
			return fs.SkipAll
		}
		return nil
	})
	return found
}

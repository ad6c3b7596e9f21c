package detect

import (
	"cmp"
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
	// listeningScript is narrower: libraries for browsers may use Node's modules as clients.
	listeningScript = regexp.MustCompile(`\b(require\s*\(|import\s*\(|from)\s*["'](express|fastify|koa|@hapi/hapi|hono|restify|polka|socket\.io|@nestjs/core|@adonisjs/core)["']|` +
		`\b(Bun|Deno)\.serve\(|\bcreate(Secure)?Server\(|\bWebSocketServer\s*[,}]|\b(WebSocket|new\s+(https?|net))\.Server\(`)
	// wsImport has the name that a script gives the ws module, and those that it takes from it.
	wsImport = regexp.MustCompile(`([\w$]+)?\s*(?:,?\s*(\{[^{}]*\}))?\s*(?:=\s*(?:await\s+|\w+\()?(?:require|import)\s*\(|\bfrom)\s*["']ws["']`)
	// hostedFunction is how a script in a functionFolder takes a request at Vercel, Netlify and their like.
	hostedFunction = regexp.MustCompile(`(export default|module\.exports\s*=)[\w\s]*\(\s*req(uest)?\b|\bexports?[.\s][\w\s]*\b(handler|onRequest\w*|GET|POST)\s*[=(:]`)
	functionFolder = regexp.MustCompile(`^(api|(netlify/)?functions)/`)
	// serverPage runs on a web server, whatever it holds.
	serverPage = regexp.MustCompile(`(?i)\.(php\d?|phtml|f?cgi|jsp|aspx?|ashx|cshtml|cfm)$|(^|/)cgi-bin/`)
	sourceName = regexp.MustCompile(`\.(py|rb|go|pl|java|kt|cs|rs|exs?)$`)
	// serverLibrary tells a server in those languages from a tool or an example.
	serverLibrary = regexp.MustCompile(`(?im)^\s*(import|from|require|use|using)\b.*\b(flask|fastapi|django|bottle|starlette|quart|sanic|tornado|aiohttp|streamlit|wsgiref|net\.httpserver|cgi|` +
		`sinatra|rack|webrick|mojolicious|servlet|springframework|ktor|aspnetcore|actix_web|axum|rocket|plug|phoenix)\b|\bdef do_POST\(|\(\S*BaseHTTPRequestHandler\)|"net/http"|"github\.com/(gin-gonic|labstack|gofiber)/`)
)

// listens reports whether a script makes a server, also that of ws, which is a client too.
func listens(code string) bool {
	const server = `(WebSocket)?Server\b`
	return listeningScript.MatchString(code) || matches(`\brequire\s*\(\s*["']ws["']\s*\)+\.`+server, code) ||
		slices.ContainsFunc(wsImport.FindAllStringSubmatch(code, -1), func(bound []string) bool {
			name := regexp.QuoteMeta(bound[1])
			return matches(`[{,]\s*`+server, bound[2]) ||
				name != "" && matches(`[\s=(]`+name+`(\.default)?\.`+server+`|[{,]\s*`+server+`[^{}]*\}\s*=\s*`+name+`\b`, code)
		})
}

// hasServer reports whether the pages may be only a part of an app, whose source must not be published.
// All that would be is searched, and the top.
func (f *folder) hasServer() bool {
	p, isWhole := readPackage(f), f.first("index.html") != ""
	site, main := f.siteFolder(), path.Clean(p.Main)
	namesProgram := scriptName.MatchString(main) && main != "index.js" && f.first(main) != "" // npm init writes index.js, whatever there is
	if p.uses(nodeServers...) || isWhole && namesProgram || len(f.uploaded().glob("*/*.php")) > 0 {
		return true
	}
	isForBrowsers := func(name string) bool { return !isWhole && app.Within(name, site) }
	return f.serverSource(".", func(dir string) bool { return isWhole || app.Within(dir, site) }, isForBrowsers) != ""
}

// serverSourceAmongAssets returns a file of a server's that a site's build would copy as it is, or "".
func (f *folder) serverSourceAmongAssets() string {
	all := func(string) bool { return true }
	return cmp.Or(f.serverSource("public", all, all), f.serverSource("static", all, all))
}

// startsServerByDefault reports whether the script that npm or node runs unasked is a server.
func (f *folder) startsServerByDefault(p packageJSON) bool {
	names := []string{"server.js"}
	if main := path.Clean(p.Main); scriptName.MatchString(main) && !p.uses("electron") {
		names = append(names, main)
	}
	return p.script("start") == "" && serverScript.MatchString(f.code(f.first(names...)))
}

// serverSource returns the first file of a server's in top and the folders that it enters, or "".
func (f *folder) serverSource(top string, enters, isForBrowsers func(name string) bool) (found string) {
	isServerScript := func(name string) bool {
		if sourceName.MatchString(name) {
			return serverLibrary.MatchString(f.scan(name))
		} else if !scriptName.MatchString(name) || strings.Contains(path.Base(name), ".min.") {
			return false
		} else if isForBrowsers(name) {
			return serverScript.MatchString(f.scan(name)) && listens(f.code(name))
		}
		text := f.scan(name)
		return serverScript.MatchString(text) || functionFolder.MatchString(name) && hostedFunction.MatchString(text)
	}
	_ = fs.WalkDir(f.uploaded().FS, top, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == top: // what cannot be read cannot be uploaded
		case entry.IsDir():
			if !enters(name) || entry.Name() == "node_modules" || strings.HasPrefix(entry.Name(), ".") {
				return fs.SkipDir
			}
		case slices.Contains(serverFiles, entry.Name()), serverPage.MatchString(name), isServerScript(name):
			found = name
			return fs.SkipAll
		}
		return nil
	})
	return found
}

package detect

import (
	"cmp"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/app"
	"tidewell/internal/build/plan"
)

// developmentServer matches a start script that is not meant for visitors.
var developmentServer = regexp.MustCompile(`(^|[\s&/])((react-scripts|craco|react-app-rewired|docusaurus) start|(ng|vue-cli-service|webpack|gatsby|ember) (serve|develop)|` +
	`(astro|next|nuxt|nuxi|vitepress) (dev|preview)|webpack-dev-server|parcel\s|eleventy|live-server|lite-server|browser-sync)`)

// sideBySide matches a script that runs several programs at once.
var sideBySide = regexp.MustCompile(`[^&>]&[^&>]|\b(concurrently|run-p|npm-run-all)\b`)

// isForDevelopment follows a script that ends by running another. Vite serves, whatever its arguments, unless it builds.
func (p packageJSON) isForDevelopment(script string) bool {
	for range len(p.script(script)) + 1 { // scripts may run each other in a circle
		line := p.script(script)
		vite := find(`(?:^|[\s&;/])(vite(?:\.js|@\S+)?(?:\s[^&;|]*)?)$`, line)
		if developmentServer.MatchString(line) || vite != "" && !slices.Contains(strings.Fields(vite), "build") {
			return true
		} else if script = find(`(?:^|[\s&;])(?:npm|pnpm|yarn)\s+(?:run\s+)?([\w:.-]+)[^&;|]*$`, line); script == "" {
			break
		}
	}
	return false
}

// siteBuilder is a tool whose build makes a site.
type siteBuilder struct {
	uses, name, kind string
	// command matches the beginning of the one that builds.
	command string
	publish []string
	// keepsFiles says that it does not empty its folder first.
	keepsFiles bool
}

// siteBuilders has frameworks before the tools that they are made with.
var siteBuilders = []siteBuilder{
	{"@sveltejs/adapter-static", "SvelteKit", app.StaticPages, `(vite|svelte-kit) build`, []string{"build"}, false},
	{"astro", "Astro", app.StaticPages, `astro build`, []string{"dist"}, false},
	{"gatsby", "Gatsby", app.StaticPages, `gatsby build`, []string{"public"}, true},
	{"@docusaurus/core", "Docusaurus", app.StaticPages, `docusaurus build`, []string{"build"}, false},
	{"vitepress", "VitePress", app.StaticPages, `vitepress build`, []string{".vitepress/dist", "docs/.vitepress/dist"}, false},
	{"@11ty/eleventy", "Eleventy", app.StaticPages, `(@11ty/)?eleventy`, []string{"_site", "dist", "public"}, true},
	{"react-scripts", "Create React App", app.StaticApp, `(react-scripts|craco|react-app-rewired)( --\S+)* build`, []string{"build"}, false},
	{"@angular/core", "Angular", app.StaticApp, `ng build`, []string{"dist/*/browser", "dist/browser", "dist/*", "dist"}, false},
	{"@vue/cli-service", "Vue", app.StaticApp, `vue-cli-service build`, []string{"dist"}, false},
	{"vite", "Vite", app.StaticApp, `vite build`, []string{"dist", "build"}, false},
	{"parcel", "Parcel", app.StaticApp, `parcel build`, []string{"dist"}, true},
	{"webpack", "webpack", app.StaticApp, `webpack(-cli)?`, []string{"dist", "build", "public"}, true},
}

var jekyll = siteBuilder{name: "Jekyll", kind: app.StaticPages, command: `jekyll build`, publish: []string{"_site"}}

func (a *App) builtBy(b siteBuilder) {
	a.Summary, a.Static, a.Plan.Publish, a.builder = "a static site by "+b.name+", on "+a.Summary, b.kind, b.publish, b
}

// startNode fills in Web or Static, if it can tell.
func startNode(f *folder, p packageJSON, given Given, found *App, manager string, usesPnP bool) {
	script := p.firstScript("start")
	if p.uses("@nestjs/core") {
		script = p.firstScript("start:prod", "start")
	}
	if p.isForDevelopment(script) && (p.buildScript() != "" || f.siteFolder() != "") {
		script = p.firstScript("start:prod")
	}
	builds, builder := p.buildScript() != "", slices.IndexFunc(siteBuilders, func(b siteBuilder) bool { return p.uses(b.uses) })
	framework := func(name, web string) { found.Summary, found.Web = name+" on "+found.Summary, web }
	site := found.builtBy
	switch line := p.script(script); {
	case p.uses("next") && matches(`output:\s*["']export`, f.code(f.first("next.config.js", "next.config.mjs", "next.config.ts", "next.config.mts"))):
		site(siteBuilder{name: "Next.js", kind: app.StaticPages, command: `next build`, publish: []string{"out"}})
	case p.uses("nuxt") && matches(`nux[ti] generate`, p.script("build")):
		site(siteBuilder{name: "Nuxt", kind: app.StaticPages, command: `nux[ti] generate`, publish: []string{".output/public", "dist"}})
		if matches(`\bssr:\s*false`, f.code(f.glob("nuxt.config.*[jt]s")...)) {
			found.Static = app.StaticApp
		}
	case line != "":
		// A package manager that stays in front of the server is one more process to save and wake.
		if found.Web = line; usesPnP || p.firstScript("pre"+script, "post"+script) != "" || strings.Contains(line, "npm_") ||
			len(p.Config) > 0 || matches(`(?m)^\s*(node-options|script-shell)\b`, f.scan(".npmrc")) {
			found.Web = manager + " run " + script
		} else {
			found.Env = merged(found.Env, p.scriptEnv(script))
		}
		if p.uses("next") {
			framework("Next.js", found.Web)
		}
	case p.uses("next"):
		framework("Next.js", "next start")
	case p.uses("nuxt"):
		framework("Nuxt", "node .output/server/index.mjs")
	case p.uses("@sveltejs/adapter-node"), p.uses("@sveltejs/adapter-auto") && !p.uses("@sveltejs/adapter-static"):
		found.Plan.Env["GCP_BUILDPACKS"] = "true" // the one sign on which adapter-auto makes a Node server
		framework("SvelteKit", "node build")
	case p.uses("@astrojs/node"):
		framework("Astro", "node dist/server/entry.mjs")
	case builds && builder == 0:
		site(siteBuilders[builder])
		followStaticAdapter(f, found)
	default:
		entry, isDeclared := entryOf(f, p)
		// What a script is for shows only when it runs, so a doubt goes to what the app is now, or else to its owner.
		isServer := p.script("start") == "" && (entry == "server.js" && !given.IsSite || entry != "" && given.IsServer)
		switch isBuiltSite := builds && builder >= 0; {
		case isBuiltSite && !isServer:
			if site(siteBuilders[builder]); given.Static != "" {
				return
			} else if isDeclared && !given.IsSite {
				f.err = cmp.Or(f.err, f.siteOrServer(entry+" may be a server or a part of the site", found.Plan.Publish[0]))
			} else if given.IsServer && sideBySide.MatchString(p.script("start")) {
				f.err = cmp.Or(f.err, f.siteOrServer("the start script may run a server beside one for development", found.Plan.Publish[0]))
			}
		case entry != "" && (isServer || f.siteFolder() == "" || !given.IsSite && (isDeclared || f.siteFolder() != ".")):
			if found.Web = "node " + Quoted(entry); usesPnP {
				found.Web = "yarn " + found.Web
			}
		}
	}
}

// entryOf returns the script that Node would be started with, or "", and whether the package means it to be.
func entryOf(f *folder, p packageJSON) (entry string, isDeclared bool) {
	main := path.Clean(p.Main)
	if p.Main == "" || f.first(main) == "" && (p.buildScript() == "" || main == "index.js") { // which npm init writes, whatever there is
		main = ""
	}
	entry = cmp.Or(f.first("server.js"), main, f.first("index.js", "app.js", "main.js", "server.mjs", "index.mjs", "src/server.js", "src/index.js", "src/app.js"))
	return entry, strings.HasPrefix(path.Base(entry), "server.") || entry == main && main != "" && main != "index.js"
}

// followStaticAdapter reads where SvelteKit puts its pages, and which of them draws those that have no file.
func followStaticAdapter(f *folder, found *App) {
	config := f.code(f.first(f.glob("svelte.config.*[jt]s", "vite.config.*[jt]s")...))
	option := func(name string) string { return find(`\b`+name+`["']?:\s*["'\x60]([\w./-]+)["'\x60]`, config) }
	pages, fallback := path.Clean(cmp.Or(option("pages"), "build")), option("fallback")
	if found.Plan.Publish = []string{pages}; fallback == "" || fallback == "404.html" {
		return
	}
	if found.Static = app.StaticApp; fallback != "index.html" {
		found.Plan.Steps = append(found.Plan.Steps, plan.Step{Title: fallbackTitle,
			Command: "cd " + Quoted(pages) + " && for page in " + app.FallbackPage + " index.html; do test -e $page || cp " + Quoted(fallback) + " $page; done"})
	}
}

// scriptEnv returns what npm tells a script of its package.
func (p packageJSON) scriptEnv(script string) map[string]string {
	env := map[string]string{
		"npm_package_name": p.Name, "npm_package_version": p.Version, "npm_package_engines_node": textIn(p.Engines, "node"),
		"npm_package_json": appDir + "/package.json", "npm_lifecycle_event": script, "INIT_CWD": appDir,
	}
	maps.DeleteFunc(env, func(_, value string) bool { return value == "" })
	return env
}

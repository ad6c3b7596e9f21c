package detect

import (
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

type files = map[string]string

// describe returns all that was found, as one text.
func describe(t *testing.T, given Given, project files) string {
	dir := t.TempDir()
	for name, content := range project {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(content), 0o644))
	}
	found, err := Folder(dir, given)
	if err == nil {
		err = found.CheckGuessedSite(dir, slices.Concat(found.Exclude, given.Exclude))
	}
	if err != nil {
		return "error: " + strings.ReplaceAll(err.Error(), dir, "")
	}
	text := fmt.Sprintf("web=%s; release=%s; static=%s %v; dockerfile=%s; %v;", found.Web, found.Release, found.Static, found.Plan.Publish, found.Dockerfile, found.Notices)
	for _, r := range found.Plan.Runtimes {
		text += fmt.Sprintf(" %s@%s;", r.Name, r.Want)
	}
	for _, step := range found.Plan.Steps {
		text += " " + step.Command + ";"
	}
	if len(found.Plan.Steps) == 0 {
		text += " no steps"
	}
	return text
}

const (
	express = `{"dependencies": {"express": "5"}, "engines": {"node": "22.x"}}`
	program = "package main\nfunc main() {}\n"
)

var cases = map[string]struct {
	given   Given
	project files
	want    []string
}{
	"npm":           {Given{}, files{"package.json": express, "package-lock.json": "{}", "index.js": ""}, []string{"web=node index.js;", "node@22.x;", "npm ci"}},
	"nvmrc":         {Given{}, files{"package.json": `{"scripts": {"start": "node a"}}`, ".nvmrc": "# pinned\nlts/jod\n"}, []string{"web=node a;", "node@22;", "npm install"}},
	"pnpm":          {Given{}, files{"package.json": `{"dependencies": {"next": "16"}, "scripts": {"build": "next build"}}`, "pnpm-lock.yaml": "lockfileVersion: '6.0'\n"}, []string{"web=next start;", "pnpm@8", "--frozen-lockfile; pnpm run build"}},
	"yarn":          {Given{}, files{"package.json": `{"scripts": {"start": "node a", "prestart": "b"}}`, "yarn.lock": "# yarn lockfile v1\n"}, []string{"web=yarn run start;", "yarn@1;"}},
	"berry":         {Given{}, files{"package.json": `{"packageManager": "yarn@4.9.1+sha", "main": "a.js"}`, "a.js": "", "yarn.lock": "\n__metadata:\n  version: 8\n"}, []string{"web=yarn node a.js;", "cli-dist@4.9.1;", "--immutable"}},
	"vite":          {Given{}, files{"package.json": `{"devDependencies": {"vite": "8"}, "scripts": {"start": "vite", "build": "vite build"}}`, "index.html": ""}, []string{"web=;", "static=app [dist build]"}},
	"eleventy":      {Given{}, files{"package.json": `{"devDependencies": {"@11ty/eleventy": "3"}, "scripts": {"start": "npx @11ty/eleventy --serve", "build": "npx @11ty/eleventy"}}`}, []string{"static=pages [_site"}},
	"svelte":        {Given{}, files{"package.json": `{"devDependencies": {"@sveltejs/adapter-auto": "6", "vite": "8"}, "devEngines": {"packageManager": {"name": "pnpm", "version": "11"}}}`}, []string{"web=node build;", "pnpm@11;"}},
	"script":        {Given{}, files{"main.py": ""}, []string{"web=python main.py;"}},
	"version alone": {Given{Web: "node a"}, files{".nvmrc": "22\n"}, []string{"no steps", ".nvmrc asks for node 22, but"}},
	"export":        {Given{}, files{"package.json": `{"dependencies": {"next": "16"}, "scripts": {"start": "next start", "build": "next build"}}`, "next.config.js": "output: 'export'"}, []string{"static=pages [out]"}},
	"own packages":  {Given{Web: "node a"}, files{"package.json": express, "node_modules/express/a": ""}, []string{"no steps", "package.json asks for node 22.x, but"}},
	"forced":        {Given{Web: "node a", Runtime: "node@24"}, files{"package.json": express, "node_modules/express/a": ""}, []string{"node@24;"}},
	"own build":     {Given{Web: "node a", Build: "make"}, files{"package.json": express}, []string{"no steps", "its own build command"}},
	"turned off":    {Given{Web: "node a", Runtime: AsItIs}, files{"package.json": express}, []string{"no steps"}},
	"another's":     {Given{Web: "php -S :$PORT"}, files{"package.json": express}, []string{"no steps"}},
	"bad json":      {Given{}, files{"package.json": "{"}, []string{"error: /package.json: "}},
	"bad version":   {Given{}, files{"package.json": "{}", "server.js": "", ".nvmrc": "twenty"}, []string{`error: .nvmrc asks for node "twenty"`}},
	"no start":      {Given{}, files{"package.json": express, "public/index.html": ""}, []string{`error: /Procfile is missing`, `"web: node server.js"`}},
	"subfolder":     {Given{}, files{"api/go.mod": ""}, []string{"such as api"}},

	"django": {Given{}, files{"requirements.txt": "django\n", ".python-version": "3.13\n", "manage.py": "import django\n", "s/wsgi.py": "", "s/settings.py": "\nSTATIC_ROOT = 1\ndj_database_url\n"},
		[]string{"--chdir . s.wsgi;", "release=python manage.py migrate", "python@3.13;", "collectstatic"}},
	"uv":        {Given{}, files{"pyproject.toml": "[project]\nrequires-python = '~=3.11'\n", "uv.lock": "", "app/main.py": "api = FastAPI()\n"}, []string{"$PORT app.main:api;", "python@^3.11;", "uv sync --locked"}},
	"poetry":    {Given{}, files{"pyproject.toml": "[tool.poetry.dependencies]\npython = '^3.12'\n", "poetry.lock": "", "app.py": "app = Flask(__name__)\n"}, []string{" app:app;", "python@^3.12;", "poetry install"}},
	"heroku":    {Given{Web: "gunicorn a"}, files{"requirements.txt": "a\n", "runtime.txt": "python-3.12.4\n"}, []string{"python@3.12.4;", "pip install -r"}},
	"as before": {Given{Web: "gunicorn a", RanAsItIs: true}, files{"requirements.txt": "a\n"}, []string{"no steps", "--runtime python"}},

	"target":         {Given{Web: "python3 a.py"}, files{"requirements.txt": "a\n", "vendor/py/a-1.dist-info/RECORD": ""}, []string{"no steps"}},
	"prefix":         {Given{Web: "python3 a.py"}, files{"requirements.txt": "a\n", ".local/lib/python3.11/site-packages/a-1.dist-info/RECORD": ""}, []string{"no steps"}},
	"venv by path":   {Given{Web: "/app/.venv/bin/python a.py"}, files{"requirements.txt": "a\n", ".venv/pyvenv.cfg": ""}, []string{"no steps"}},
	"venv by script": {Given{Web: "sh start.sh"}, files{"requirements.txt": "a\n", ".venv/pyvenv.cfg": "", "start.sh": ". .venv/bin/activate\n"}, []string{"no steps"}},
	"venv by PATH":   {Given{Web: "gunicorn a", Variables: "/app/venv/bin:/usr/bin"}, files{"requirements.txt": "a\n", "venv/pyvenv.cfg": ""}, []string{"no steps"}},
	"laptop's venv":  {Given{Web: "gunicorn a"}, files{"requirements.txt": "a\n", ".venv/pyvenv.cfg": "", ".venv/lib/python3.11/site-packages/a-1.dist-info/RECORD": ""}, []string{"pip install -r"}},
	"own gems":       {Given{Web: "bundle exec puma"}, files{"Gemfile": "gem 'puma'\n", "vendor/gems/ruby/3.1.0/specifications/puma-6.gemspec": ""}, []string{"no steps"}},
	"zero installs":  {Given{Web: "node -r ./.pnp.cjs a"}, files{"package.json": express, ".pnp.cjs": "", ".yarn/cache/express.zip": ""}, []string{"no steps"}},
	"inner packages": {Given{Web: "node api/a.js"}, files{"package.json": express, "api/node_modules/express/a": ""}, []string{"no steps"}},
	"other program":  {Given{Web: "./shop"}, files{"package.json": express, "shop": "\x7fELF"}, []string{"no steps"}},
	"bundled":        {Given{Web: "node dist/a.js"}, files{"package.json": express, "dist/a.js": "require('node:http')"}, []string{"no steps"}},
	"only compiled":  {Given{Web: "node dist/a.js"}, files{"package.json": express, "dist/a.js": "require('express')"}, []string{"npm install"}},

	"rails": {Given{}, files{"Gemfile": "ruby '>= 3.3', '< 4.1'\ngem 'rails'\ngem 'pg'\ngem 'propshaft'\n", "config/application.rb": "", "package.json": `{"scripts": {"build": "esbuild"}}`},
		[]string{"rails server", "db:migrate", "ruby@>= 3.3, < 4.1; node@;", "npm run build; bundle exec rake assets:precompile"}},
	"rack":     {Given{}, files{"Gemfile": "gem 'puma'\n", ".ruby-version": "ruby-3.4.1\n", "config.ru": ""}, []string{"web=bundle exec puma", "ruby@3.4.1;"}},
	"fastlane": {Given{}, files{"Gemfile": "gem 'fastlane'\n", "package.json": express, "server.js": ""}, []string{"web=node server.js;"}},

	"go":       {Given{}, files{"go.mod": "module a/shop/v2\ngo 1.26\n", "main.go": program, "gen/gen.go": "//go:build ignore\n\n" + program}, []string{"web=bin/shop;", "go@>=1.26;", "-trimpath ./;"}},
	"commands": {Given{}, files{"go.mod": "module shop\n", "cmd/tool/a.go": program, "cmd/server/a.go": program}, []string{"web=bin/server;", "-trimpath ./cmd/server;"}},
	"compiled": {Given{Web: "./shop"}, files{"go.mod": "module shop\n", "main.go": program, "shop": "\x7fELF"}, []string{"no steps"}},

	"pages":         {Given{}, files{"public/index.html": ""}, []string{"static=pages [public]", "no steps"}},
	"named":         {Given{Static: "out/", Build: "make"}, nil, []string{"static=pages [out]", " make;"}},
	"php":           {Given{}, files{"index.php": "", "index.html": ""}, []string{"error:"}},
	"form":          {Given{}, files{"contact.php": "", "index.html": ""}, []string{"error:", `static = "."`}},
	"bare node":     {Given{}, files{"server.js": "", "index.html": ""}, []string{"error:"}},
	"no package":    {Given{IsServer: true}, files{"index.js": "require('http').createServer(a)", "package.json": "{}", "index.html": ""}, []string{"web=node index.js;"}},
	"app.js":        {Given{IsServer: true}, files{"app.js": "require('node:http').createServer(a)", "public/index.html": ""}, []string{"error:"}},
	"page's script": {Given{}, files{"index.js": "document.title", "package.json": "{}", "index.html": ""}, []string{"error:", `static = "."`}},
	"main below":    {Given{}, files{"package.json": `{"main": "src/a.js"}`, "src/a.js": "", "index.html": ""}, []string{"web=node src/a.js;"}},
	"server below":  {Given{}, files{"package.json": "{}", "api/lib/a.ts": "import e from 'express'", "index.html": ""}, []string{"error:", `static = "."`}},
	"python below":  {Given{}, files{"backend/requirements.txt": "", "index.html": ""}, []string{"error:", `static = "."`}},
	"tool beside":   {Given{}, files{"tools/a.js": "require('http').createServer(a)", "public/index.html": ""}, []string{"static=pages [public]"}},
	"bare python":   {Given{}, files{"server.py": "", "index.html": ""}, []string{"web=python server.py;"}},
	"dockerfile":    {Given{}, files{"Dockerfile": "", "Cargo.toml": ""}, []string{"dockerfile=Dockerfile;"}},
}

func TestProjectsAreToldApartHoweverTheyWereSaved(t *testing.T) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			found := describe(t, c.given, c.project)
			for _, want := range c.want {
				require.Contains(t, found, want)
			}
			for _, encoding := range []func(string) (string, error){unicode.UTF8BOM.NewEncoder().String, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String} {
				saved := maps.Clone(c.project)
				for name, content := range saved {
					if name != "shop" && filepath.Ext(name) != ".go" && name != "dist/a.js" {
						saved[name], _ = encoding(strings.ReplaceAll(content, "\n", "\r\n"))
					}
				}
				require.Equal(t, found, describe(t, c.given, saved))
			}
		})
	}
}

func FuzzDetect(f *testing.F) {
	for _, c := range cases {
		for name, content := range c.project {
			f.Add(name, content, c.given.Web)
		}
	}
	f.Fuzz(func(t *testing.T, name, content, web string) {
		name = path.Join("/", name)[1:] // a MapFS would make a folder with no name of "a//b", and that holds itself
		for _, l := range languages {
			project := fstest.MapFS{l.markers[0]: {}, "server.js": {}, "main.py": {}, "config.ru": {}}
			project[name] = &fstest.MapFile{Data: []byte(content)}
			if found, err := (&folder{FS: project, dir: "/nowhere"}).detect(Given{Web: web}); err == nil && web == "" {
				require.NotEmpty(t, found.Web+found.Static+found.Dockerfile)
			}
		}
	})
}

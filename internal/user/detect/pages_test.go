package detect

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyPagesArePublishedUnasked(t *testing.T) {
	for _, site := range []string{".", "public"} {
		pages := files{site + "/index.html": "", site + "/a/b.CSS": "", site + "/c.woff2": "", site + "/d.png": "", site + "/.hidden/e.js": ""}
		assert.Contains(t, describe(t, Given{}, pages), "static=pages")
		for _, other := range []string{"site.py", "lib/web.rb", "web.go", "api/send.js", "js/pdf.min.js", "cgi-bin/mail", "mail.ASPX", "keys.json", "db.sqlite3", "index.html.bak", ".well-known/a.ts"} {
			project := merged(pages, files{site + "/" + other: ""})
			assert.Regexp(t, fmt.Sprintf(`^error: .*%s.*static = %q`, other, site), describe(t, Given{}, project))
			assert.Regexp(t, "^error: ", describe(t, Given{IsSite: true}, project))
			assert.Contains(t, describe(t, Given{Static: site}, project), "static=pages")
		}
	}
}

func TestAnUnknownBuildersOutputMustBeNamed(t *testing.T) {
	project := files{"package.json": `{"scripts": {"build": "esbuild"}}`, "public/index.html": ""}
	assert.Regexp(t, `^error: .*static = "public"`, describe(t, Given{}, project))
	assert.Regexp(t, `static=pages \[public\].*npm run build`, describe(t, Given{Static: "public"}, project))
	expect(t, project, []expectation{{files{"index.js": ""}, "web=node index.js;"}})
}

func TestAnAppBesideABuilderStaysWhatItIs(t *testing.T) {
	project := files{"package.json": `{"main": "a.js", "devDependencies": {"vite": "6"}, "scripts": {"build": "vite build"}}`, "a.js": "", "index.html": ""}
	assert.Contains(t, describe(t, Given{IsServer: true}, project), "web=node a.js;")
	assert.Contains(t, describe(t, Given{IsSite: true}, project), "static=app")
}

func TestADevelopmentServerIsKnownWithAnyArguments(t *testing.T) {
	for start, want := range map[string]string{
		"vite preview --host --port $PORT": "static=app", "vite build && npx vite preview --host=0.0.0.0": "static=app", "vite dev -l info": "static=app", "vite ./web": "static=app",
		"npm run preview -- --host": "static=app", "yarn preview": "static=app",
		"vite build && node a.js": "web=vite build", "vite --mode a build; node a.js": "web=vite --mode", "node vite-server.js": "web=node", "npm run start": "web=npm",
	} {
		project := files{"index.html": "", "package.json": fmt.Sprintf(`{"devDependencies": {"vite": "6"}, "scripts": {"build": "vite build", "preview": "vite preview", "start": %q}}`, start)}
		assert.Contains(t, describe(t, Given{}, project), want, start)
	}
}

func TestABuilderIsNotPublishedInThePlaceOfWhatMayBeAServer(t *testing.T) {
	project := func(rest string) files {
		return files{"package.json": `{"devDependencies": {"vite": "6"}, ` + rest + `}`, "index.html": ""}
	}
	assert.Regexp(t, "^error: ", describe(t, Given{}, project(`"main": "dist/index.js", "scripts": {"build": "vite build"}`)))
	both := project(`"scripts": {"build": "vite build", "client": "vite", "start": "node api/a.js & npm run client"}`)
	assert.Regexp(t, "^error: ", describe(t, Given{IsServer: true}, both))
}

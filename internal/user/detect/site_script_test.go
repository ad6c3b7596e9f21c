package detect

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func siteWith(builder, scripts string) files {
	return files{"package.json": fmt.Sprintf(`{"devDependencies": {%q: "1"}, "scripts": {%s}}`, builder, scripts), "index.html": ""}
}

func TestAFolderIsPublishedOnlyIfItsBuilderAloneMakesIt(t *testing.T) {
	for _, scripts := range []string{
		`"build": "tsc -b && vite build"`, `"build": "NODE_OPTIONS='--a b' cross-env A=1 npx vite build --mode live 2>&1"`,
		`"build": "run-p type-check \"build-only {@}\" --", "build-only": "vite build", "type-check": "vue-tsc --build"`,
		`"prebuild": "rimraf dist", "build": "yarn site && eslint .", "site": "vite build", "other": "esbuild a"`,
	} {
		assert.Contains(t, describe(t, Given{}, siteWith("vite", scripts)), "static=app", scripts)
	}
	for _, scripts := range []string{
		`"build": "vite build && esbuild server.ts --outdir=dist"`, `"build": "vite build; tsc"`, `"build": "sh build.sh"`, `"build": "vite build --ssr a.js"`,
		`"build": "vite build", "postbuild": "cp api.js dist"`, `"build": "run-s build:*", "build:a": "vite build", "build:b": "tsup"`,
		`"build": "vite build && vite build -c api.config.js"`, `"build": "pnpm site -- --ssr", "site": "vite build"`, `"build": "npm run build"`,
		`"build": "vite build & echo $KEY >dist/a"`, `"build": "vite build", "heroku-postbuild": "npm run build && node bundle.js"`,
	} {
		for _, given := range []Given{{}, {IsSite: true}} {
			assert.Regexp(t, `^error: .*static = "dist"`, describe(t, given, siteWith("vite", scripts)), scripts)
		}
		assert.Contains(t, describe(t, Given{Static: "dist"}, siteWith("vite", scripts)), "static=app [dist]", scripts)
	}
	plain := siteWith("vite", `"build": "vite build"`)
	assert.Regexp(t, "^error: .*tsup", describe(t, Given{Build: "npm run build && tsup"}, plain))
	expect(t, siteWith("webpack", `"build": "webpack --config=./tools/all.js"`), []expectation{{files{"tools/all.js": "[{}, {target: 'node'}]"}, "may get a server"}})
	expect(t, siteWith("webpack", `"build": "webpack"`), []expectation{
		{files{"dist/index.html": "", "public/lib.js": ""}, "static=app"},
		{files{"dist/server.js": ""}, `would keep "dist/server.js"`},
		{files{"webpack.config.js": "module.exports = [{}, {target: 'node'}]"}, "may get a server"},
	})
}

func TestNamingTheFolderAnswersEveryDoubt(t *testing.T) {
	project := merged(siteWith("vite", `"build": "vite build", "start": "vite"`), files{"server.js": ""})
	assert.Contains(t, describe(t, Given{Static: "dist"}, project), "static=app [dist]")
}

func FuzzCommandsOf(f *testing.F) {
	f.Add("run-s b* && npm run build -- --ssr", "yarn build")
	f.Fuzz(func(t *testing.T, build, other string) {
		p := packageJSON{Scripts: map[string]any{"build": build, "b": other, "prebuild": other}}
		assert.NotContains(t, p.commandsOf("npm run build", map[string]bool{}), "")
	})
}

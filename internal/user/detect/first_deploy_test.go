package detect

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPnpmAndItsNodeFitWhatTheAppAsksFor(t *testing.T) {
	for fields, want := range map[string]string{
		`"engines": {"pnpm": ">=12.3.4"}`:                                    `node@; .* pnpm@12;`,
		`"engines": {"pnpm": ">=8"}`:                                         `node@; .* pnpm@10;`,
		`"engines": {"pnpm": ">=9 <10"}`:                                     `node@; .* pnpm@9;`,
		`"engines": {"pnpm": ">=9.1 <9.5"}`:                                  `'pnpm@>=9.1 <9.5';`,
		`"engines": {"pnpm": ">=11"}`:                                        `node@>=22.13; .* pnpm@11;`,
		`"engines": {"pnpm": "^10 || ^11"}`:                                  `node@>=22.13;`,
		`"packageManager": "pnpm@10.11.0"`:                                   `node@;`,
		`"packageManager": "pnpm@11.2.0+sha512.0"`:                           `node@>=22.13;`,
		`"packageManager": "pnpm@11.2.0", "engines": {"node": "20 || >=22"}`: `node@20 , >=22.13 \|\| >=22, >=22.13;`,
	} {
		assert.Regexp(t, want, describe(t, Given{}, files{"package.json": "{" + fields + "}", "server.js": "", "pnpm-lock.yaml": "lockfileVersion: '9.0'\n"}), fields)
	}
}

func TestABrowserThatTheBuildDownloadsStaysInTheRelease(t *testing.T) {
	const puppeteer = `{"dependencies": {"puppeteer": "23"}}`
	for _, c := range []struct {
		project  files
		variable string
		isSet    bool
	}{
		{files{"package.json": puppeteer}, "PUPPETEER_CACHE_DIR", true},
		{files{"package.json": express, "package-lock.json": `{"node_modules/puppeteer": {}}`}, "PUPPETEER_CACHE_DIR", true},
		{files{"package.json": express, "package-lock.json": `{"node_modules/puppeteer-core": {}}`}, "PUPPETEER_CACHE_DIR", false},
		{files{"package.json": puppeteer, ".puppeteerrc.cjs": ""}, "PUPPETEER_CACHE_DIR", false},
		{files{"package.json": `{"scripts": {"postinstall": "npx playwright install chromium"}}`}, "PLAYWRIGHT_BROWSERS_PATH", true},
		{files{"package.json": `{"scripts": {"start": "playwright install && node server.js"}}`}, "PLAYWRIGHT_BROWSERS_PATH", false},
	} {
		dir := t.TempDir()
		c.project["server.js"] = ""
		for name, text := range c.project {
			require.NoError(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644))
		}
		found, err := Folder(dir, Given{})
		require.NoError(t, err)
		assert.Equal(t, c.isSet, filepath.Dir(found.Env[c.variable]) == ownDir, c.project)
	}
}

func TestWhatIsNotBuiltIsNamed(t *testing.T) {
	laravel := describe(t, Given{}, files{"composer.json": "{}", "public/index.php": "", "package.json": `{"devDependencies": {"vite": "8"}, "scripts": {"build": "vite build"}}`})
	assert.Regexp(t, "^error: composer.json is of a PHP project", laravel)
	assert.NotContains(t, laravel, "static")
	assert.Regexp(t, "^error: Cargo.toml is of a Rust project", describe(t, Given{}, files{"Cargo.toml": ""}))
	assert.Contains(t, describe(t, Given{}, files{"package.json": `{"scripts": {"start": "bun run index.ts"}}`}), "npm install bun")
	assert.NotContains(t, describe(t, Given{}, files{"package.json": `{"scripts": {"start": "bun index.ts"}, "dependencies": {"bun": "1"}}`}), "Bun")
}

func TestAGoModulesToolIsNotTakenForItsServer(t *testing.T) {
	library := files{"go.mod": "module a/pocket\n", "js/internal/types/types.go": program, "examples/base/main.go": program}
	assert.Regexp(t, `^error: .*js/internal/types, which may be a tool`, describe(t, Given{}, library))
	assert.Contains(t, describe(t, Given{IsServer: true}, library), "web=bin/types;")
	assert.Contains(t, describe(t, Given{}, files{"go.mod": "module a/pocket\n", "internal/server/main.go": program}), "web=bin/server;")
}

package detect

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/assert"
)

func TestNoCacheIsUsedThatMissesAnInput(t *testing.T) {
	expect(t, nil, []expectation{
		{files{"Gemfile": "gem 'rails'\n", "config/application.rb": ""}, "rm -rf tmp/cache;"},
		{files{"go.mod": "module s\n", "main.go": program, "price/c.go": "package price\nimport \"C\"\n"}, "/go-build;"},
	})
	assert.NotContains(t, describe(t, Given{}, files{"go.mod": "module s\n", "main.go": program + `const grade = "C"`}), "rm -rf")
	found := planNode(&folder{FS: fstest.MapFS{"pnpm-lock.yaml": {}}}, Given{})
	assert.Equal(t, "false", found.Plan.Env["npm_config_side_effects_cache"])
}

func TestChancePicksNoneOfTwoGoProgramsOfOneName(t *testing.T) {
	project := files{"go.mod": "module s\n", "cmd/server/a.go": program, "mock/server/a.go": program, "cmd/shop/a.go": program}
	for _, given := range []Given{{}, {Web: "bin/server"}, {Web: "shop", Workers: []string{"server -jobs"}}} {
		assert.Regexp(t, "^error: .*mock/server", describe(t, given, project))
	}
	assert.Contains(t, describe(t, Given{Web: "bin/shop"}, project), "-trimpath ./cmd/shop;")
	assert.NotContains(t, describe(t, Given{Runtime: "go", Build: "go install ./cmd/server"}, project), "error:")
}

func TestALocalInstallDoesNotEndAnAppsBuilds(t *testing.T) {
	project := files{"package.json": express, "node_modules/express/a": ""}
	assert.Contains(t, describe(t, Given{Web: "npm start", WasBuilt: true}, project), "npm install")
	assert.Contains(t, describe(t, Given{Web: "npm start", WasBuilt: true, Runtime: AsItIs}, project), "no steps")
	assert.Contains(t, describe(t, Given{Web: "npm start"}, project), "no steps")
}

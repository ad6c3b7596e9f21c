package detect

import (
	"testing"

	"github.com/Masterminds/semver/v3"
	"github.com/stretchr/testify/assert"

	"tidewell/internal/build/plan"
)

func TestAVersionIsUnderstoodOrRefused(t *testing.T) {
	expect(t, files{"package.json": "{}", "server.js": ""}, []expectation{
		{files{".nvmrc": "lts/erbium"}, "node@12;"},
		{files{".nvmrc": "lts/Lithium"}, "node@26;"},
		{files{".nvmrc": "lts/*"}, "node@26;"},
		{files{".nvmrc": "lts/-2"}, "node@22;"},
		{files{".nvmrc": "lts/zinc"}, `error: .nvmrc asks for node "lts/zinc"`},
		{files{".tool-versions": "# nodejs 18\nnodejs lts-jod 20"}, "node@22;"},
		{files{".tool-versions": "nodejs v22.11.0"}, "node@22.11.0;"},
		{files{".tool-versions": "nodejs ref:main"}, "error: .tool-versions asks"},
		{files{"mise.toml": "[tools]\n'node' = {version = '22'}"}, "node@22;"},
		{files{"mise.toml": "[env]\nnode = '1'\n[tools]\nnode = ['22', '20']", ".tool-versions": "nodejs 18"}, "node@22;"},
		{files{".config/mise.toml": "tools.node = {path = '/a'}"}, "error: .config/mise.toml asks"},
	})
	expect(t, nil, []expectation{
		{files{"Pipfile": "python_version = '3.11'\npython_full_version = '3.11.9'", "main.py": ""}, "python@3.11.9;"},
		{files{"Gemfile": "", "config.ru": "", ".ruby-version": "ruby-3.3.4@shop"}, "ruby@3.3.4;"},
	})
}

func TestPythonsRangesKeepTheirMeaning(t *testing.T) {
	for want, ranges := range map[bool][]string{
		true:  {">3.11", ">3", ">=3.11.0rc1", ">3.11.2b1", "!=3.11", "==3.11.*", "~=3.9", "~=3.11.0a1", ">=3.8, !=3.9.*, <4.0.dev0", "!=3.11.2rc1, <4", "===3.11.2", "^3.10"},
		false: {"<=3.11", "==3.11", "!=3.11.*", "<=3.11.2rc1", "==3.11.2rc1", "~=3.10.1", ">3.11.2"},
	} {
		for _, versions := range ranges {
			assert.NoError(t, plan.Plan{Runtimes: []plan.Runtime{{Name: "python", Want: asRange(versions)}}}.Check())
			assert.Equal(t, want, plan.Includes(asRange(versions), semver.MustParse("3.11.2")), versions)
		}
	}
}

func TestWhatNpmPassesOverIsNoError(t *testing.T) {
	expect(t, nil, []expectation{
		{files{"package.json": `{"main": false, "dependencies": [], "devEngines": 1, "scripts": {"start": "node a"}}`}, "web=node a;"},
		{files{"package.json": `[]`}, "must hold an object"},
	})
}

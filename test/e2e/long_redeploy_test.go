//go:build long

package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/test/harness"
)

var (
	editSeed   = flag.Uint64("edit-seed", 1, "the seed of the edits between redeploys")
	editRounds = flag.Int("edit-rounds", 3, "how often each project is deployed")
)

// smallProject is a script that writes a project, and a command that prints its $word, its library's $lib, and a $patch that its build adds to what it has installed.
// The library also has a $version, which need not change with it.
type smallProject struct{ write, probe string }

func nodeProject(manager, probe string) smallProject {
	return smallProject{`mkdir package; echo "{\"name\": \"lib\", \"version\": \"$version.0.0\"}" >package/package.json
		echo "module.exports = $lib" >package/index.js; echo >package/patch; tar czf lib.tgz package; rm -r package
		echo '{"packageManager": "` + manager + `", "dependencies": {"lib": "file:./lib.tgz"}}' >package.json
		echo "console.log($word, require('lib'))" >probe.js
		echo "mkdir -p node_modules/lib; echo $patch >>node_modules/lib/patch" >build`, probe + " probe.js; cat node_modules/lib/patch"}
}

var smallProjects = map[string]smallProject{
	"npm": nodeProject("", "node"), "pnpm": nodeProject("pnpm@10", "node"), "yarn": nodeProject("yarn@1.22.22", "node"), "berry": nodeProject("yarn@4.9.1", "yarn node"),
	"pip": {`info=lib-$version.dist-info wheel=vendor/lib-$version-py3-none-any.whl; mkdir vendor $info; touch $info/RECORD; echo "word = $lib" >lib.py
		printf "Metadata-Version: 2.1\nName: lib\nVersion: $version\n" >$info/METADATA; printf "Wheel-Version: 1.0\nRoot-Is-Purelib: true\n" >$info/WHEEL
		python3 -m zipfile -c $wheel lib.py $info; rm -r lib.py $info; echo "-r pins" >requirements.txt; echo $wheel >pins
		echo "import lib; print($word, lib.word)" >probe.py; echo "echo $patch >>.tidewell/venv/patch" >build`, "python probe.py; cat .tidewell/venv/patch"},
	"bundler": {`mkdir -p lib vendor/cache; echo "WORD = $lib" >lib/shop.rb
		echo "Gem::Specification.new('shop', '$version') { |s| s.summary, s.authors, s.files = 'a', ['a'], ['lib/shop.rb'] }" >spec
		gem build -q spec -o vendor/cache/shop-$version.gem; rm -r lib spec; echo "gem 'shop'" >Gemfile
		printf "GEM\n  specs:\n    shop ($version)\n\nPLATFORMS\n  ruby\n\nDEPENDENCIES\n  shop\n" >Gemfile.lock
		echo "require 'shop'; puts [$word, WORD].join(' ')" >probe.rb; echo "echo $patch >>.tidewell/gems/patch" >build`, "bundle exec ruby probe.rb; cat .tidewell/gems/patch"},
	"go": {`mkdir lib; echo "module lib" >lib/go.mod; echo "package lib; const Word = \"$lib\"" >lib/lib.go
		printf "module probe\ngo 1.22\nrequire lib v0.$version.0\nreplace lib => ./lib\n" >go.mod
		echo "package main; import (\"lib\"; \"syscall\"); func main() { syscall.Write(1, []byte(\"$word \" + lib.Word + \" \")) }" >main.go
		echo "mkdir -p \$GOTMPDIR; go install -trimpath .; echo $patch >>bin/patch" >build`, "bin/probe; cat bin/patch"},
}

// All files have one time, and edits keep their lengths, so that only their content tells them apart.
func TestARedeployGivesWhatACleanBuildGives(t *testing.T) {
	t.Parallel()
	// The builds have no network, so their npm takes the package managers from beside itself.
	source := harness.Folder(t, map[string]string{"top/bin/npm": `#!/bin/sh
		for last; do :; done; tool=${last%@*}
		case "$*" in *.tidewell/tools*) set -- install --no-save --prefix .tidewell/tools "${0%/*}"/../*"${tool#*/}"-[0-9]*.tgz; esac
		PATH=/usr/local/bin:/usr/bin:$PATH exec npm "$@"`})
	shellIn(t, source, "npm pack --silent --cache cache --pack-destination top pnpm@10 yarn@1 @yarnpkg/cli-dist@4.9.1")
	c := startOfflineFrom(t, source, 1)
	for name, project := range smallProjects {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, random, state := c.With(t), rand.New(rand.NewPCG(*editSeed, 0)), []any{1, 1, 1, 1}
			runtime := cmp.Or(map[string]string{"pip": "python", "bundler": "ruby", "go": "go"}[name], "node")
			for round := range *editRounds {
				dir := harness.Folder(t, map[string]string{"Procfile": "web: sleep 1000"})
				shellIn(t, dir, fmt.Sprintf("word=%d lib=%d patch=%d version=%d; ", state...)+project.write+"; find . -exec touch -d 2020-01-01 {} +")
				for _, app := range []string{name, fmt.Sprint(name, round)}[:min(round+1, 2)] {
					c.Tidewell("deploy", app, dir, "--no-start", "--runtime", runtime, "--build", "sh -e build")
					require.Equal(t, fmt.Sprint(state[:3]), fmt.Sprint(strings.Fields(c.Tidewell("run", app, "--", "sh", "-ec", project.probe))), "%s in round %d", app, round)
				}
				for _, edited := range random.Perm(len(state))[:1+random.IntN(len(state)-1)] {
					state[edited] = 1 + (state[edited].(int)+random.IntN(2))%3
				}
				t.Log(state)
			}
		})
	}
}

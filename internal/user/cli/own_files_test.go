package cli

import (
	"io/fs"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/bundle"
	"tidewell/internal/user/detect"
)

func TestNoTrackedFileIsLeftOutInSilence(t *testing.T) {
	inNewFolder(t, `mkdir -p node_modules src/node_modules lib/node_modules client/node_modules loose/node_modules
		for dir in . lib client; do echo {} >$dir/package.json; done; for dir in . src lib client loose; do echo a >$dir/node_modules/a.js; done
		touch server.js; git init -q; git add node_modules src lib`)
	found, err := detect.Folder(".", detect.Given{})
	require.NoError(t, err)
	assert.Contains(t, keepOwnFiles(t.Context(), ".", &found, alwaysExcluded), `["node_modules/a.js"]`)
	uploaded, err := bundle.Without(bundle.DirFS("."), slices.Concat(found.Exclude, alwaysExcluded))
	require.NoError(t, err)
	for dir, isKept := range map[string]bool{"": false, "client/": false, "src/": true, "lib/": true, "loose/": true} {
		_, err := fs.Stat(uploaded, dir+"node_modules/a.js")
		assert.Equal(t, isKept, err == nil, dir)
	}
}

package bundle_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/stack/bundle"
)

// Each case has the files that git leaves out.
func TestPatternsLeaveOutWhatGitDoes(t *testing.T) {
	src, files := t.TempDir(), strings.Fields("a/x/a/b log1 logx p/.git/config p/site.js p/tls.key x/f x/y/g")
	for _, name := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(src, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(src, name), nil, 0o644))
	}
	for patterns, want := range map[string]string{
		".git,*.key,!/p":   "p/.git/config p/tls.key",
		"x/**,!x/f":        "x/y/g",
		"/x,!x/f":          "x/f x/y/g",
		"x/**/":            "x/y/g",
		"**/a/b":           "a/x/a/b",
		"a/**/b,log1/":     "a/x/a/b",
		"log[!0-9]":        "logx",
		"log[[:digit:]]  ": "log1",
		`log\x,log[a-]`:    "logx",
		"x[!a]f,x?f,x*f":   "",
		"*,!*/,!*.js":      "a/x/a/b log1 logx p/.git/config p/tls.key x/f x/y/g",
	} {
		var archive bytes.Buffer
		dir := t.TempDir()
		require.NoError(t, bundle.Pack(&archive, src, strings.Split(patterns, ",")))
		require.NoError(t, bundle.Unpack(&archive, dir))
		kept := listing(t, dir)
		missing := slices.DeleteFunc(slices.Clone(files), func(name string) bool { return kept[name] != "" })
		require.Equal(t, want, strings.Join(missing, " "), patterns)
	}
}

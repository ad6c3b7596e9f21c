package detect

import (
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func FuzzCode(f *testing.F) {
	f.Add("a = '#' # b\n/* c */ `d` \"\"\"e\"\"\"")
	f.Fuzz(func(t *testing.T, text string) {
		for _, name := range []string{"a.py", "a.js", "Gemfile"} {
			project := &folder{FS: fstest.MapFS{name: {Data: []byte(text)}}}
			whole, code := project.scan(name), project.code(name)
			require.LessOrEqual(t, len(code), len(whole))
			if !strings.ContainsAny(whole, `#/="'`) {
				require.Equal(t, whole, code)
			}
		}
	})
}

func FuzzVersions(f *testing.F) {
	f.Add(">=3.11.0rc1, !=3.12.*, ~=3.1, <=4")
	f.Add("lts/-9")
	f.Fuzz(func(t *testing.T, text string) {
		require.Equal(t, nodeRange(text), nodeRange(nodeRange(text)))
		require.Equal(t, strings.Count(text, ","), strings.Count(asRange(text), ","))
	})
}

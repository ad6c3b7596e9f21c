package app

import (
	"regexp"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
)

func FuzzARuleMatchesAsItsRegularExpressionDoes(f *testing.F) {
	for _, seed := range [][2]string{{"/wp-*", "/wp-admin/a"}, {"/wp-*", "/a/wp-"}, {"*.php", "/a.php.js"}, {"/a*a", "/a"}, {"*/.git/*", "/x/.git/y"}, {"/a", "/a/"}, {"/a*b*b", "/abb"}} {
		f.Add(seed[0], seed[1])
	}
	f.Fuzz(func(t *testing.T, rule, path string) {
		if CheckRules([]string{rule}) != nil || !utf8.ValidString(path) {
			t.Skip()
		}
		twin := regexp.MustCompile(`(?s)^` + strings.ReplaceAll(regexp.QuoteMeta(rule), `\*`, ".*") + `$`)
		require.Equal(t, twin.MatchString(path), Release{Refuse: []string{rule}}.Refuses(path))
	})
}

func TestRulesThatWouldMisleadAreRefused(t *testing.T) {
	require.NoError(t, CheckRules([]string{"/", "*.php", "/café/*"}))
	for _, rule := range []string{"", "wp-*", "*", "/**", "/a?b=1", "/a%20b", "/a\n", "/\xff", "/" + strings.Repeat("a", 200)} {
		require.Error(t, CheckRules([]string{rule}), "%q", rule)
	}
	require.ErrorContains(t, CheckRules(make([]string, 65)), "the limit is 64")
}

package errand

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// follow returns the requests that an app gets which redirects to each location in turn.
func follow(t *testing.T, locations ...string) (asked []string, answer Answer) {
	answer, err := Follow(func(r *http.Request) (*http.Response, error) {
		if asked = append(asked, r.Header.Get("X-Forwarded-Proto")+":"+r.Host+r.RequestURI); len(asked) > len(locations) {
			return &http.Response{StatusCode: http.StatusOK}, nil
		}
		return &http.Response{StatusCode: http.StatusFound, Header: http.Header{"Location": {locations[len(asked)-1]}}}, nil
	}, Target{Host: "shop", Path: "/a/job?x=1"}, http.Header{})
	require.NoError(t, err)
	return asked, answer
}

func TestRedirectsAreFollowedWithinTheApp(t *testing.T) {
	for want, locations := range map[string][]string{
		":shop/a/job/?x=1":            {"/a/job/?x=1"},
		":shop/a/other?q=a%20b":       {"other?q=a b#top"},
		":shop:8080/b":                {"http://shop:8080/b"},
		"https:shop/en/a/job":         {"https://shop/a/job?x=1", "/en/a/job"},
		"https:www.example.com/moved": {"https://www.example.com/a/job/", "/moved"},
	} {
		asked, answer := follow(t, locations...)
		require.Equal(t, []any{want, http.StatusOK}, []any{asked[len(asked)-1], answer.StatusCode})
	}
	for _, location := range []string{"https://login.example.com/authorize", "/a/job?x=1", "mailto:a@shop", "http://[/"} {
		asked, answer := follow(t, location)
		require.Len(t, asked, 1, location)
		require.True(t, answer.IsRedirect())
	}
	asked, answer := follow(t, "1/", "1/", "1/", "1/", "1/", "1/", "1/", "1/", "1/", "1/", "1/")
	require.Len(t, asked, maxRequests)
	require.True(t, answer.IsRedirect())
}

func FuzzALocationCannotBreakTheRequest(f *testing.F) {
	f.Add("https://shop/a b?c d")
	f.Add("//shop\r\nA: b")
	f.Add("http:opaque")
	f.Fuzz(func(t *testing.T, location string) {
		asked, _ := follow(t, location)
		require.Regexp(t, `^(https)?:[^ \r\n/]*/[^ \r\n]*$`, asked[len(asked)-1])
	})
}

func TestOnlyASlashOrALanguageLeavesATargetTheSame(t *testing.T) {
	for paths, want := range map[[2]string]bool{
		{"/", "/en"}:                              true,
		{"/job?a=1&b=2", "/pt-BR/job/?b=2&a=1"}:   true,
		{"/", "/login"}:                           false,
		{"/cron/daily", "/login/%2Fcron%2Fdaily"}: false,
		{"/job", "/sso/job"}:                      false,
		{"/?action=cron", "/?action=login"}:       false,
		{"/job", "/job?login"}:                    false,
	} {
		require.Equal(t, want, Target{Path: paths[1]}.IsFormOf(Target{Path: paths[0]}), paths)
	}
}

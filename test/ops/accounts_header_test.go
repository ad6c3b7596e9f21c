package ops

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/front/api"
	"tidewell/internal/front/client"
	"tidewell/internal/front/token"
	"tidewell/test/harness"
)

func TestACallOnBehalfOfAnAccountReachesNothingElse(t *testing.T) {
	t.Parallel()
	c, folder := harness.Start(t, harness.Options{Nodes: 1}), siteFolder(t)
	signUp(c, "acme").Deploy("mine", folder)
	signUp(c, "other").Deploy("theirs", folder)
	c.Deploy("www", folder)
	operator, acme := c.API(c.Live()), c.Status("mine").ID.Account()
	for owner, want := range map[app.AccountID]string{acme: "mine", "": "www"} {
		apps, err := operator.For(owner).Apps(c.Context(), client.AppQuery{})
		require.NoError(t, err)
		require.Len(t, apps, 1)
		require.Equal(t, want, apps[0].Name)
	}
	_, err := operator.For(app.NewAccountID("acme")).Apps(c.Context(), client.AppQuery{Account: "acme"})
	require.ErrorContains(t, err, "no such account")
	_, err = operator.For(acme).Unarchive(c.Context(), "copy", client.Unarchive{ID: c.Status("theirs").ID})
	require.ErrorContains(t, err, "names another account")

	fill := strings.NewReplacer("{account}", "other", "{", "", "}", "")
	for pattern, needs := range api.Routes() {
		if strings.Contains(pattern, "{name}") || pattern == "GET /v1/apps" || needs == token.Upload {
			continue
		}
		method, path, _ := strings.Cut(fill.Replace(pattern), " ")
		request, err := http.NewRequestWithContext(c.Context(), method, "http://"+c.Live().API+path, nil)
		require.NoError(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + c.Token}, client.OwnerHeader: {string(acme)}}
		answer, err := harness.HTTP.Do(request)
		require.NoError(t, err, pattern)
		require.NoError(t, answer.Body.Close())
		assert.Equal(t, http.StatusForbidden, answer.StatusCode, pattern)
	}
}

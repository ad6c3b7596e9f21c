package api

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/token"
)

func TestARouteThatDeclaresNoActionIsRefusedToTheOperatorToo(t *testing.T) {
	a := &API{Options: Options{Token: "secret"}, public: http.NewServeMux(), routes: map[string]token.Action{}}
	served := func(http.ResponseWriter, *http.Request) error { return nil }
	a.Handle("GET /declared", token.Operate, served)
	a.Handle("GET /undeclared", 0, served)
	for path, want := range map[string]int{"/declared": http.StatusOK, "/undeclared": http.StatusForbidden} {
		call, answer := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
		call.Header.Set("Authorization", "Bearer secret")
		a.public.ServeHTTP(answer, call)
		require.Equal(t, want, answer.Code, path)
	}
}

func TestEachRoutesActionFitsItsPath(t *testing.T) {
	for pattern, needs := range Routes() {
		require.True(t, needs.IsKnown(), pattern)
		if needs != token.Operate {
			require.Equal(t, needs.IsAboutApp(), strings.Contains(pattern, "{name}"), pattern)
		}
		if needs == token.View || needs == token.Browse {
			require.True(t, strings.HasPrefix(pattern, "GET "), "%s is open to the role read", pattern)
		}
	}
}

func TestWhatShowsSecretsOrRowsIsClosedToReaders(t *testing.T) {
	routes, reader := Routes(), token.Grant{Account: "acme-abcdefgh", Role: token.Reader}
	for _, pattern := range []string{"GET /v1/apps/{name}/releases", "GET /v1/apps/{name}/logs", "GET /v1/apps/{name}/rewind", dumpPattern, dataPattern, tunnelPattern} {
		require.Contains(t, routes, pattern)
		require.False(t, reader.Allows(routes[pattern], "shop"), pattern)
	}
}

func TestEachChangeReadOfSecretsAndConsoleIsAuditedUnderItsOwnName(t *testing.T) {
	var unaudited []string
	names := map[string]bool{}
	for pattern, needs := range Routes() {
		name := CallName(pattern)
		require.Regexp(t, `^[a-z-]+$`, name, "add it to callNames")
		require.False(t, names[name], name)
		if names[name] = true; !isAudited(pattern, needs) && (needs.IsAboutApp() && needs != token.View || !strings.HasPrefix(pattern, "GET ")) {
			unaudited = append(unaudited, name)
		}
	}
	require.ElementsMatch(t, []string{"upload", "check-up", "list-archive"}, unaudited)
}

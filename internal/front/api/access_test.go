package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"tidewell/internal/front/token"
)

func TestARouteThatDeclaresNoActionIsRefusedToTheOperatorToo(t *testing.T) {
	a := &API{Options: Options{Token: "secret"}, public: http.NewServeMux()}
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

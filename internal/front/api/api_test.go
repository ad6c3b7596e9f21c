package api

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnUncleanPathIsRefusedAndNotRedirected(t *testing.T) {
	mux := http.NewServeMux()
	mux.HandleFunc("/", func(http.ResponseWriter, *http.Request) {})
	for path, want := range map[string]int{
		"/": http.StatusOK, "/v1/apps/shop/domains/a.example": http.StatusOK,
		"/v1/apps/shop/domains/..": http.StatusBadRequest, "/v1/nodes/./drain": http.StatusBadRequest, "/v1/nodes//drain": http.StatusBadRequest,
	} {
		answer := httptest.NewRecorder()
		refusingUncleanPaths(mux).ServeHTTP(answer, httptest.NewRequest(http.MethodDelete, path, nil))
		require.Equal(t, want, answer.Code, path)
	}
}

package api

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"tidewell/internal/front/client"
	"tidewell/internal/host/applog"
)

func TestALogWhoseReadFailsHalfwayDoesNotLookWhole(t *testing.T) {
	logs := applog.NewStore(t.TempDir())
	log := logs.Open("shop.1")
	defer log.Close()
	log.Printf("first")
	reading, fail := context.WithCancel(t.Context())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		new(API).answering(func(w http.ResponseWriter, r *http.Request) error {
			return sendLog(r.Context(), w, logs, "shop.1", applog.Query{Follow: true})
		}).ServeHTTP(w, r.WithContext(reading))
	}))
	defer server.Close()
	defer fail()

	response, err := http.Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()
	var texts []string
	assert.Error(t, client.ReadLogLines(response.Body, func(line applog.Line) {
		texts = append(texts, line.Text)
		fail()
	}))
	assert.Equal(t, []string{"first"}, texts)
}

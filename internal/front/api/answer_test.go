package api

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/peer"
)

func TestOnlyTheOperatorLearnsANodesAddressFromAnOutage(t *testing.T) {
	a := &API{Options: Options{Token: "own", Logger: slog.New(slog.DiscardHandler)}}
	handler := a.answering(func(http.ResponseWriter, *http.Request) error {
		return fmt.Errorf("%w: dial tcp 10.0.0.7:7071: connection refused", peer.ErrUnreachable)
	})
	const client, node = "192.0.2.1:1234", "00000000000000a1"
	for name, call := range map[string]struct {
		from, token, limited string
		sees                 bool
	}{
		"the operator":              {client, "own", "", true},
		"a customer":                {client, "acme/bob.secret", "", false},
		"one who claims otherwise":  {client, "acme/bob.secret", "false", false},
		"the operator, by an entry": {node, "", "false", true},
		"a customer, by an entry":   {node, "", "true", false},
	} {
		r, w := httptest.NewRequest(http.MethodGet, "/v1/apps", nil), httptest.NewRecorder()
		r.RemoteAddr, r.Header = call.from, http.Header{"Authorization": {"Bearer " + call.token}, limitedHeader: {call.limited}}
		handler.ServeHTTP(w, r)
		assert.Equal(t, http.StatusServiceUnavailable, w.Code, name)
		assert.Equal(t, call.sees, strings.Contains(w.Body.String(), "10.0.0.7"), name)
	}
}

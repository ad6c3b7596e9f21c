package api

import (
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"tidewell/internal/cluster/member"
	"tidewell/internal/front/client"
	"tidewell/internal/peer"
)

func TestOnlyTheOperatorLearnsANodesAddressFromAnOutage(t *testing.T) {
	a := &API{Options: Options{Token: "own", Logger: slog.New(slog.DiscardHandler)}}
	handler := a.answering(func(http.ResponseWriter, *http.Request) error {
		return fmt.Errorf("%w: dial tcp 10.0.0.7:7071: connection refused", peer.ErrUnreachable)
	})
	const outside, node = "192.0.2.1:1234", "00000000000000a1"
	for name, call := range map[string]struct {
		from, token, limited string
		sees                 bool
	}{
		"the operator":              {outside, "own", "", true},
		"a customer":                {outside, "acme/bob.secret", "", false},
		"one who claims otherwise":  {outside, "acme/bob.secret", "false", false},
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

func TestAnErrorThatEndsAStreamNamesNoAddress(t *testing.T) {
	a, w := &API{Options: Options{Token: "own", Logger: slog.New(slog.DiscardHandler)}}, httptest.NewRecorder()
	a.answering(func(w http.ResponseWriter, _ *http.Request) error {
		return streamed(w, func(events *client.EventWriter) (client.End, error) {
			return client.End{}, errors.Join(events.Ping(), fmt.Errorf("%w: dial tcp 10.0.0.7:7071", peer.ErrUnreachable))
		})
	}).ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v1/apps/shop/releases", nil))
	assert.Contains(t, w.Body.String(), peer.ErrUnreachable.Error())
	assert.NotContains(t, w.Body.String(), "10.0.0.7")
}

func TestACustomerReadsTheAppsPathsAndAddressesButNoNodes(t *testing.T) {
	nodes := []member.Node{{PeerAddr: "10.0.0.7:7071", APIAddr: "127.0.0.1:7070"}, {PeerAddr: "[fd00::8]:7071"}, {PeerAddr: "node3.lan:7071"}}
	const apps = `connect 127.0.0.1:5432, 10.0.0.70:80; open /app/srv/node/x and /srv/nodes/y at index.js:12`
	for text, want := range map[string]string{
		apps: apps,
		"write /sys/fs/cgroup/memory/tidewell-7-1/2/memory.max: busy; read /sys/fs/cgroup/memory.max": "write (a node's file): busy; read /sys/fs/cgroup/memory.max",
		"read tcp 10.0.0.7:40112->[fd00::8]:7071: reset":                                              "read tcp (a node)->(a node): reset",
		"dial node3.lan:7071 and 127.0.0.1:7070":                                                      "dial (a node) and (a node)",
		`rename /srv/node/a "/srv/node/b/c": I/O error`:                                               `rename (a node's file) "(a node's file)": I/O error`,
	} {
		assert.Equal(t, want, withoutNodes(text, "/srv/node", nodes))
	}
	remote := fmt.Errorf("copy /data/a: %w", &peer.RemoteError{Message: "open /mnt/other/volumes/1: I/O error"})
	assert.Equal(t, "copy /data/a: open (a node's file): I/O error", new(API).explainToCustomer(remote).Message)
}

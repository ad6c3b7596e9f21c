package api

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/cluster/directory"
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

func TestSilenceIsNoLoss(t *testing.T) {
	operator, customer := caller{}, caller{limited: true}
	require.True(t, mayReturn(true, false, operator), "a node that only stalls")
	require.True(t, mayReturn(false, false, customer), "a node that is down")
	require.False(t, mayReturn(false, false, operator))
	require.False(t, mayReturn(false, true, customer))
}

func TestEachTokenHasItsOwnTurns(t *testing.T) {
	var kind turns
	greedy, other := caller{token: "greedy"}, caller{token: "other"}
	done, ok := kind.try(greedy, 1)
	require.True(t, ok)
	_, ok = kind.try(greedy, 1)
	require.False(t, ok)
	gone, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, err := kind.await(gone, greedy, 1)
	require.Error(t, err)
	otherDone, err := kind.await(t.Context(), other, 1)
	require.NoError(t, err)
	done()
	otherDone()
	require.Empty(t, kind.byToken)
}

func TestACallThatItsNodeCutShortSaysWhatToDo(t *testing.T) {
	explained := explain(fmt.Errorf("receive release: %w", context.Canceled))
	require.Equal(t, http.StatusBadGateway, explained.Status)
	require.Contains(t, explained.Message, "call another node")
}

func TestANodeThatIsStoppingDoesNotBlameTheDirectory(t *testing.T) {
	a := &API{Options: Options{Logger: slog.New(slog.DiscardHandler)}}
	node, stop := context.WithCancel(t.Context())
	said := func() string {
		answer := httptest.NewRecorder()
		a.answering(func(http.ResponseWriter, *http.Request) error { return directory.ErrUnavailable }).
			ServeHTTP(answer, httptest.NewRequestWithContext(node, http.MethodGet, "/", nil))
		return answer.Body.String()
	}
	require.Contains(t, said(), "no quorum")
	stop()
	require.NotContains(t, said(), "no quorum")
	require.Contains(t, said(), "call another node")
}

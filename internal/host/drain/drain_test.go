package drain

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type receiver struct {
	mu  sync.Mutex
	got []Entry
}

func (r *receiver) take(req *http.Request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for lines := json.NewDecoder(req.Body); lines.More(); {
		var e Entry
		if lines.Decode(&e) != nil {
			return
		}
		r.got = append(r.got, e)
	}
}

func (r *receiver) await(t *testing.T, count int) []Entry {
	require.Eventually(t, func() bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.got) >= count
	}, time.Minute, 10*time.Millisecond)
	return r.got
}

func open(t *testing.T, handler http.HandlerFunc, trouble func(error)) *Drain {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	d, err := Open(strings.Replace(server.URL, "//", "//user:secret@", 1)+"/?key=secret", "n1", trouble)
	require.NoError(t, err)
	t.Cleanup(func() { d.Close(t.Context()) })
	return d
}

func TestLinesOutlastAFailure(t *testing.T) {
	var r receiver
	var posts atomic.Int64
	troubles := make(chan error, 10)
	d := open(t, func(w http.ResponseWriter, req *http.Request) {
		if _, password, _ := req.BasicAuth(); password != "secret" || posts.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
		r.take(req)
	}, func(err error) { troubles <- err })
	for i := range 100 {
		d.Add(Entry{App: "shop", Text: strconv.Itoa(i)})
	}
	for i, e := range r.await(t, 100) {
		assert.Equal(t, Entry{Node: "n1", App: "shop", Text: strconv.Itoa(i)}, e)
	}
	assert.NotContains(t, (<-troubles).Error(), "secret")
	assert.Zero(t, d.Dropped())
}

func TestAHungReceiverHoldsNothingUpAndOneAppCrowdsNoOtherOut(t *testing.T) {
	var r receiver
	hung := make(chan struct{})
	d := open(t, func(_ http.ResponseWriter, req *http.Request) { <-hung; r.take(req) }, func(error) {})
	const flood = 2 * queueBytes >> 14
	for range flood {
		d.Add(Entry{App: "noisy", Text: strings.Repeat("x", 1<<14)})
	}
	d.Add(Entry{App: "quiet", Text: strings.Repeat("y", 1<<14)})
	assert.Greater(t, int(d.Dropped()), flood/2)
	close(hung)
	got := r.await(t, flood+1-int(d.Dropped()))
	assert.Equal(t, "quiet", got[len(got)-1].App)
}

func TestABatchThatIsRefusedForGoodBlocksNoOther(t *testing.T) {
	d := open(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadRequest) }, func(error) {})
	d.Add(Entry{Text: "a"})
	require.Eventually(t, func() bool { return d.Dropped() == 1 }, time.Minute, 10*time.Millisecond)
}

func TestABadURLIsRefusedAndNotShown(t *testing.T) {
	for _, address := range []string{"secret", "syslog://secret@localhost", "http://", "http://user:secret@local host"} {
		_, err := Open(address, "n1", nil)
		require.ErrorContains(t, err, "--log-drain")
		assert.NotContains(t, err.Error(), "secret")
	}
}

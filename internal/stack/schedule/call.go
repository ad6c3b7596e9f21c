package schedule

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/upstream"
)

// maxOpenCalls bounds the unanswered calls of one path. A call has no time limit, as no request has.
const maxOpenCalls = 16

var errOvertaken = fmt.Errorf("it was cut, since %d later calls are unanswered too", maxOpenCalls)

type target struct {
	id   app.ID
	path string
}

type openCall struct{ cut context.CancelCauseFunc }

// openCalls has each target's calls, oldest first.
type openCalls struct {
	mu       sync.Mutex
	byTarget map[target][]*openCall
}

func (o *openCalls) begin(ctx context.Context, to target) (_ context.Context, end func()) {
	ctx, cut := context.WithCancelCause(ctx)
	own := &openCall{cut}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byTarget == nil {
		o.byTarget = map[target][]*openCall{}
	}
	calls := append(o.byTarget[to], own)
	if len(calls) > maxOpenCalls {
		calls[0].cut(errOvertaken)
		calls = calls[1:]
	}
	o.byTarget[to] = calls
	return ctx, func() {
		cut(nil)
		o.mu.Lock()
		defer o.mu.Unlock()
		if o.byTarget[to] = slices.DeleteFunc(o.byTarget[to], func(c *openCall) bool { return c == own }); len(o.byTarget[to]) == 0 {
			delete(o.byTarget, to)
		}
	}
}

func (s *Scheduler) call(ctx context.Context, via *upstream.Pool, id app.ID, path string, due time.Time) (status string, _ error) {
	ctx, end := s.calls.begin(ctx, target{id, path})
	defer end()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+id.Name()+"."+s.domain+path, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Tidewell-Schedule", due.UTC().Format(time.RFC3339))
	response, err := via.Do(ctx, request, nil)
	if err == nil && insistsOnHTTPS(request, response.StatusCode, response.Header) {
		response.Close()
		request = request.Clone(ctx)
		request.Header.Set("X-Forwarded-Proto", "https") // the call crosses no network
		response, err = via.Do(ctx, request, nil)
	}
	if err != nil {
		return "", cmp.Or(context.Cause(ctx), err)
	}
	defer response.Close()
	if _, err := io.Copy(io.Discard, response); err != nil {
		return "", cmp.Or(context.Cause(ctx), err)
	}
	if response.StatusCode >= http.StatusBadRequest {
		return "", fmt.Errorf("the app answered %s", response.Status)
	}
	return response.Status, nil
}

// insistsOnHTTPS reports whether an app has sent a call back, to come again over HTTPS.
func insistsOnHTTPS(request *http.Request, status int, header http.Header) bool {
	to, err := url.Parse(header.Get("Location"))
	return status/100 == 3 && err == nil && to.Scheme == "https" && to.RequestURI() == request.URL.RequestURI()
}

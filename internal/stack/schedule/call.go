package schedule

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/front/upstream"
	"tidewell/internal/host/errand"
)

// maxOpenCalls bounds the unanswered calls of one path. A call has no time limit, as no request has.
const maxOpenCalls = 16

var errOvertaken = fmt.Errorf("it was cut, since %d later calls are unanswered too", maxOpenCalls)

type target struct {
	id   app.ID
	path string // or command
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
	path, _, _ = strings.Cut(path, "#") // which only an earlier release has accepted
	job := errand.Target{Host: id.Name() + "." + s.domain, Path: path}
	answer, err := errand.Follow(func(request *http.Request) (*http.Response, error) {
		response, err := via.Do(ctx, request, nil)
		if err != nil {
			return nil, err
		}
		defer response.Close()
		_, err = io.Copy(io.Discard, response)
		return response.Response, err
	}, job, http.Header{"Tidewell-Schedule": {due.UTC().Format(time.RFC3339)}})
	if err != nil {
		return "", cmp.Or(context.Cause(ctx), err)
	}
	if status = answer.Status; answer.From.Path != path {
		status += fmt.Sprintf(" at %.200q", answer.From.Path)
	}
	switch {
	case answer.IsRedirect():
		return "", fmt.Errorf("the app answered %s, and its redirect to %.200q leads out of it or in circles", status, answer.Header.Get("Location"))
	case answer.StatusCode >= http.StatusBadRequest:
		return "", fmt.Errorf("the app answered %s", status)
	case !answer.From.IsFormOf(job): // a refusal and a finished job can redirect alike
		return "", fmt.Errorf("the app answered %s, after a redirect that does not show whether the job ran", status)
	}
	return status, nil
}

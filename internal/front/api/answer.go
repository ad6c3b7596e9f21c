package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/placement"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/format"
	"tidewell/internal/front/account"
	"tidewell/internal/front/audit"
	"tidewell/internal/front/client"
	"tidewell/internal/front/route"
	"tidewell/internal/host/service"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/stack/epoch"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/stack/life"
	"tidewell/internal/stack/standby"
	"tidewell/internal/stack/verb"
	"tidewell/internal/store/room"
)

func failure(status int, format string, args ...any) *client.Error {
	return &client.Error{Status: status, Message: strings.ToValidUTF8(fmt.Sprintf(format, args...), "?")} // an Event's text must be UTF-8
}

func badRequest(err error) error { return failure(http.StatusBadRequest, "%v", err) }

// outages are the cluster's own troubles.
var outages = []error{placement.ErrNoRoom, audit.ErrUnrecorded, directory.ErrUnavailable, stack.ErrUnavailable, stack.ErrUnknown, peer.ErrUnreachable, context.DeadlineExceeded}

// isOperators reports whether a call has the cluster's own token, here or on the node that has forwarded it.
func (a *API) isOperators(r *http.Request) bool {
	if entryOf(r) != 0 {
		return r.Header.Get(limitedHeader) != "true"
	}
	return a.hasOwnToken(r)
}

// explain gives an error its status, and the user a next step.
func explain(err error) *client.Error {
	if explained, ok := errors.AsType[*client.Error](err); ok {
		return explained
	}
	is := func(kinds ...error) bool {
		return slices.ContainsFunc(kinds, func(kind error) bool { return errors.Is(err, kind) })
	}
	switch {
	case is(route.ErrNoApp):
		return failure(http.StatusNotFound, "%v; `tidewell ls` lists the apps, and `tidewell deploy` makes one", err)
	case is(account.ErrUnknown):
		return failure(http.StatusNotFound, "%v; `tidewell accounts list` shows them", err)
	case is(account.ErrCeiling, account.ErrSuspended, account.ErrUnproven):
		return failure(http.StatusForbidden, "%v", err)
	case is(audit.ErrSpent):
		return failure(http.StatusForbidden, "%v", err)
	case is(account.ErrExists, stack.ErrSuspended):
		return failure(http.StatusConflict, "%v", err)
	case is(ledger.ErrNoPoint):
		return failure(http.StatusNotFound, "%v; `tidewell history` lists them", err)
	case is(verb.ErrNameTaken, verb.ErrDeployed, verb.ErrHalfFilled, epoch.ErrNoHistory, epoch.ErrChangedMeanwhile, life.ErrGuests, format.ErrTooLow):
		return failure(http.StatusConflict, "%v", err)
	case is(room.ErrShort, epoch.ErrNoWayBack):
		return failure(http.StatusInsufficientStorage, "%v", err)
	case is(bundle.ErrInvalid, service.ErrPortTaken, placement.ErrNoSuchNode):
		return failure(http.StatusBadRequest, "%v", err)
	case is(bundle.ErrNoRoom):
		return failure(http.StatusInsufficientStorage, "%v; deploy fewer files, or ask the operator for room", err)
	case is(stack.ErrDeploying, stack.ErrNoRelease, stack.ErrSleepCancelled, standby.ErrImagesStay, standby.ErrEarlierRedis, stack.ErrKeysLost, directory.ErrConflict, stack.ErrLacksPostgres, repair.ErrNoPlace, repair.ErrTooFewNodes, repair.ErrUndone):
		return failure(http.StatusConflict, "%v", err)
	case is(repair.ErrUnaccounted):
		return failure(http.StatusConflict, "%v; start them, or give them up with `tidewell remove`", err)
	case is(outages...):
		return failure(http.StatusServiceUnavailable, "%v; see `tidewell nodes`, and try again", err)
	case is(context.Canceled): // a client that has gone itself reads no answer
		return failure(http.StatusBadGateway, "the call was cut short, as when a node stops: check its effect with `tidewell status`, and try again or call another node: %v", err)
	}
	return failure(http.StatusInternalServerError, "%v", err)
}

func (a *API) answering(handler Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		tell := func(err error) *client.Error {
			explained := explain(err)
			if explained.Status >= 500 && r.Context().Err() == nil {
				a.Logger.Warn("API call failed", "method", r.Method, "path", r.URL.Path, "error", err)
			}
			if !a.isOperators(r) {
				return a.explainToCustomer(err)
			}
			return explained
		}
		if err := handler(explainingWriter{w, tell}, r); err != nil {
			if errors.Is(err, directory.ErrUnavailable) { // as it is to a node that has left the cluster in order to stop
				err = cmp.Or(r.Context().Err(), err)
			}
			explained := tell(err)
			writeJSON(w, explained.Status, explained)
		}
	})
}

// Answer writes value as a call's JSON answer, unless err is set.
func Answer(w http.ResponseWriter, value any, err error) error {
	if err == nil {
		writeJSON(w, http.StatusOK, value)
	}
	return err
}

func writeJSON(w http.ResponseWriter, status int, value any) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(outputPatience))
	defer func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) }()
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(value) // fails only if the client has gone
}

// streamed answers with the Events of work. An error before any output is returned
// instead, so that the call can still be taken to another node.
func streamed(w http.ResponseWriter, work func(*client.EventWriter) (client.End, error)) error {
	w.Header().Set("Content-Type", eventsType)
	control := http.NewResponseController(w)
	events := client.NewEventWriter(impatientWriter{w, outputPatience, control.SetWriteDeadline, control.Flush})
	end, err := work(events)
	if err != nil && events.Withdraw() {
		return err
	}
	finish(events, end, explainFor(w, err))
	return nil
}

// outputPatience is how long a client may leave output unread, while its command waits.
const outputPatience = 30 * time.Second

type impatientWriter struct {
	w           io.Writer
	patience    time.Duration
	setDeadline func(time.Time) error
	flush       func() error // may be nil
}

func (i impatientWriter) Write(p []byte) (int, error) {
	_ = i.setDeadline(time.Now().Add(i.patience))
	// HTTP/2 resets a stream at its deadline even if nothing is being written.
	defer func() { _ = i.setDeadline(time.Time{}) }()
	n, err := i.w.Write(p)
	if err == nil && i.flush != nil {
		err = i.flush()
	}
	return n, err
}

func finish(events *client.EventWriter, end client.End, err error) {
	if err != nil {
		end = client.End{Error: explain(err)}
	}
	_ = events.End(end) // a client that has gone learns nothing, and knows it
}

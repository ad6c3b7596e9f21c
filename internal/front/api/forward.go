package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strconv"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/failpoint"
	"tidewell/internal/format"
	"tidewell/internal/front/route"
	"tidewell/internal/front/token"
	"tidewell/internal/front/upstream"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
)

const (
	forwardService = "api"
	stackHeader    = "Tidewell-Stack"
	// These carry the fields of a stackCall that they are named after.
	limitedHeader, unprovenHeader, readerHeader = "Tidewell-Limited", "Tidewell-Unproven", "Tidewell-Reader"
	// movedHeader comes with status 421, from a node that has done nothing because
	// the node that it names is the home. Zero names none, so the search starts again.
	movedHeader = "Tidewell-Home"

	findTimeout = 10 * time.Second
	wakeTimeout = time.Minute
	maxHops     = 5
)

// outlastingClient is the context for steps that a client's leaving must not cut in two.
func outlastingClient(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.WithoutCancel(ctx), wakeTimeout)
}

// stackCall is a request about one stack, on its home.
type stackCall struct {
	*http.Request
	id   app.ID
	body []byte
	// entry is the node that the client called, which has what it uploaded.
	entry peer.ID
	// limited says that the token is, and unproven that it has not uploaded the bundle that it deploys.
	limited, unproven bool
	// reader says that the answer must show no secret.
	reader bool
	// creates says that the call makes the app if there is none, and created that it has. Either way it must be account's.
	creates, created bool
	account          app.AccountID
	// restores says that the app comes from the archive, and so no ceiling keeps it out.
	restores bool
	// deleted says that an earlier destroy has left only the name.
	deleted bool
	// named is the name's entry, on the node that was called. Home, if set along with it, is where to take the call first.
	named *route.Home
	home  peer.ID
	// homeLevel is the least that the home must have.
	homeLevel format.Level
}

// homeHandler serves a call on a stack's home. It may return *stack.Elsewhere or
// stack.ErrUnknown only if it has answered nothing, and can be repeated.
type homeHandler func(http.ResponseWriter, stackCall) error

// handleAtHome adds a call that runs on the app's home. Prepare, if set, runs first on
// the node that was called.
func (a *API) handleAtHome(pattern string, needs token.Action, prepare func(*stackCall) error, serve homeHandler) {
	handler := func(w http.ResponseWriter, call stackCall) error {
		failpoint.Hit("api.at-home")
		if err := a.heedSuspension(&call, needs); err != nil {
			return err
		}
		err := serve(w, call)
		if errors.Is(err, stack.ErrUnknown) {
			return &stack.Elsewhere{} // the replica has left since it was found
		}
		return err
	}
	a.Handle(pattern, needs, func(w http.ResponseWriter, r *http.Request) error {
		call, err := readCall(w, r, a.peers.Self())
		call.limited, call.reader = callerOf(r).limited, callerOf(r).isReader()
		if err == nil && prepare != nil {
			err = prepare(&call)
		}
		if err == nil && call.named == nil {
			call.named, err = a.namedApp(r)
		}
		if err == nil && call.creates {
			err = checkOwner(call.named.ID, call.account)
		}
		if err == nil {
			if call.id = call.named.ID; call.id.Account() != "" && (call.limited || call.creates) { // an earlier release knows no role and no ceiling
				call.homeLevel = max(call.homeLevel, format.Seven)
			}
			err = a.takeHome(w, call, handler)
		}
		if err != nil && call.created && r.Context().Err() != nil {
			go a.undoCreateAtHome(call)
		}
		if call.creates {
			return explainRemoval(err)
		} else if r.Method != http.MethodDelete && errors.Is(err, stack.ErrUnknown) {
			return a.explainUnknown(r, err)
		}
		return err
	})
	a.handleForwarded(pattern, func(w http.ResponseWriter, r *http.Request) error {
		call, err := readCall(w, r, entryOf(r))
		if err != nil {
			return err
		}
		call.id = app.ID(r.Header.Get(stackHeader))
		call.limited, call.unproven = r.Header.Get(limitedHeader) == "true", r.Header.Get(unprovenHeader) == "true"
		call.reader = r.Header.Get(readerHeader) == "true"
		err = handler(w, call)
		if moved, ok := errors.AsType[*stack.Elsewhere](err); ok {
			w.Header().Set(movedHeader, moved.Node.String())
			return failure(http.StatusMisdirectedRequest, "%v", err)
		}
		return err
	})
}

// handleForwarded adds a call from other nodes. It ends when its node falls silent, which
// the stream would not show: the client has been told of a failure by then, or soon will be.
func (a *API) handleForwarded(pattern string, handler Handler) {
	a.forwarded.Handle(pattern, a.answering(func(w http.ResponseWriter, r *http.Request) error {
		ctx, stop := a.peers.WhileAnswering(r.Context(), entryOf(r))
		defer stop()
		return handler(w, r.WithContext(ctx))
	}))
}

func entryOf(forwarded *http.Request) peer.ID {
	entry, _ := peer.ParseID(forwarded.RemoteAddr) // a stream's address is a node's ID
	return entry
}

func readCall(w http.ResponseWriter, r *http.Request, entry peer.ID) (stackCall, error) {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	if err != nil {
		return stackCall{}, failure(http.StatusRequestEntityTooLarge, "read the request, of at most %d bytes: %v", maxBodyBytes, err)
	}
	return stackCall{Request: r, body: body, entry: entry}, nil
}

func (a *API) takeHome(w http.ResponseWriter, call stackCall, handler homeHandler) (err error) {
	if call.home != 0 {
		err = &stack.Elsewhere{Node: call.home}
	}
	var node, silent peer.ID
	for range maxHops {
		if moved, ok := errors.AsType[*stack.Elsewhere](err); ok && moved.Node != 0 {
			node = moved.Node
		} else if node, err = a.findHome(&call); err != nil {
			return err
		}
		if node == a.peers.Self() {
			err = handler(w, call)
		} else if a.Cluster.Members.LevelOf(node) < call.homeLevel {
			return failure(http.StatusConflict, "the app's home, %s, runs an earlier release: upgrade it first, or `tidewell move` the app to an upgraded node", a.Cluster.Members.Name(node))
		} else {
			err = a.forward(w, call, node)
		}
		if errors.Is(err, upstream.ErrNotSent) {
			silent = node
		} else if _, moved := errors.AsType[*stack.Elsewhere](err); !moved {
			return err
		}
	}
	if silent != 0 {
		return fmt.Errorf("%w: its home, %s, does not answer; a request to the app starts it elsewhere", stack.ErrUnavailable, a.Cluster.Members.Name(silent))
	}
	return fmt.Errorf("%w: its home keeps moving: %w", stack.ErrUnavailable, err)
}

// findHome wakes the part that a tunnel's path names, because that picks the best home for it.
func (a *API) findHome(call *stackCall) (peer.ID, error) {
	ask, patience := stack.Ask{}, findTimeout
	if part := app.Part(call.PathValue("part")); part == app.DB || part == app.Cache {
		ask, patience = stack.Ask{Wake: part, Cause: causeTunnel}, wakeTimeout
	}
	ctx, cancel := context.WithTimeout(call.Context(), patience)
	defer cancel()
	home, _, err := a.Router.Locate(ctx, call.named, ask)
	if err != nil {
		return 0, err
	}
	if home.ID != call.id {
		return 0, fmt.Errorf("%w: %s was destroyed meanwhile", route.ErrNoApp, call.id.Name())
	}
	call.named = home
	return home.Node, nil
}

// callPeer sends a request to another node's API. The exchange ends if that node does.
func (a *API) callPeer(ctx context.Context, node peer.ID, req *http.Request, read func(context.Context, *upstream.Response) error) error {
	remote, stop := a.homes.Watch(node)
	defer stop()
	ctx, release := upstream.WhileAlive(ctx, remote.Alive)
	defer release()
	resp, err := remote.Do(ctx, req, nil)
	if errors.Is(err, upstream.ErrNotSent) {
		return err
	}
	if err != nil {
		return failure(http.StatusBadGateway, "lost node %s before it answered, so the call may or may not take effect; check with `tidewell status`: %v", a.Cluster.Members.Name(node), err)
	}
	defer resp.Close()
	return read(ctx, resp)
}

func (a *API) forward(w http.ResponseWriter, call stackCall, node peer.ID) error {
	req := &http.Request{
		Method: call.Method, URL: call.URL, Host: forwardService,
		Header: http.Header{
			stackHeader: {string(call.id)}, limitedHeader: {strconv.FormatBool(call.limited)}, unprovenHeader: {strconv.FormatBool(call.unproven)},
			readerHeader: {strconv.FormatBool(call.reader)},
		},
		Body: upstream.HeldBody{Reader: bytes.NewReader(call.body)}, ContentLength: int64(len(call.body)),
	}
	return a.callPeer(call.Context(), node, req, func(ctx context.Context, resp *upstream.Response) error {
		if resp.StatusCode == http.StatusMisdirectedRequest {
			home, _ := peer.ParseID(resp.Header.Get(movedHeader))
			return &stack.Elsewhere{Node: home}
		}
		maps.Copy(w.Header(), resp.Header)
		if resp.StatusCode == http.StatusSwitchingProtocols {
			caller, err := upstream.Switch(w)
			if err == nil {
				upstream.SpliceSession(ctx, caller, resp.Upgraded())
			}
			return err
		}
		w.WriteHeader(resp.StatusCode)
		control := http.NewResponseController(w)
		// The client notices an answer that is cut short: JSON and Events both mark their end.
		_ = resp.CopyTo(impatientWriter{w, outputPatience, control.SetWriteDeadline, control.Flush}, func() {})
		return nil
	})
}

package api

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/route"
	"tidewell/internal/front/token"
	"tidewell/internal/user/client"
	"tidewell/internal/wait"
)

// The calls that are about no one app, and that a limited token may still make.
const (
	uploadPattern = "PUT /v1/bundles/{digest}"
	// MetricsPattern is where the node's metrics belong.
	MetricsPattern = "GET /metrics"
)

// recheckGap is how often the token of an open call is looked up again.
const recheckGap = time.Second

var errBadToken = failure(http.StatusUnauthorized, "the token is missing, wrong or revoked: check TIDEWELL_TOKEN")

// caller is who makes a call. Only the cluster's own token is not limited.
type caller struct {
	limited bool
	token   string
	grant   token.Grant
}

type callerKey struct{}

func callerOf(r *http.Request) caller { return r.Context().Value(callerKey{}).(caller) }

// authorized lets a call through if its token allows it, and ends it when the token no longer does.
func (a *API) authorized(handler Handler) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		c, err := a.authorize(r)
		if errors.Is(err, errBadToken) {
			w.Header().Set("WWW-Authenticate", "Bearer")
		}
		if err != nil {
			return err
		}
		ctx, end := context.WithCancelCause(context.WithValue(r.Context(), callerKey{}, c))
		defer end(nil)
		if c.limited {
			go func() {
				for wait.For(ctx, recheckGap) {
					if _, err := a.grantOf(ctx, c.token); err != nil {
						end(explain(err))
					}
				}
			}()
		}
		return whyEnded(ctx, handler(w, r.WithContext(ctx)))
	}
}

// whyEnded replaces the error of a call that was ended for its token's sake.
func whyEnded(ctx context.Context, err error) error {
	if cause, ok := errors.AsType[*client.Error](context.Cause(ctx)); ok && err != nil {
		return cause
	}
	return err
}

func (a *API) authorize(r *http.Request) (caller, error) {
	given, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	got, want := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(a.Token)) // equal lengths hide the token's
	if subtle.ConstantTimeCompare(got[:], want[:]) == 1 {
		return caller{}, nil
	}
	switch grant, err := a.grantOf(r.Context(), given); {
	case err != nil:
		return caller{}, err
	case slices.Contains(grant.Apps, r.PathValue("name")), r.Pattern == uploadPattern && len(grant.Apps) > 0, r.Pattern == MetricsPattern && grant.Metrics:
		return caller{limited: true, token: given, grant: grant}, nil
	default:
		return caller{}, failure(http.StatusForbidden, "the token %s does not allow this; it is limited to the apps %v", grant.Name, grant.Apps)
	}
}

func (a *API) grantOf(ctx context.Context, given string) (token.Grant, error) {
	grant, err := a.tokens().Lookup(ctx, given)
	if errors.Is(err, token.ErrUnknown) {
		return grant, errBadToken
	}
	return grant, err
}

// recheck is for a call whose body may have been held back since it was authorized.
func (a *API) recheck(r *http.Request) (err error) {
	if c := callerOf(r); c.limited && r.ContentLength != 0 {
		_, err = a.grantOf(r.Context(), c.token)
	}
	return err
}

// mayUse refuses a token that was made for another owner of the app's name.
func (c caller) mayUse(entry directory.App) error {
	if name := entry.ID.Name(); c.limited && c.grant.Tenures[name] != entry.Tenure {
		return failure(http.StatusForbidden, "the token %s does not allow this; it was made for another app called %s, so a new token is needed", c.grant.Name, name)
	}
	return nil
}

// namedApp returns the stack that has the call's name, by a quorum of the directory. The call may act on no other.
func (a *API) namedApp(r *http.Request) (*route.Home, error) {
	home, err := a.Router.Refresh(r.Context(), r.PathValue("name"))
	if err != nil {
		return nil, err
	}
	return home, callerOf(r).mayUse(home.App)
}

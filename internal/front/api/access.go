package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/failpoint"
	"tidewell/internal/front/client"
	"tidewell/internal/front/route"
	"tidewell/internal/front/token"
	"tidewell/internal/wait"
)

const (
	uploadPattern = "PUT /v1/bundles/{digest}"
	// MetricsPattern is where the node's metrics belong.
	MetricsPattern = "GET /metrics"
)

const (
	// recheckGap is how often the token of an open call is looked up again.
	recheckGap = time.Second
	// callsPerToken bounds the calls that a limited token has open through one node.
	callsPerToken = 256

	maxBodyBytes = 1 << 20
	// inputPatience is how long a client may take over a body, or pause in an upload.
	inputPatience = 30 * time.Second
)

var errBadToken = failure(http.StatusUnauthorized, "the token is missing, wrong or revoked: check TIDEWELL_TOKEN")

// caller is who makes a call. Only the cluster's own token is not limited.
type caller struct {
	limited bool
	token   string
	grant   token.Grant
	needs   token.Action
	// owner is whose apps the call may act on. Only the cluster's own token may leave that open, with nil.
	owner *app.AccountID
}

// account is where a deploy makes a new app.
func (c caller) account() app.AccountID {
	if c.owner == nil {
		return ""
	}
	return *c.owner
}

func (c caller) isReader() bool { return c.limited && c.grant.Role == token.Reader }

// withTeam stands for all of an account's tokens, which share their turns.
func (c caller) withTeam() caller {
	c.token = cmp.Or(string(c.grant.Account), c.token)
	return c
}

type callerKey struct{}

func callerOf(r *http.Request) caller { return r.Context().Value(callerKey{}).(caller) }

// authorized lets a call through if its token allows it, and ends it when the token no longer does.
func (a *API) authorized(needs token.Action, handler Handler) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		c, err := a.authorize(r, needs)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusUnauthorized {
			w.Header().Set("WWW-Authenticate", "Bearer")
		}
		if err != nil {
			return err
		}
		ctx, end := context.WithCancelCause(context.WithValue(r.Context(), callerKey{}, c))
		defer end(nil)
		if c.limited {
			done, ok := a.calls.try(c, callsPerToken)
			if !ok {
				return failure(http.StatusTooManyRequests, "the token %s has %d calls open on this node, which is the limit", c.grant.Name, callsPerToken)
			}
			defer done()
			go func() {
				for wait.For(ctx, recheckGap) {
					if err := a.recheck(ctx, c); err != nil {
						end(explain(err))
					}
				}
			}()
		}
		if r = r.WithContext(ctx); r.Pattern != uploadPattern && r.ContentLength != 0 {
			if err := a.takeBody(w, r); err != nil {
				return err
			}
		}
		return whyEnded(ctx, handler(w, r))
	}
}

// whyEnded replaces the error of a call that was ended for its token's sake.
func whyEnded(ctx context.Context, err error) error {
	if cause, ok := errors.AsType[*client.Error](context.Cause(ctx)); ok && err != nil {
		return cause
	}
	return err
}

func isToken(given, own string) bool {
	got, want := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(own)) // equal lengths hide the token's
	return subtle.ConstantTimeCompare(got[:], want[:]) == 1
}

func tokenOf(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

func (a *API) hasOwnToken(r *http.Request) bool {
	given := tokenOf(r)
	return isToken(given, a.Token) || a.NextToken != "" && isToken(given, a.NextToken)
}

func (a *API) authorize(r *http.Request, needs token.Action) (caller, error) {
	if !needs.IsKnown() {
		return caller{}, failure(http.StatusForbidden, "%s declares no action, so no token allows it", r.Pattern)
	}
	var owner *app.AccountID
	if named := r.Header.Get(client.OwnerHeader); named == client.NoAccount {
		owner = new(app.AccountID)
	} else if named != "" {
		owner = new(app.AccountID(named))
	}
	given := tokenOf(r)
	if a.hasOwnToken(r) {
		return caller{owner: owner}, checkWithinAccount(r, needs, owner)
	}
	switch grant, err := a.grantOf(r.Context(), given); {
	case err != nil:
		return caller{}, err
	case grant.Allows(needs, r.PathValue("name")):
		if named := r.PathValue("account"); named != "" && named != grant.Account.Name() || owner != nil && *owner != grant.Account {
			return caller{}, failure(http.StatusForbidden, "the token %s does not allow this; it is not of that account", grant.Name)
		}
		return caller{limited: true, token: given, grant: grant, needs: needs, owner: &grant.Account}, a.checkInGoodStanding(r.Context(), grant, needs)
	case needs == token.Operate:
		return caller{}, failure(http.StatusForbidden, "the token %s does not allow this; only the cluster's own token does", grant.Name)
	default:
		return caller{}, beyondGrant(grant)
	}
}

// checkWithinAccount keeps the operator's call on behalf of one owner from the rest of the cluster. Apps are left to mayUse and visibleApps.
func checkWithinAccount(r *http.Request, needs token.Action, owner *app.AccountID) error {
	switch named := r.PathValue("account"); {
	case owner == nil, r.PathValue("name") != "", needs == token.Upload:
	case named == "" && needs != token.Browse:
		return failure(http.StatusForbidden, "%s is about the whole cluster: leave out the header %s", r.Pattern, client.OwnerHeader)
	case named != "" && named != owner.Name():
		return failure(http.StatusForbidden, "the header %s names another account", client.OwnerHeader)
	}
	return nil
}

func beyondGrant(grant token.Grant) error {
	if len(grant.Patterns) > 0 {
		return failure(http.StatusForbidden, "the token %s does not allow this; it has the role %s, for the apps %v alone", grant.Name, grant.Role, grant.Patterns)
	} else if grant.Account != "" {
		return failure(http.StatusForbidden, "the token %s does not allow this; it has the role %s", grant.Name, grant.Role)
	}
	return failure(http.StatusForbidden, "the token %s does not allow this; it is limited to the apps %v", grant.Name, grant.Apps)
}

func (a *API) grantOf(ctx context.Context, given string) (token.Grant, error) {
	grant, err := a.tokens().Lookup(ctx, given)
	if errors.Is(err, token.ErrUnknown) {
		return grant, errBadToken
	} else if errors.Is(err, token.ErrExpired) {
		return grant, failure(http.StatusUnauthorized, "%v: ask for a new one", err)
	}
	return grant, err
}

func (a *API) recheck(ctx context.Context, c caller) error {
	if _, err := a.grantOf(ctx, c.token); err != nil {
		return err
	}
	return a.checkInGoodStanding(ctx, c.grant, c.needs)
}

// takeBody reads a call's body before anything is done. The token may have been revoked while that was held back.
func (a *API) takeBody(w http.ResponseWriter, r *http.Request) error {
	control := http.NewResponseController(w)
	_ = control.SetReadDeadline(time.Now().Add(inputPatience))
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxBodyBytes))
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return failure(http.StatusRequestEntityTooLarge, "the request is over %d bytes", maxBodyBytes)
	} else if err != nil {
		return failure(http.StatusRequestTimeout, "the request did not arrive whole within %v: %v", inputPatience, err)
	}
	_ = control.SetReadDeadline(time.Time{})
	r.Body = io.NopCloser(bytes.NewReader(body))
	if c := callerOf(r); c.limited {
		err = a.recheck(r.Context(), c)
	}
	return err
}

// checkOwner tells the operator whose an app is, if it is not whose the call takes it for.
func checkOwner(id app.ID, owner app.AccountID) error {
	switch actual := id.Account(); actual {
	case owner:
		return nil
	case "":
		return failure(http.StatusConflict, "there is an app called %s, which belongs to no account; it was left as it is", id.Name())
	default:
		return failure(http.StatusConflict, "there is an app called %s, which belongs to the account %s; it was left as it is, and a deploy to it needs --account %[2]s", id.Name(), actual.Name())
	}
}

// mayUse refuses an app of another account, and a token that was made for another owner of the app's name.
func (c caller) mayUse(entry directory.App) error {
	switch name := entry.ID.Name(); {
	case !c.limited && c.owner == nil:
	case !c.limited:
		return checkOwner(entry.ID, *c.owner)
	case entry.ID.Account() != c.grant.Account && !failpoint.Removed(failpoint.Owner):
		return failure(http.StatusForbidden, "the token %s does not allow this; the app %s has another owner", c.grant.Name, name)
	case c.grant.Account == "" && c.grant.Tenures[name] != entry.Tenure:
		return failure(http.StatusForbidden, "the token %s does not allow this; it was made for another app called %s, so a new token is needed", c.grant.Name, name)
	}
	return nil
}

// refuseOthersApp stops a limited token before any handler runs. The name may still change hands before that looks.
func (a *API) refuseOthersApp(r *http.Request) error {
	if !callerOf(r).limited {
		return nil
	} else if _, err := a.namedApp(r); !errors.Is(err, route.ErrNoApp) && !errors.Is(err, directory.ErrSlow) { // a deploy asks its client back for that
		return err
	}
	return nil
}

// namedApp returns the stack that has the call's name, by a quorum of the directory. The call may act on no other.
// One that only reads does with a hint while the name's shard has no quorum, as a request does.
func (a *API) namedApp(r *http.Request) (*route.Home, error) {
	name, find := r.PathValue("name"), a.Router.Refresh
	if r.Method == http.MethodGet && !a.Cluster.Directory.CanConfirm(r.Context(), name) {
		find = a.Router.Guess
	}
	home, err := find(r.Context(), name)
	if err != nil {
		return nil, err
	}
	return home, callerOf(r).mayUse(home.App)
}

package api

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"tidewell/internal/cluster/directory"
	"tidewell/internal/front/client"
	"tidewell/internal/front/token"
)

// tokensPerAccount bounds what an admin can store, and the calls that an account has open.
const tokensPerAccount = 100

func (a *API) tokens() token.Store {
	return token.Store{Directory: a.Cluster.Directory, Clock: a.Stacks.Clock}
}

func (a *API) createToken(w http.ResponseWriter, r *http.Request) error {
	var grant token.Grant
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 64<<10)).Decode(&grant); err != nil {
		return badRequest(err)
	} else if grant.Account != "" {
		return failure(http.StatusBadRequest, "an account's token is made at /v1/accounts/NAME/tokens")
	} else if err := grant.Check(); err != nil {
		return badRequest(err)
	}
	for _, name := range grant.Apps {
		if here, err := a.holderOf(r.Context(), name); err != nil {
			return err
		} else if owner := here.ID.Account(); owner != "" {
			return failure(http.StatusConflict, "%s belongs to an account: give --account %s and a --role", name, owner.Name())
		}
	}
	secret, err := a.tokens().Create(r.Context(), grant)
	return answerWithToken(w, secret, err)
}

func (a *API) createAccountToken(w http.ResponseWriter, r *http.Request) error {
	var asked client.NewToken
	if err := decodeStrictly(r.Body, &asked); err != nil {
		return err
	}
	owner, err := a.namedAccount(r)
	if err != nil {
		return err
	}
	grant := token.Grant{Name: token.NameIn(owner.ID.Name(), asked.Name), Account: owner.ID, Role: asked.Role, Patterns: asked.Patterns}
	if asked.Life < 0 {
		return failure(http.StatusBadRequest, "bad life %v: use a time above zero, such as 30d", asked.Life)
	} else if asked.Life > 0 {
		grant.Expires = a.Stacks.Clock.Now().Add(asked.Life).Add(time.Second).Truncate(time.Second).UTC()
	}
	if err := grant.Check(); err != nil {
		return badRequest(err)
	}
	if own := callerOf(r).grant.Expires; grant.Expires.IsZero() {
		grant.Expires = own
	} else if !own.IsZero() && grant.Expires.After(own) {
		return failure(http.StatusForbidden, "the token would outlast the one that makes it, which expires at %s", own.UTC().Format(time.RFC3339))
	}
	done, err := a.newTokens.await(r.Context(), caller{token: string(owner.ID)}, 1)
	if err != nil {
		return err
	}
	defer done()
	secret, err := a.tokens().CreateWithin(r.Context(), grant, tokensPerAccount)
	return answerWithToken(w, secret, err)
}

func answerWithToken(w http.ResponseWriter, secret string, err error) error {
	if errors.Is(err, token.ErrExists) {
		return failure(http.StatusConflict, "%v", err)
	} else if errors.Is(err, token.ErrTooMany) {
		return failure(http.StatusForbidden, "an account can have %d tokens: revoke one first", tokensPerAccount)
	}
	return Answer(w, secret, err)
}

func (a *API) listTokens(w http.ResponseWriter, r *http.Request) error {
	gaps := gapsFor(r)
	grants, err := a.tokens().List(r.Context(), gaps)
	if gaps == nil {
		return Answer(w, grants, err)
	}
	return Answer(w, client.Page[token.Grant]{Items: grants, Lacks: gaps.Lacks("tokens")}, err)
}

func (a *API) listAccountTokens(w http.ResponseWriter, r *http.Request) error {
	owner, err := a.namedAccount(r)
	if err != nil {
		return err
	}
	var gaps directory.Gaps
	grants, err := a.tokens().ListOf(r.Context(), owner.ID, &gaps)
	return Answer(w, client.Page[token.Grant]{Items: grants, Lacks: gaps.Lacks("tokens")}, err)
}

func (a *API) revokeToken(w http.ResponseWriter, r *http.Request) error {
	return a.revoke(w, r, r.PathValue("token"))
}

func (a *API) revokeAccountToken(w http.ResponseWriter, r *http.Request) error {
	owner, err := a.namedAccount(r)
	if err != nil {
		return err
	}
	return a.revoke(w, r, token.NameIn(owner.ID.Name(), r.PathValue("token")))
}

func (a *API) revoke(w http.ResponseWriter, r *http.Request, name string) error {
	mark, err := a.tokens().RevokeWithMark(r.Context(), name)
	if mark != "" && a.Archiver != nil {
		if err := a.Archiver.NoteRevoked(context.WithoutCancel(r.Context()), mark); err != nil {
			return failure(http.StatusServiceUnavailable, "the token no longer works, but a restore would bring it back until the archive answers again: %v", err)
		}
	}
	if errors.Is(err, token.ErrUnknown) {
		return failure(http.StatusNotFound, "%v: see `tidewell tokens list`", err)
	}
	return Answer(w, struct{}{}, err)
}

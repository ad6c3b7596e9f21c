package api

import (
	"encoding/json"
	"errors"
	"net/http"

	"tidewell/internal/front/token"
	"tidewell/internal/user/client"
)

func (a *API) tokens() token.Store { return token.Store{Directory: a.Cluster.Directory} }

func (a *API) createToken(w http.ResponseWriter, r *http.Request) error {
	var grant token.Grant
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 64<<10)).Decode(&grant); err != nil {
		return badRequest(err)
	}
	if err := grant.Check(); err != nil {
		return badRequest(err)
	}
	secret, err := a.tokens().Create(r.Context(), grant)
	if errors.Is(err, token.ErrExists) {
		return failure(http.StatusConflict, "%v", err)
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

func (a *API) revokeToken(w http.ResponseWriter, r *http.Request) error {
	err := a.tokens().Revoke(r.Context(), r.PathValue("token"))
	if errors.Is(err, token.ErrUnknown) {
		return failure(http.StatusNotFound, "%v: see `tidewell tokens list`", err)
	}
	return Answer(w, struct{}{}, err)
}

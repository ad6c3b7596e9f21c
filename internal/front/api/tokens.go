package api

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"

	"tidewell/internal/front/token"
)

// The calls that are about no one app, and that a limited token may still make.
const (
	uploadPattern = "PUT /v1/bundles/{digest}"
	// MetricsPattern is where the node's metrics belong.
	MetricsPattern = "GET /metrics"
)

func (a *API) tokens() token.Store { return token.Store{Directory: a.Cluster.Directory} }

// authorize returns nil if the request's token may make this call about the named app.
func (a *API) authorize(w http.ResponseWriter, r *http.Request, name string) error {
	given, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	got, want := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(a.Token)) // equal lengths hide the token's
	if subtle.ConstantTimeCompare(got[:], want[:]) == 1 {
		return nil
	}
	switch grant, err := a.tokens().Lookup(r.Context(), given); {
	case errors.Is(err, token.ErrUnknown):
		w.Header().Set("WWW-Authenticate", "Bearer")
		return failure(http.StatusUnauthorized, "the token is missing, wrong or revoked: check TIDEWELL_TOKEN")
	case err != nil:
		return err
	case slices.Contains(grant.Apps, name), r.Pattern == uploadPattern && len(grant.Apps) > 0, r.Pattern == MetricsPattern && grant.Metrics:
		return nil
	default:
		return failure(http.StatusForbidden, "the token %s does not allow this; it is limited to the apps %v", grant.Name, grant.Apps)
	}
}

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
	grants, err := a.tokens().List(r.Context())
	return Answer(w, grants, err)
}

func (a *API) revokeToken(w http.ResponseWriter, r *http.Request) error {
	err := a.tokens().Revoke(r.Context(), r.PathValue("token"))
	if errors.Is(err, token.ErrUnknown) {
		return failure(http.StatusNotFound, "%v: see `tidewell tokens list`", err)
	}
	return Answer(w, struct{}{}, err)
}

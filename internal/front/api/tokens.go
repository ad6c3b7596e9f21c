package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"

	"tidewell/internal/front/token"
	"tidewell/internal/user/client"
)

// The calls that are about no one app, and that a limited token may still make.
const (
	uploadPattern = "PUT /v1/bundles/{digest}"
	appsPattern   = "GET /v1/apps"
	usagePattern  = "GET /v1/usage"
	// MetricsPattern is where the node's metrics belong.
	MetricsPattern = "GET /metrics"
)

const maxTokenBytes = 64 << 10

func (a *API) tokens() token.Store { return token.Store{Directory: a.Cluster.Directory} }

type grantKey struct{}

// grantOf returns the grant of a client's request, unless it came with the cluster's token.
func grantOf(ctx context.Context) (grant token.Grant, limited bool) {
	grant, limited = ctx.Value(grantKey{}).(token.Grant)
	return grant, limited
}

// authorize returns the request with its grant, if its token may make this call about the named app.
func (a *API) authorize(w http.ResponseWriter, r *http.Request, name string) (*http.Request, error) {
	given, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
	got, want := sha256.Sum256([]byte(given)), sha256.Sum256([]byte(a.Token)) // equal lengths hide the token's
	if subtle.ConstantTimeCompare(got[:], want[:]) == 1 {
		return r, nil
	}
	forAnyApp := slices.Contains([]string{uploadPattern, appsPattern, usagePattern}, r.Pattern)
	switch grant, err := a.tokens().Lookup(r.Context(), given); {
	case errors.Is(err, token.ErrUnknown):
		w.Header().Set("WWW-Authenticate", "Bearer")
		return nil, failure(http.StatusUnauthorized, "the token is missing, wrong or revoked: check TIDEWELL_TOKEN")
	case err != nil:
		return nil, err
	case grant.Covers(name), forAnyApp && len(grant.Apps) > 0, r.Pattern == MetricsPattern && grant.Metrics:
		return r.WithContext(context.WithValue(r.Context(), grantKey{}, grant)), nil
	default:
		return nil, failure(http.StatusForbidden, "the token %s does not allow this; it is limited to the apps %v", grant.Name, grant.Apps)
	}
}

// checkGrant also makes sure that an app could have each ceiling as its setting.
func checkGrant(grant token.Grant) error {
	c := grant.Ceilings
	asSettings := client.Change{MemoryBytes: &c.MemoryBytes, DiskBytes: &c.DiskBytes, CPUs: &c.CPUs, Processes: &c.Processes, Idle: &c.Idle}
	if err := cmp.Or(grant.Check(), asSettings.Check()); err != nil {
		return badRequest(err)
	}
	return nil
}

func (a *API) createToken(w http.ResponseWriter, r *http.Request) error {
	var asked client.NewToken
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxTokenBytes)).Decode(&asked); err != nil {
		return badRequest(err)
	}
	grant := token.Grant{Name: asked.Name, Apps: asked.Apps, Metrics: asked.Metrics, Ceilings: token.DefaultCeilings(len(asked.Apps)).With(asked.Ceilings)}
	if err := checkGrant(grant); err != nil {
		return err
	}
	secret, err := a.tokens().Create(r.Context(), grant)
	if errors.Is(err, token.ErrExists) {
		return failure(http.StatusConflict, "%v", err)
	}
	return Answer(w, secret, err)
}

func (a *API) setCeilings(w http.ResponseWriter, r *http.Request) error {
	var change token.CeilingChange
	decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxTokenBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&change); err != nil {
		return badRequest(err)
	}
	grant, err := a.tokens().Edit(r.Context(), r.PathValue("token"), func(grant *token.Grant) error {
		grant.Ceilings = grant.Ceilings.With(change)
		return checkGrant(*grant)
	})
	return Answer(w, grant, explainUnknown(err))
}

func (a *API) listTokens(w http.ResponseWriter, r *http.Request) error {
	grants, err := a.tokens().List(r.Context())
	return Answer(w, grants, err)
}

func (a *API) revokeToken(w http.ResponseWriter, r *http.Request) error {
	return Answer(w, struct{}{}, explainUnknown(a.tokens().Revoke(r.Context(), r.PathValue("token"))))
}

func explainUnknown(err error) error {
	if errors.Is(err, token.ErrUnknown) {
		return failure(http.StatusNotFound, "%v: see `tidewell tokens list`", err)
	}
	return err
}

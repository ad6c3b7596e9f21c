package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/failpoint"
	"tidewell/internal/front/audit"
	"tidewell/internal/front/client"
	"tidewell/internal/front/token"
)

const (
	checkupPattern, listArchivePattern = "POST /v1/checkup", "POST /v1/archive/list"
	// ownerPatience bounds the search for whose the operator's call is about. Its line is kept either way.
	ownerPatience = 2 * time.Second
	// searchesPerAccount bounds those that one node has under way for a caller.
	searchesPerAccount = 2
)

// isAudited holds for a new route unless it only views. An upload changes no app.
func isAudited(pattern string, needs token.Action) bool {
	if strings.HasPrefix(pattern, http.MethodGet) {
		return needs.IsAboutApp() && needs != token.View
	}
	return !slices.Contains([]string{uploadPattern, checkupPattern, listArchivePattern}, pattern)
}

// audited lets a call do nothing until it has its line.
func (a *API) audited(handler Handler) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := a.recordCall(r); err != nil {
			return err
		}
		return handler(w, r)
	}
}

func (a *API) recordCall(r *http.Request) error {
	by := callerOf(r)
	line := audit.NewLine(cmp.Or(by.grant.Name, audit.Operator), CallName(r.Pattern))
	line.Time = a.Stacks.Clock.Now().UTC()
	line.App, line.Node = r.PathValue("name"), a.Cluster.Members.Self().Name
	line.Address, _, _ = net.SplitHostPort(r.RemoteAddr)
	body, _ := io.ReadAll(r.Body) // which is in memory by now
	r.Body = io.NopCloser(bytes.NewReader(body))
	archived := noteDetails(line, r, body)

	trail := audit.OfNode(a.peers.Self())
	if owner := a.ownerOfCall(r, line, archived); owner != "" && audit.OfAccount(owner).IsValid() {
		trail, line.Account = audit.OfAccount(owner), owner.Name()
	} else if by.limited {
		trail = audit.OfToken(by.grant.Name)
	} else {
		line.Note("account", r.PathValue("account"))
	}
	defer failpoint.Hit("api.audited")
	return a.Audit.Record(r.Context(), trail, line)
}

// ownerOfCall returns the account whose trail gets the line, if any is known.
func (a *API) ownerOfCall(r *http.Request, line audit.Line, archived app.ID) app.AccountID {
	if owner := callerOf(r).owner; owner != nil {
		return *owner
	} else if archived != "" {
		return archived.Account()
	}
	if name := cmp.Or(r.PathValue("account"), token.AccountNameOf(r.PathValue("token"))); name != "" {
		ctx, cancel := context.WithTimeout(r.Context(), ownerPatience)
		defer cancel()
		found, _ := a.accounts().Named(ctx, name)
		return found.ID
	} else if line.App != "" {
		return a.guessStack(r.Context(), cmp.Or(line.Details[audit.FromDetail], line.App)).Account()
	}
	return ""
}

func (a *API) guessStack(ctx context.Context, name string) app.ID {
	finders := []func(context.Context, string) (directory.App, error){a.Cluster.Directory.Lookup, a.Cluster.Directory.PeekApp}
	if !a.Cluster.Directory.HasQuorum(directory.ShardOfName(name)) {
		finders = finders[1:]
	}
	for _, find := range finders {
		asking, cancel := context.WithTimeout(ctx, ownerPatience)
		entry, err := find(asking, name)
		if cancel(); err == nil || errors.Is(err, directory.ErrNotFound) {
			return entry.ID
		}
	}
	return ""
}

// noteDetails takes only what is named here, so that no secret gets in: no variable's value, command, note or archive's address.
// It returns the stack that the call takes from the archive, if any.
func noteDetails(line audit.Line, r *http.Request, body []byte) (archived app.ID) {
	for _, name := range []string{"host", "node", "fork", "part"} {
		line.Note(name, r.PathValue(name))
	}
	noteToken(line, r.PathValue("token"))
	for _, name := range []string{"node", "only", "as"} {
		if text := r.URL.Query().Get(name); text != "" {
			line.Note(name, text)
		}
	}
	switch line.Call {
	case "deploy":
		noteChange(line, peek[client.Change](body))
	case "fork":
		asked := peek[client.ForkRequest](body)
		line.Note(audit.FromDetail, asked.From)
		line.Note("point", asked.At)
		noteUnlessZero(line, "ttl", asked.TTL)
	case "rewind":
		noteUnlessZero(line, "point", peek[client.Rewind](body).To)
	case "restore-from-archive":
		archived = peek[client.Unarchive](body).ID
		line.Note(audit.FromDetail, archived.Name())
	case "create-token":
		asked := peek[token.Grant](body)
		noteToken(line, asked.Name)
		line.Note("apps", strings.Join(asked.Apps, ","))
	case "create-account-token":
		asked := peek[client.NewToken](body)
		noteToken(line, asked.Name)
		line.Note("role", string(asked.Role))
		line.Note("apps", strings.Join(asked.Patterns, ","))
	case "create-account", "change-account":
		asked := peek[client.NewAccount](body)
		line.Note("name", asked.Name)
		line.Note("settings", strings.Join(fieldsOf(asked.AccountChange), ","))
	}
	return archived
}

// peek reads a body as the handlers do, which refuse one that is bad.
func peek[Body any](body []byte) (read Body) {
	_ = json.NewDecoder(bytes.NewReader(body)).Decode(&read)
	return read
}

// noteToken drops the secret of a whole token that was given for its name.
func noteToken(line audit.Line, name string) {
	name, _, _ = strings.Cut(name, ".")
	if app.CheckName(name[strings.LastIndex(name, "/")+1:]) == nil {
		line.Note("token", name)
	}
}

func noteUnlessZero[T comparable](line audit.Line, name string, value T) {
	if value != *new(T) {
		line.Note(name, fmt.Sprint(value))
	}
}

func noteChange(line audit.Line, change client.Change) {
	if change.Check() != nil { // a value may have slipped into a name
		return
	} else if change.Code != nil {
		line.Note("code", change.Code.Bundle[:min(len(change.Code.Bundle), 12)])
	}
	noteUnlessZero(line, "rollback", change.Rollback)
	line.Note("set", strings.Join(slices.Concat(slices.Sorted(maps.Keys(change.SetEnv)), slices.Sorted(maps.Keys(change.FileEnv))), ","))
	line.Note("unset", strings.Join(slices.DeleteFunc(change.UnsetEnv, func(name string) bool { return strings.Contains(name, "=") }), ","))
	change.Code, change.Rollback, change.SetEnv, change.FileEnv, change.UnsetEnv, change.Refer, change.Note = nil, 0, nil, nil, nil, nil, ""
	line.Note("settings", strings.Join(fieldsOf(change), ","))
}

// fieldsOf names those that are set.
func fieldsOf(value any) []string {
	encoded, _ := json.Marshal(value) // it was decoded from JSON
	return slices.Sorted(maps.Keys(peek[map[string]json.RawMessage](encoded)))
}

func readAuditQuery(r *http.Request) (audit.Query, error) {
	paging, err := readPaging(r)
	if err != nil {
		return audit.Query{}, err
	}
	window, err := readWindow(r, 100*365*24*time.Hour)
	q := audit.Query{App: r.FormValue("app"), Token: r.FormValue("token"), Since: window.Since, Before: paging.After, Limit: paging.Limit}
	if until := (audit.Line{Time: window.Until}).Cursor(); !window.Until.IsZero() && (q.Before == "" || until < q.Before) {
		q.Before = until
	}
	if err == nil && q.App != "" {
		if err = app.CheckName(q.App); err != nil {
			err = badRequest(err)
		}
	}
	return q, err
}

// readAudit serves the whole cluster's, and one account's.
func (a *API) readAudit(w http.ResponseWriter, r *http.Request) error {
	q, err := readAuditQuery(r)
	if err != nil {
		return err
	}
	by := callerOf(r)
	if r.PathValue("account") != "" {
		owner, err := a.namedAccount(r)
		if err != nil {
			return err
		}
		q.Trail = audit.OfAccount(owner.ID)
	}
	done, err := a.searches.await(r.Context(), by.withTeam(), searchesPerAccount)
	if err != nil {
		return err
	}
	defer done()
	lines, lacks, err := a.Audit.Find(r.Context(), q)
	page := client.Page[audit.Line]{Items: append([]audit.Line{}, lines...), Lacks: lacks}
	if len(lines) == q.Limit {
		page.Next = lines[len(lines)-1].Cursor()
	}
	for i, line := range page.Items {
		if by.limited && line.Token == audit.Operator {
			page.Items[i].Address = ""
		}
	}
	return Answer(w, page, err)
}

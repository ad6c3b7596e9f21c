package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/failpoint"
	"tidewell/internal/front/account"
	"tidewell/internal/front/route"
	"tidewell/internal/wait"
)

// A domain has two directory keys: route.DomainKey decides who has it, and the app's
// list finds it again. The list is written first and cleared last, so a crash never hides one.
// An add and a removal each look again at their end, in case the other has come between.

const maxDomainsPerApp = 100

func domainListKey(id app.ID) string { return "domains-of/" + string(id) }

// editDomainList stores what edit makes of the app's list, and tries again if it has changed.
func (a *API) editDomainList(ctx context.Context, id app.ID, edit func([]string) []string) ([]string, error) {
	dir, key := a.Cluster.Directory, domainListKey(id)
	for {
		entry, err := dir.Get(ctx, key)
		if errors.Is(err, directory.ErrNotFound) {
			entry, err = directory.Entry{Version: directory.Absent}, nil
		}
		if err != nil {
			return nil, fmt.Errorf("read the app's domains: %w", err)
		}
		hosts := edit(strings.Fields(string(entry.Value)))
		switch value := strings.Join(hosts, " "); {
		case value == string(entry.Value):
		case len(hosts) > maxDomainsPerApp:
			return nil, failure(http.StatusBadRequest, "an app can have %d domains: remove one first", maxDomainsPerApp)
		case value == "":
			err = dir.Delete(ctx, key, entry.Version)
		default:
			_, err = dir.Put(ctx, key, []byte(value), entry.Version)
		}
		if !errors.Is(err, directory.ErrConflict) {
			return hosts, err
		}
	}
}

func (a *API) domainsOf(ctx context.Context, id app.ID) ([]string, error) {
	return a.editDomainList(ctx, id, func(hosts []string) []string { return hosts })
}

func (a *API) listDomains(w http.ResponseWriter, r *http.Request) error {
	home, err := a.namedApp(r)
	if err != nil {
		return err
	}
	hosts, err := a.domainsOf(r.Context(), home.ID)
	if err != nil {
		return err
	}
	served := []string{}
	for _, host := range hosts { // an add or a removal that failed half-way leaves its domain in the list
		if held, err := a.holdsDomain(r.Context(), home.ID, host); err != nil {
			return fmt.Errorf("look up %s: %w", host, err)
		} else if held {
			served = append(served, host)
		}
	}
	return Answer(w, served, nil)
}

func (a *API) readDomainCall(r *http.Request) (app.ID, string, error) {
	host, err := a.Router.CheckDomain(r.PathValue("host"))
	if err != nil {
		return "", "", badRequest(err)
	}
	home, err := a.namedApp(r)
	if err != nil {
		return "", "", err
	}
	return home.ID, host, a.refuseSuspendedAnywhere(r, home)
}

func (a *API) addDomain(w http.ResponseWriter, r *http.Request) error {
	id, host, err := a.readDomainCall(r)
	if err != nil {
		return err
	}
	if callerOf(r).limited && a.Router.IsReserved(host, id.Name()) {
		return failure(http.StatusForbidden, "%s is one of the platform's names, which only the cluster's own token can give out: choose a name beneath %s, or a domain of your own", host, a.Router.Host(id.Name()))
	}
	if err := a.checkControl(r, id, host); err != nil {
		return err
	}
	ctx, cancel := outlastingClient(r.Context())
	defer cancel()
	if err := a.listDomain(ctx, id, host); err != nil {
		return err
	}
	failpoint.Hit("domain.listed")
	for version := directory.Absent; ; {
		if _, err := a.Cluster.Directory.Put(ctx, route.DomainKey(host), []byte(id), version); err == nil {
			given := time.Now()
			err := errors.Join(a.listDomain(ctx, id, host), a.reinstateDomain(ctx, id, host))
			a.Domains.Added(id, host)
			if !failpoint.Removed(failpoint.Lease) {
				wait.For(r.Context(), route.DomainLease-time.Since(given)) // a node may still go by its last holder
			}
			return Answer(w, struct{}{}, errors.Join(err, r.Context().Err()))
		} else if !errors.Is(err, directory.ErrConflict) {
			return err
		}
		entry, err := a.Cluster.Directory.Get(ctx, route.DomainKey(host))
		if errors.Is(err, directory.ErrNotFound) {
			version = directory.Absent
			continue
		} else if err != nil {
			return err
		}
		// The holder may be this app already, or one that was destroyed as it added the domain.
		holder := app.ID(entry.Value)
		named, err := a.Cluster.Directory.Lookup(ctx, holder.Name())
		if err != nil && !errors.Is(err, directory.ErrNotFound) {
			return err
		}
		if named.ID == holder && holder != id {
			return errors.Join(failure(http.StatusConflict, "%s belongs to %s: remove it there first", host, shownAs(r, holder)), a.releaseDomain(ctx, id, host, a.Domains.Remove))
		}
		if named.ID != holder {
			if whole, err := a.Cluster.Repair.IsWhole(ctx, holder); err != nil {
				return err
			} else if whole { // it would go on listing the domain
				return errors.Join(failure(http.StatusConflict, "%s belongs to %s, which has lost its name: see `tidewell recover --list`", host, shownAs(r, holder)), a.releaseDomain(ctx, id, host, a.Domains.Remove))
			}
		}
		version = entry.Version
	}
}

// checkControl asks an account for proof of a domain that its app lacks so far, and that is not beneath the app's own name.
func (a *API) checkControl(r *http.Request, id app.ID, host string) error {
	if !callerOf(r).limited || id.Account() == "" || strings.HasSuffix(host, "."+a.Router.Host(id.Name())) {
		return nil
	} else if held, err := a.holdsDomain(r.Context(), id, host); held || err != nil {
		return err
	}
	return account.CheckProof(r.Context(), a.DNS, id.Account(), host)
}

// shownAs does not name another owner's app.
func shownAs(r *http.Request, holder app.ID) string {
	if by := callerOf(r); by.limited && by.grant.Account != holder.Account() {
		return "another owner's app"
	}
	return "the app " + holder.Name()
}

// reinstateDomain keeps an earlier removal from leaving the domain out of a restore.
func (a *API) reinstateDomain(ctx context.Context, id app.ID, host string) error {
	dir, key := a.Cluster.Directory, route.DomainKey(host)
	if noted, err := dir.Reinstate(ctx, key, string(id)); err != nil || !noted {
		return err
	}
	if held, err := a.holdsDomain(ctx, id, host); err != nil || held {
		return err
	}
	return dir.Retire(ctx, key, string(id))
}

func (a *API) removeDomain(w http.ResponseWriter, r *http.Request) error {
	id, host, err := a.readDomainCall(r)
	if err != nil {
		return err
	}
	held, err := a.holdsDomain(r.Context(), id, host)
	if err != nil {
		return err
	}
	if hosts, err := a.domainsOf(r.Context(), id); err == nil && !held && !slices.Contains(hosts, host) {
		return failure(http.StatusNotFound, "%s is not a domain of %s: see `tidewell domains list %[2]s`", host, id.Name())
	}
	ctx, cancel := outlastingClient(r.Context())
	defer cancel()
	if err := a.releaseDomain(ctx, id, host, a.Domains.Remove); err != nil {
		return err
	}
	wait.For(r.Context(), route.DomainLease)
	return Answer(w, struct{}{}, r.Context().Err())
}

func (a *API) listDomain(ctx context.Context, id app.ID, host string) error {
	_, err := a.editDomainList(ctx, id, func(hosts []string) []string {
		return slices.Compact(slices.Sorted(slices.Values(append(hosts, host))))
	})
	return err
}

func (a *API) holdsDomain(ctx context.Context, id app.ID, host string) (bool, error) {
	entry, err := a.Cluster.Directory.Get(ctx, route.DomainKey(host))
	if errors.Is(err, directory.ErrNotFound) {
		return false, nil
	}
	return app.ID(entry.Value) == id, err
}

// releaseDomain leaves alone a domain that another app has.
func (a *API) releaseDomain(ctx context.Context, id app.ID, host string, remove func(context.Context, app.ID, string) error) error {
	if err := remove(ctx, id, host); err != nil {
		return fmt.Errorf("free %s: %w", host, err)
	}
	if _, err := a.editDomainList(ctx, id, func(hosts []string) []string {
		return slices.DeleteFunc(hosts, func(other string) bool { return other == host })
	}); err != nil {
		return err
	}
	if addedAgain, err := a.holdsDomain(ctx, id, host); !addedAgain {
		return err
	}
	return a.listDomain(ctx, id, host)
}

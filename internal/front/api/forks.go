package api

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tidewell/internal/app"
	"tidewell/internal/cluster/directory"
	"tidewell/internal/cluster/member"
	"tidewell/internal/cluster/repair"
	"tidewell/internal/front/client"
	"tidewell/internal/store/group"
)

func (a *API) describeFork(f repair.Fork) client.Fork {
	return client.Fork{
		ID: fmt.Sprintf("%012x", xxh3.HashStringSeed(f.Name(), uint64(f.Node))>>16), Name: repair.NameOf(f.Group),
		Kind: string(f.Kind), Node: a.Cluster.Members.Name(f.Node), Found: time.UnixMilli(f.UnixMilli).UTC(),
	}
}

func (a *API) forksOf(id app.ID) (forks []client.Fork) {
	for _, f := range a.Cluster.Repair.ForksOf(directory.GroupID(id)) {
		forks = append(forks, a.describeFork(f))
	}
	return forks
}

func (a *API) listForks(w http.ResponseWriter, r *http.Request) error {
	forks, list := a.Cluster.Repair.Forks(), []client.Fork{}
	if r.FormValue("tails") == "true" {
		forks = a.Cluster.Repair.ForksAndTails(r.Context())
	}
	for _, f := range forks {
		list = append(list, a.describeFork(f))
	}
	return Answer(w, list, nil)
}

// checkKeepsNoFork ends a drain, which moves only replicas.
func (a *API) checkKeepsNoFork(node member.Node) error {
	if slices.ContainsFunc(a.Cluster.Repair.Forks(), func(f repair.Fork) bool { return f.Node == node.ID }) {
		return failure(http.StatusConflict, "%s has no replica left, but keep its disk: it has the only copy of some writes, see `tidewell forks`", node.Name)
	}
	return nil
}

// namedFork returns the kept copy that a call is about.
func (a *API) namedFork(r *http.Request) (repair.Fork, error) {
	named := func(f repair.Fork) bool { return a.describeFork(f).ID == r.PathValue("fork") }
	forks := a.Cluster.Repair.Forks()
	if !slices.ContainsFunc(forks, named) {
		forks = a.Cluster.Repair.ForksAndTails(r.Context())
	}
	i := slices.IndexFunc(forks, named)
	if i < 0 {
		return repair.Fork{}, failure(http.StatusNotFound, "no copy has the ID %q: `tidewell forks list` shows them", r.PathValue("fork"))
	} else if forks[i].Kind == group.Tied {
		return repair.Fork{}, failure(http.StatusConflict, "that copy is still a replica: choose a history with `tidewell recover` first")
	}
	return forks[i], nil
}

func (a *API) dropFork(w http.ResponseWriter, r *http.Request) error {
	f, err := a.namedFork(r)
	if err != nil {
		return err
	}
	return Answer(w, struct{}{}, a.Cluster.Repair.DropFork(r.Context(), f))
}

func (a *API) openFork(w http.ResponseWriter, r *http.Request) error {
	f, err := a.namedFork(r)
	if err != nil {
		return err
	}
	original, isStack := directory.StackOf(f.Group)
	if !isStack || f.Kind != group.SetAside {
		return failure(http.StatusConflict, "only a whole copy of an app can be opened; this one is groups/%s in the folder of %s",
			f.Name(), a.Cluster.Members.Name(f.Node))
	}
	name := r.FormValue("as")
	if err := errors.Join(app.CheckName(name), a.CheckNewHost(a.Router.Host(name))); err != nil {
		return badRequest(err)
	}
	if _, err := a.Cluster.Directory.Lookup(r.Context(), name); err == nil {
		return failure(http.StatusConflict, "there is an app called %s: give the copy a new name", name)
	} else if !errors.Is(err, directory.ErrNotFound) {
		return err
	}
	if err := a.Cluster.Repair.OpenFork(r.Context(), f, name); err != nil || original.Account() == "" {
		return Answer(w, struct{}{}, err)
	}
	return Answer(w, struct{}{}, a.mendAccounts(r, io.Discard))
}

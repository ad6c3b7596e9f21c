package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidewell/internal/front/client"
	"tidewell/internal/host/backup"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/verb"
)

// replicaTimeout is how long an upgrade waits to hear of a node's programs.
const replicaTimeout = 10 * time.Second

func (a *API) upgradeDatabase(w http.ResponseWriter, call stackCall) error {
	given := call.URL.Query().Get("to")
	major, err := strconv.Atoi(given)
	if err != nil || major < 1 {
		return failure(http.StatusBadRequest, "%q is no major version of PostgreSQL: give one such as 17", given)
	}
	return a.serveGuest(w, call, func(ctx context.Context, guest stack.Visit, s streams) (client.End, error) {
		return client.End{}, verb.UpgradeDatabase(ctx, guest, backup.Upgrade{
			Major: major, AcceptChanges: call.URL.Query().Get("accept_changes") == "true",
			CheckNodes: func(ctx context.Context) error { return a.checkReplicasHave(ctx, call, major) },
		}, s.errs)
	})
}

// checkReplicasHave fails unless a PostgreSQL of that version is on each node that may have to take the stack over.
func (a *API) checkReplicasHave(ctx context.Context, call stackCall, major int) (lacks error) {
	status, err := a.Stacks.Summary(call.id)
	if err != nil {
		return err
	}
	nodes := slices.Concat(status.Replicas, status.Learners)
	for i, name := range a.names(nodes) {
		ctx, cancel := context.WithTimeout(ctx, replicaTimeout)
		vitals, err := peer.Call[client.Vitals](ctx, a.peers, nodes[i], vitalsCall, struct{}{})
		if cancel(); err != nil {
			lacks = errors.Join(lacks, fmt.Errorf("%s has a replica, and does not say whether it has PostgreSQL %d: try again when it is up, and runs this release", name, major))
		} else if !slices.Contains(strings.Split(vitals.Postgres, ","), strconv.Itoa(major)) {
			lacks = errors.Join(lacks, fmt.Errorf("%s has a replica, and lacks PostgreSQL %d: install postgresql-%[2]d on every node", name, major))
		}
	}
	return lacks
}

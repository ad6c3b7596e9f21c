// Package api serves the calls of package client, behind the token.
//
// Any node takes any call. One that acts on a stack is written once, against the
// local stack manager, and the whole request is forwarded to the stack's home.
package api

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"tidewell/internal/app"
	"tidewell/internal/build"
	"tidewell/internal/cluster"
	"tidewell/internal/front/account"
	"tidewell/internal/front/audit"
	"tidewell/internal/front/client"
	"tidewell/internal/front/domain"
	"tidewell/internal/front/requests"
	"tidewell/internal/front/route"
	"tidewell/internal/front/token"
	"tidewell/internal/front/upstream"
	"tidewell/internal/host"
	"tidewell/internal/peer"
	"tidewell/internal/stack"
	"tidewell/internal/stack/archive"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/store/bucket"
)

// Options connects the API to its node.
type Options struct {
	Cluster  *cluster.Cluster
	Stacks   *stack.Manager
	Host     *host.Host
	Bundles  *bundle.Store
	Builder  *build.Builder
	Router   *route.Router
	Domains  *domain.Keeper
	Requests *requests.Recorder
	Audit    *audit.Log
	// CheckNewHost fails for a host name at which a new app could not be served.
	CheckNewHost func(host string) error
	// Archiver is nil on a node that uploads nothing. OpenArchive takes "" for the node's own.
	Archiver    *archive.Archiver
	OpenArchive func(location string) (*bucket.Bucket, error)
	// DNS has the records by which accounts show that they control a domain.
	DNS account.Resolver
	// Dir is the node's folder, which no customer is told.
	Dir string
	// Token may do everything. So may NextToken, if set, while the cluster's key changes.
	Token, NextToken string
	Logger           *slog.Logger
}

// API is one node's API.
type API struct {
	Options
	peers     *peer.Transport
	homes     *upstream.Peers
	creations *creations
	// uploaded is by token, and tried by app: the bundles of its deploys, failed ones too.
	calls, uploads, builds, logReads, bills, searches turns
	orders                                            orders
	expiring                                          sync.Map // the IDs that WatchExpiry watches
	suspensions                                       turns    // by stack, so that the last to record has read its account last
	newTokens                                         turns    // by account
	lastRoster                                        atomic.Pointer[keptRoster]
	ranking                                           sync.Mutex // see serveTop
	// public takes clients' requests, and forwarded those from other nodes.
	public, forwarded *http.ServeMux
	routes            map[string]token.Action
}

// Handler serves a call. If it fails before it has answered, the error is the answer.
type Handler func(http.ResponseWriter, *http.Request) error

// New returns an API that already serves other nodes. Server serves clients.
func New(opts Options) *API {
	opts.Logger = cmp.Or(opts.Logger, slog.Default())
	a := &API{Options: opts, peers: opts.Cluster.Peers, public: http.NewServeMux(), forwarded: http.NewServeMux(), routes: map[string]token.Action{}}
	a.homes = upstream.NewPeers(a.peers, forwardService)
	a.creations = newCreations(runtime.NumCPU())
	a.addRoutes()
	a.servePeers()
	return a
}

// Routes returns the action that each call needs, by its pattern.
func Routes() map[string]token.Action {
	a := &API{public: http.NewServeMux(), forwarded: http.NewServeMux(), routes: map[string]token.Action{}}
	a.addRoutes()
	return a.routes
}

func (a *API) addRoutes() {
	a.Handle("GET /v1/nodes", token.Operate, a.listNodes)
	a.Handle(checkupPattern, token.Operate, a.checkup)
	a.Handle(drainPattern, token.Operate, a.drain)
	a.Handle("DELETE /v1/nodes/{node}/drain", token.Operate, a.drain)
	a.Handle("POST /v1/nodes/{node}/prepare-reboot", token.Operate, a.prepareReboot)
	a.Handle("DELETE /v1/nodes/{node}/prepare-reboot", token.Operate, a.prepareReboot)
	a.Handle("DELETE /v1/nodes/{node}", token.Operate, a.removeNode)
	a.Handle("GET /v1/stranded", token.Operate, a.listStranded)
	a.Handle("POST /v1/stranded/recover", token.Operate, a.recoverStranded)
	a.Handle("GET /v1/forks", token.Operate, a.listForks)
	a.Handle("POST /v1/forks/{fork}/open", token.Operate, a.openFork)
	a.Handle("DELETE /v1/forks/{fork}", token.Operate, a.dropFork)
	a.Handle(listArchivePattern, token.Operate, a.listArchive)
	a.Handle("POST /v1/archive/tokens", token.Operate, a.restoreTokens)
	a.Handle(uploadPattern, token.Upload, a.upload)
	a.Handle("GET /v1/tokens", token.Operate, a.listTokens)
	a.Handle("POST /v1/tokens", token.Operate, a.createToken)
	a.Handle("DELETE /v1/tokens/{token}", token.Operate, a.revokeToken)
	a.Handle("GET /v1/accounts", token.Operate, a.listAccounts)
	a.Handle("POST /v1/accounts", token.Operate, a.createAccount)
	a.Handle("GET /v1/accounts/{account}", token.Browse, a.showAccount)
	a.Handle("PATCH /v1/accounts/{account}", token.Operate, a.changeAccount)
	a.Handle("PUT /v1/accounts/{account}/suspension", token.Operate, a.suspendAccount)
	a.Handle("DELETE /v1/accounts/{account}/suspension", token.Operate, a.suspendAccount)
	a.Handle("GET /v1/accounts/{account}/apps", token.Browse, a.listApps)
	a.Handle("GET /v1/accounts/{account}/usage", token.Browse, a.accountUsage)
	a.Handle("GET /v1/accounts/{account}/tokens", token.Administer, a.listAccountTokens)
	a.Handle("POST /v1/accounts/{account}/tokens", token.Administer, a.createAccountToken)
	a.Handle("DELETE /v1/accounts/{account}/tokens/{token}", token.Administer, a.revokeAccountToken)
	a.Handle("GET /v1/accounts/{account}/audit", token.Administer, a.readAudit)
	a.Handle("GET /v1/audit", token.Operate, a.readAudit)
	a.Handle("GET /v1/top", token.Operate, a.top)
	a.Handle("GET /v1/wakes", token.Operate, a.listWakes)
	a.Handle("GET /v1/caller", token.Browse, a.showCaller)
	a.Handle("GET /v1/apps", token.Browse, a.listApps)
	a.Handle("GET /v1/apps/{name}/wakes", token.View, a.listAppWakes)
	a.Handle("GET /v1/apps/{name}/logs", token.Inspect, a.logs)
	a.Handle("GET /v1/apps/{name}/requests", token.Inspect, a.requestLog)
	a.Handle("POST /v1/apps/{name}/builds", token.Change, a.build)
	a.Handle("POST /v1/apps/{name}/abandon", token.Destroy, a.abandon)
	a.Handle("GET /v1/apps/{name}/domains", token.View, a.listDomains)
	a.Handle("PUT /v1/apps/{name}/domains/{host}", token.Change, a.addDomain)
	a.Handle("DELETE /v1/apps/{name}/domains/{host}", token.Change, a.removeDomain)

	a.handleAtHome("GET /v1/apps/{name}", token.View, nil, a.status)
	a.handleAtHome("GET /v1/apps/{name}/usage", token.View, needsLevelSeven, a.usage)
	a.handleAtHome("DELETE /v1/apps/{name}", token.Destroy, a.noteIfDeleted, a.destroy)
	a.handleAtHome("POST /v1/apps/{name}/sleep", token.Change, nil, a.sleep)
	a.handleAtHome("PUT /v1/apps/{name}/suspension", token.Operate, needsLevelSeven, a.suspend)
	a.handleAtHome("DELETE /v1/apps/{name}/suspension", token.Operate, needsLevelSeven, a.suspend)
	a.handleAtHome("POST /v1/apps/{name}/move", token.Change, nil, a.move)
	a.handleAtHome("GET /v1/apps/{name}/releases", token.Inspect, nil, a.releases)
	a.handleAtHome("POST /v1/apps/{name}/releases", token.Change, a.createForDeploy, a.deploy)
	a.handleAtHome("POST /v1/apps/{name}/run", token.Console, nil, a.run)
	a.handleAtHome(dumpPattern, token.Inspect, nil, a.dumpDatabase)
	a.handleAtHome(dataPattern, token.Inspect, nil, a.archiveData)
	a.handleAtHome("GET /v1/apps/{name}/points", token.View, nil, a.history)
	a.handleAtHome("POST /v1/apps/{name}/points", token.Change, nil, a.mark)
	a.handleAtHome("GET /v1/apps/{name}/rewind", token.Change, nil, a.previewRewind)
	a.handleAtHome("POST /v1/apps/{name}/unarchive", token.Operate, a.createToUnarchive, a.unarchive)
	a.handleAtHome("POST /v1/apps/{name}/rewind", token.Change, nil, a.rewind)
	a.handleAtHome("POST /v1/apps/{name}/points/present", token.Change, nil, a.markForFork)
	a.handleAtHome("POST /v1/apps/{name}/origin", token.Change, a.createFork, a.fork)
	a.handleAtHome("POST /v1/apps/{name}/restore", token.Change, prepareRestore, a.restore)
	a.handleAtHome("POST /v1/apps/{name}/database/upgrade", token.Change, needsLevelSeven, a.upgradeDatabase)
	a.handleAtHome(tunnelPattern, token.Console, nil, a.tunnel)
}

func (a *API) servePeers() {
	a.handleForwarded("GET /logs/{id}", a.serveLogs)
	a.handleForwarded("GET /requests/{id}", a.serveRequests)
	peer.Handle(a.peers, checkupCall, a.serveCheckup)
	peer.Handle(a.peers, vitalsCall, a.serveVitals)
	peer.Handle(a.peers, fateCall, a.serveFate)
	peer.Handle(a.peers, summariesCall, a.serveSummaries)
	peer.Handle(a.peers, prepareRebootCall, a.servePrepareReboot)
	peer.Handle(a.peers, forgetRebootCall, a.serveForgetReboot)
	peer.Handle(a.peers, undoCreateCall, a.serveUndoCreate)
	peer.Handle(a.peers, standingCall, a.serveStanding)
	peer.Handle(a.peers, bookCall, a.serveBook)
	peer.Handle(a.peers, topCall, a.serveTop)
	peer.Handle(a.peers, wakesCall, a.serveWakes)
	fromPeers, listener := a.server(a.forwarded), a.peers.ListenForSessions(forwardService)
	go func() { _ = fromPeers.Serve(listener) }() // until the transport is closed
}

// Server returns a new server for clients.
func (a *API) Server() *http.Server { return a.server(refusingUncleanPaths(a.public)) }

// refusingUncleanPaths keeps the mux from redirecting a call, with its method, to another route.
func refusingUncleanPaths(mux http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := client.CheckPath(r.URL.Path); err != nil && r.URL.Path != "/" {
			writeJSON(w, http.StatusBadRequest, badRequest(err))
			return
		}
		mux.ServeHTTP(w, r)
	})
}

func (a *API) server(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler, ReadHeaderTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute,
		BaseContext: func(net.Listener) context.Context { return a.Cluster.Context() },
		ErrorLog:    slog.NewLogLogger(a.Logger.Handler(), slog.LevelWarn),
	}
}

// Handle adds a call for the tokens that allow its action. A {name} in the pattern is an app's name,
// and the handler must find that app by namedApp. Likewise for {account} and namedAccount.
func (a *API) Handle(pattern string, needs token.Action, handler Handler) {
	if handler = gatheringEvents(handler); isAudited(pattern, needs) {
		handler = a.audited(handler)
	}
	handler, a.routes[pattern] = a.outlastingStop(pattern, handler), needs
	a.public.Handle(pattern, a.answering(a.authorized(needs, func(w http.ResponseWriter, r *http.Request) error {
		if name := r.PathValue("name"); name != "" {
			if err := app.CheckName(name); err != nil {
				return badRequest(err)
			} else if err := a.refuseOthersApp(r); err != nil {
				return err
			}
		}
		return handler(w, r)
	})))
}

// HandleOpen adds something that needs no token, such as a page that asks for one.
func (a *API) HandleOpen(pattern string, handler http.Handler) { a.public.Handle(pattern, handler) }

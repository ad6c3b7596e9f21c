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
	"tidewell/internal/cluster/peer"
	"tidewell/internal/front/domain"
	"tidewell/internal/front/route"
	"tidewell/internal/front/upstream"
	"tidewell/internal/host"
	"tidewell/internal/stack"
	"tidewell/internal/stack/archive"
	"tidewell/internal/stack/bundle"
	"tidewell/internal/store/bucket"
	"tidewell/internal/user/client"
)

// Options connects the API to its node.
type Options struct {
	Cluster *cluster.Cluster
	Stacks  *stack.Manager
	Host    *host.Host
	Bundles *bundle.Store
	Builder *build.Builder
	Router  *route.Router
	Domains *domain.Keeper
	// CheckNewHost fails for a host name at which a new app could not be served.
	CheckNewHost func(host string) error
	// Archiver is nil on a node that uploads nothing. OpenArchive takes "" for the node's own.
	Archiver    *archive.Archiver
	OpenArchive func(location string) (*bucket.Bucket, error)
	// Token may do everything.
	Token  string
	Logger *slog.Logger
}

// API is one node's API.
type API struct {
	Options
	peers     *peer.Transport
	homes     *upstream.Peers
	creations *creations
	// uploaded is by token, and tried by app: the bundles of its deploys, failed ones too.
	calls, uploads, builds, logReads turns
	orders                           orders
	expiring                         sync.Map // the IDs that WatchExpiry watches
	lastOrigins                      atomic.Pointer[readOrigins]
	// public takes clients' requests, and forwarded those from other nodes.
	public, forwarded *http.ServeMux
}

// Handler serves a call. If it fails before it has answered, the error is the answer.
type Handler func(http.ResponseWriter, *http.Request) error

// New returns an API that already serves other nodes. Server serves clients.
func New(opts Options) *API {
	opts.Logger = cmp.Or(opts.Logger, slog.Default())
	a := &API{Options: opts, peers: opts.Cluster.Peers, public: http.NewServeMux(), forwarded: http.NewServeMux()}
	a.homes = upstream.NewPeers(a.peers, forwardService)
	a.creations = newCreations(runtime.NumCPU())

	a.Handle("GET /v1/nodes", a.listNodes)
	a.Handle(drainPattern, a.drain)
	a.Handle("DELETE /v1/nodes/{node}/drain", a.drain)
	a.Handle("POST /v1/nodes/{node}/prepare-reboot", a.prepareReboot)
	a.Handle("DELETE /v1/nodes/{node}", a.removeNode)
	a.Handle("GET /v1/stranded", a.listStranded)
	a.Handle("POST /v1/stranded/recover", a.recoverStranded)
	a.Handle("GET /v1/forks", a.listForks)
	a.Handle("POST /v1/forks/{fork}/open", a.openFork)
	a.Handle("DELETE /v1/forks/{fork}", a.dropFork)
	a.Handle("POST /v1/archive/list", a.listArchive)
	a.Handle("POST /v1/archive/tokens", a.restoreTokens)
	a.Handle(uploadPattern, a.upload)
	a.Handle("GET /v1/tokens", a.listTokens)
	a.Handle("POST /v1/tokens", a.createToken)
	a.Handle("DELETE /v1/tokens/{token}", a.revokeToken)
	a.Handle("GET /v1/wakes", a.listWakes)
	a.Handle("GET /v1/apps", a.listApps)
	a.Handle("GET /v1/apps/{name}/logs", a.logs)
	a.Handle("POST /v1/apps/{name}/builds", a.build)
	a.Handle("POST /v1/apps/{name}/abandon", a.abandon)
	a.Handle("GET /v1/apps/{name}/domains", a.listDomains)
	a.Handle("PUT /v1/apps/{name}/domains/{host}", a.addDomain)
	a.Handle("DELETE /v1/apps/{name}/domains/{host}", a.removeDomain)

	a.handleAtHome("GET /v1/apps/{name}", nil, a.status)
	a.handleAtHome("DELETE /v1/apps/{name}", a.noteIfDeleted, a.destroy)
	a.handleAtHome("POST /v1/apps/{name}/sleep", nil, a.sleep)
	a.handleAtHome("POST /v1/apps/{name}/move", nil, a.move)
	a.handleAtHome("GET /v1/apps/{name}/releases", nil, a.releases)
	a.handleAtHome("POST /v1/apps/{name}/releases", a.createForDeploy, a.deploy)
	a.handleAtHome("POST /v1/apps/{name}/run", nil, a.run)
	a.handleAtHome(dumpPattern, nil, a.dumpDatabase)
	a.handleAtHome(dataPattern, nil, a.archiveData)
	a.handleAtHome("GET /v1/apps/{name}/points", nil, a.history)
	a.handleAtHome("POST /v1/apps/{name}/points", nil, a.mark)
	a.handleAtHome("GET /v1/apps/{name}/rewind", nil, a.previewRewind)
	a.handleAtHome("POST /v1/apps/{name}/unarchive", a.createToUnarchive, a.unarchive)
	a.handleAtHome("POST /v1/apps/{name}/rewind", nil, a.rewind)
	a.handleAtHome("POST /v1/apps/{name}/points/present", nil, a.markForFork)
	a.handleAtHome("POST /v1/apps/{name}/origin", a.createFork, a.fork)
	a.handleAtHome("POST /v1/apps/{name}/restore", prepareRestore, a.restore)
	a.handleAtHome(tunnelPattern, nil, a.tunnel)

	a.handleForwarded("GET /logs/{id}", a.serveLogs)
	peer.Handle(a.peers, fateCall, a.serveFate)
	peer.Handle(a.peers, summariesCall, a.serveSummaries)
	peer.Handle(a.peers, prepareRebootCall, a.servePrepareReboot)
	peer.Handle(a.peers, undoCreateCall, a.serveUndoCreate)
	peer.Handle(a.peers, wakesCall, a.serveWakes)
	fromPeers, listener := a.server(a.forwarded), a.peers.ListenForSessions(forwardService)
	go func() { _ = fromPeers.Serve(listener) }() // until the transport is closed
	return a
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

// Handle adds a call behind the token. A {name} in the pattern is an app's name.
func (a *API) Handle(pattern string, handler Handler) {
	handler = a.outlastingStop(pattern, handler)
	a.public.Handle(pattern, a.answering(a.authorized(func(w http.ResponseWriter, r *http.Request) error {
		if name := r.PathValue("name"); name != "" {
			if err := app.CheckName(name); err != nil {
				return badRequest(err)
			}
		}
		return handler(w, r)
	})))
}

// HandleOpen adds something that needs no token, such as a page that asks for one.
func (a *API) HandleOpen(pattern string, handler http.Handler) { a.public.Handle(pattern, handler) }

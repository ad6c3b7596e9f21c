package node

import (
	"net/netip"
	"time"

	"tidewell/internal/build"
	"tidewell/internal/front/certs"
	"tidewell/internal/host/service"
)

// Config is the flags of `tidewell node`.
type Config struct {
	Dir  string   `required:"" type:"path" help:"Folder for everything this node stores."`
	HTTP string   `name:"http" default:":80" help:"Address of the proxy."`
	API  string   `name:"api" default:"127.0.0.1:7070" help:"Address of the API."`
	Peer string   `default:":7071" help:"Address that other nodes connect to."`
	Join []string `placeholder:"ADDR" help:"Peer addresses of up to three seed nodes. Give every node the same list. Without it, a node takes no members."`

	Name      string `help:"This node's name. Default: the host name and peer port."`
	Advertise string `placeholder:"ADDR" help:"Peer address to give to other nodes, if not --peer."`
	Machine   string `help:"Nodes with the same machine hold different stacks' replicas. Default: the host name."`
	Zone      string `help:"Failure domain above the machine."`
	Domain    string `default:"localhost" help:"Apps are served at NAME.DOMAIN."`

	ProofDNS netip.AddrPort `name:"proof-dns" placeholder:"IP:PORT" help:"Name server to ask whether an account controls a domain. Default: the system's."`

	KeyFile   string `type:"path" help:"File with the cluster key. Default: DIR/key, which a node that founds a cluster makes. While the key is changed, the new one is beside it in FILE.next."`
	TokenFile string `type:"path" help:"File with the API token. Default: one derived from the key, written to DIR/token."`

	// Archive lets apps outlive the cluster. It is off because it needs a store and a key. Turn it on wherever data matters: see journal/design/archive.md.
	Archive        string `placeholder:"URL" help:"Upload every app's points to s3://BUCKET/PREFIX?endpoint=URL, or to a folder."`
	ArchiveKeyFile string `type:"path" help:"File with the key that encrypts the archive. Keep a copy outside the cluster."`

	HTTPS  string       `name:"https" placeholder:"ADDR" help:"Address of the proxy for HTTPS. Default: none."`
	APITLS bool         `name:"api-tls" help:"Serve the API over TLS, with a --tls-cert."`
	Certs  certs.Config `embed:""`

	Remove             []string      `placeholder:"ID" help:"Give these nodes up for good, as tidewell remove does. For a node that cannot start because its neighbours are lost."`
	RepairAfter        time.Duration `default:"5m" help:"How long a node may be down before its replicas are replaced. A wide outage is waited out for a day."`
	DemoteAfter        time.Duration `default:"5m" help:"How long a node may be down before it loses its votes. The other two replicas can then reboot without it."`
	RenewWithin        time.Duration `default:"24h" help:"How soon after a package update apps and sleeping stacks run the new files. 0 leaves all on the old ones."`
	RenewServersWithin time.Duration `default:"720h" help:"The same for the PostgreSQL and Redis of a stack that is never unused for 10 minutes, whose requests then wait for their boot."`
	BootRest           time.Duration `default:"1m" env:"TIDEWELL_BOOT_REST" help:"How long a stack runs after a boot without a visitor, so that its runtime's chores do not fall into its next wake."`
	ShutdownGrace      time.Duration `default:"80s" help:"How long SIGTERM may take to put stacks to sleep and hand them over."`

	Programs     Programs       `embed:""`
	Builds       build.Config   `embed:""`
	Share        []string       `type:"path" placeholder:"PATH" help:"Folders and files that every app may read, beside the system's own."`
	AllowRange   []netip.Prefix `placeholder:"CIDR" help:"Private addresses that apps may connect to."`
	TrustedProxy []netip.Prefix `placeholder:"CIDR" help:"Clients whose X-Forwarded-* headers are believed."`
	NoCgroups    bool           `help:"Leave cgroups alone: no limits on apps' memory, CPU or processes."`
	NoStandby    bool           `help:"Keep no second copy of images: half the disk, but a takeover is a cold start."`
	EagerRestore bool           `help:"Load whole images before they run. Slower; for comparison."`
	TraceWakes   string         `type:"path" placeholder:"DIR" help:"Record the pages that each wake touches, for 'tidelab replay'. Much slower."`
	SandboxPool  int            `help:"Sandboxes made ahead of time. 0 is the default number, -1 none."`

	LogLevel string `default:"info" enum:"debug,info,warn,error" help:"Least level of the node's own log: ${enum}."`
	// LogDrain is off because it needs a receiver. Turn it on to keep more than each app's last lines: see journal/design/request-log.md.
	LogDrain string `env:"TIDEWELL_LOG_DRAIN" placeholder:"URL" help:"Also POST this node's log, and its apps' output and requests, there as lines of JSON."`
	Profile  string `placeholder:"ADDR" help:"Serve Go's profiler at this address, without a token."`
}

// Programs is the flags that say where the database and the cache are installed.
type Programs struct {
	PostgresBin string   `type:"path" help:"Folder with postgres and initdb, if not in the usual place."`
	RedisServer string   `type:"path" help:"Path of redis-server, if not in the usual place."`
	Extensions  []string `default:"vector,postgis" placeholder:"NAME" help:"PostgreSQL extensions that apps may create where installed, beside the trusted ones (default: vector,postgis). Every database loads pg_stat_statements if it is listed."`
}

// Paths returns the flags as the host takes them.
func (p Programs) Paths() service.Programs { return service.Programs(p) }

package client

import (
	"context"
	"net/http"
	"net/url"

	"tidewell/internal/engine/platform"
)

// Vitals is what only a node itself can tell. It is zero for one that does not answer.
type Vitals struct {
	Version         string `json:"version,omitempty"`
	Kernel          string `json:"kernel,omitempty"`
	FreeDiskBytes   int64  `json:"free_disk_bytes,omitempty"`
	FreeMemoryBytes int64  `json:"free_memory_bytes,omitempty"`
	// Postgres lists its major versions, with commas between them.
	Postgres string `json:"postgres,omitempty"`
	// Key and NextKey are fingerprints of the cluster keys that it takes.
	Key     string `json:"key,omitempty"`
	NextKey string `json:"next_key,omitempty"`
}

// NodesWithVitals is Nodes, but asks each of them.
func (c *Client) NodesWithVitals(ctx context.Context, q NodeQuery) ([]Node, error) {
	all, err := list[Node](ctx, c, "/nodes", q.Paging, url.Values{"state": {q.State}, "zone": {q.Zone}, "vitals": {"true"}})
	return all.Items, err
}

// Checkup says whether the cluster can do without some nodes, all at once.
type Checkup struct {
	// Nodes are in the order of the question.
	Nodes []NodeCheckup `json:"nodes"`
	// Down has the IDs of all nodes that are.
	Down  []string `json:"down"`
	Forks int      `json:"forks"`
}

// NodeCheckup is one node's part of a Checkup.
type NodeCheckup struct {
	// Silence says why the rest is missing. Replaced is the case that another node has its address.
	Silence  string `json:"silence,omitempty"`
	Replaced bool   `json:"replaced,omitempty"`
	// Run changes with each start of the node, and Boot with each of its machine.
	Run  string `json:"run"`
	Boot string `json:"boot"`
	// AfterReboot says that this run began without what the node keeps in its machine's memory, as in a new container too.
	AfterReboot bool `json:"after_reboot,omitempty"`
	// Stopping says that it has been told to stop.
	Stopping bool              `json:"stopping,omitempty"`
	Platform platform.Platform `json:"platform"`
	// Obstacles counts the apps and shards that need it or lack a copy, and Obstacle describes one.
	Obstacles int    `json:"obstacles"`
	Obstacle  string `json:"obstacle,omitempty"`
	// Partners has the IDs of the nodes that share an app or a shard with it.
	Partners []string `json:"partners,omitempty"`
	// Apps counts those that have a replica on it.
	Apps int `json:"apps,omitempty"`
	// Failing names the failing apps that have a replica on it.
	Failing []string `json:"failing,omitempty"`
	// Starting names the apps that it is waking or booting.
	Starting []string `json:"starting,omitempty"`
	// Crashed names the failing ones that had come up, and Unsteady the apps that are well now, but have crashed twice on it in the last five minutes.
	Crashed  []string `json:"crashed,omitempty"`
	Unsteady []string `json:"unsteady,omitempty"`
}

// Checkup takes the nodes' IDs. It changes nothing, and wakes no app.
func (c *Client) Checkup(ctx context.Context, ids []string) (Checkup, error) {
	return call[Checkup](ctx, c, http.MethodPost, "/checkup", ids)
}

// BriefCheckup leaves out the obstacles and partners, for which each node has to ask many others.
func (c *Client) BriefCheckup(ctx context.Context, ids []string) (Checkup, error) {
	return call[Checkup](ctx, c, http.MethodPost, "/checkup?brief=true", ids)
}

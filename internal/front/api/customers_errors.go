package api

import (
	"cmp"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"tidewell/internal/cluster/member"
	"tidewell/internal/front/client"
	"tidewell/internal/peer"
)

// explainingWriter takes along how its caller is to be told of an error, for one that ends a stream.
type explainingWriter struct {
	http.ResponseWriter
	explain func(error) *client.Error
}

func (w explainingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// explainFor is explain for the caller to whom w writes.
func explainFor(w http.ResponseWriter, err error) error {
	for err != nil {
		switch outer := w.(type) {
		case explainingWriter:
			return outer.explain(err)
		case interface{ Unwrap() http.ResponseWriter }:
			w = outer.Unwrap()
		default:
			return explain(err)
		}
	}
	return nil
}

// explainToCustomer leaves out the details of an outage, and the nodes' addresses and files. The node's log has them.
func (a *API) explainToCustomer(err error) *client.Error {
	explained := *explain(err)
	if at := slices.IndexFunc(outages, func(kind error) bool { return errors.Is(err, kind) }); at >= 0 && explained.Status == http.StatusServiceUnavailable {
		return failure(explained.Status, "%v; try again, and tell the operator if this lasts", outages[at])
	}
	if remote, ok := errors.AsType[*peer.RemoteError](err); ok { // no app's output is in one, and its node's folder is not known
		explained.Message = strings.ReplaceAll(explained.Message, remote.Message, absolutePath.ReplaceAllString(remote.Message, "${1}"+hiddenFile))
	}
	var nodes []member.Node
	if a.Cluster != nil {
		nodes = a.Cluster.Members.All()
	}
	explained.Message = withoutNodes(explained.Message, a.Dir, nodes)
	return &explained
}

const hiddenFile, hiddenAddress = "(a node's file)", "(a node)"

var (
	absolutePath = regexp.MustCompile(`(^|[\s"'(=])/[^\s"':;,)]+`)
	hostAndPort  = regexp.MustCompile(`(?:\[[^\s\]]+\]|[\w.-]+):\d+`)
)

// withoutNodes leaves all other paths and addresses, which may be in the app's own words.
func withoutNodes(text, dir string, nodes []member.Node) string {
	const cgroups = `/sys/fs/cgroup/[^\s"':;,)]*tidewell[^\s"':;,)/]*` // an app sees its own at the top
	folders := strings.TrimSuffix(cgroups+"|"+regexp.QuoteMeta(dir), "|")
	text = regexp.MustCompile(`(^|[\s"'(=])(?:`+folders+`)(?:/[^\s"':;,)]*|\b)`).ReplaceAllString(text, "${1}"+hiddenFile)
	hidden := map[string]bool{}
	for _, node := range nodes {
		for _, address := range []string{node.PeerAddr, node.APIAddr, node.HTTPAddr} {
			host, _, _ := net.SplitHostPort(address)
			if ip, _ := netip.ParseAddr(host); ip.IsLoopback() || ip.IsUnspecified() { // as the app's servers are
				host = ""
			}
			hidden[cmp.Or(host, address)] = true
		}
	}
	return hostAndPort.ReplaceAllStringFunc(text, func(address string) string {
		if host, _, err := net.SplitHostPort(address); err == nil && (hidden[host] || hidden[address]) {
			return hiddenAddress
		}
		return address
	})
}

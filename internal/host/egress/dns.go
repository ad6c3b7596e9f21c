package egress

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	maxQueries       = 4096 // at once; more are dropped, and the app's resolver asks again
	maxQueriesOut    = 256  // each takes a descriptor; the rest wait their turn
	maxDatagramBytes = 4096
	queryTimeout     = 2 * time.Second  // for each name server
	turnTimeout      = 10 * time.Second // by which a resolver has given up
	dnsPort          = 53
)

func (g *Gateway) answerQueries() {
	buffer := make([]byte, maxDatagramBytes)
	for {
		n, from, err := g.resolver.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		select {
		case g.queries <- struct{}{}:
		default:
			continue
		}
		query := bytes.Clone(buffer[:n])
		g.workers.Go(func() {
			defer func() { <-g.queries }()
			respond := g.resolve
			if err := g.opts.Gate(g.ctx); errors.Is(err, ErrOff) {
				g.opts.Logf("a name was not looked up: %v", err)
				respond = refuse
			} else if err != nil {
				return
			}
			if answer := respond(query); answer != nil {
				_, _ = g.resolver.WriteToUDPAddrPort(answer, from)
			}
		})
	}
}

const codeAt, serverFailure, notImplemented, refused = 3, 2, 4, 5

// ErrOff, from the gate, has a query refused at once, where it would time out.
var ErrOff = errors.New("outbound traffic is off")

func refuse(query []byte) []byte {
	const isAnswer = 0x80
	if len(query) <= codeAt {
		return nil
	}
	query[codeAt-1], query[codeAt] = query[codeAt-1]|isAnswer, refused
	return query
}

// resolve goes on to the next server where the C library would, since the app knows only of this one.
func (g *Gateway) resolve(query []byte) (last []byte) {
	select {
	case g.queriesOut <- struct{}{}:
		defer func() { <-g.queriesOut }()
	case <-time.After(turnTimeout):
		return nil
	case <-g.ctx.Done():
		return nil
	}
	for _, server := range g.nameServers() {
		answer, err := g.ask(server, query)
		if err != nil {
			continue
		}
		if last = answer; len(answer) <= codeAt || !slices.Contains([]byte{serverFailure, notImplemented, refused}, answer[codeAt]&0xf) {
			break
		}
	}
	return last
}

func (g *Gateway) ask(server netip.AddrPort, query []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(g.ctx, queryTimeout)
	defer cancel()
	conn, err := g.opts.Dial(ctx, "udp", server.String())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	if _, err := conn.Write(query); err != nil {
		return nil, err
	}
	answer := make([]byte, maxDatagramBytes)
	n, err := conn.Read(answer)
	return answer[:n], err
}

func (g *Gateway) nameServers() []netip.AddrPort {
	if len(g.opts.NameServers) > 0 {
		return g.opts.NameServers
	}
	config, _ := os.ReadFile("/etc/resolv.conf") // without it, the default below holds
	return parseNameServers(string(config))
}

func parseNameServers(config string) []netip.AddrPort {
	var servers []netip.AddrPort
	for line := range strings.Lines(config) {
		if words := strings.Fields(line); len(words) >= 2 && words[0] == "nameserver" {
			if addr, err := netip.ParseAddr(words[1]); err == nil {
				servers = append(servers, netip.AddrPortFrom(addr, dnsPort))
			}
		}
	}
	if len(servers) == 0 {
		return []netip.AddrPort{netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), dnsPort)}
	}
	return servers
}

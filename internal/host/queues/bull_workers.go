package queues

import (
	"context"
	"encoding/base64"
	"regexp"
	"strconv"
	"strings"
)

// bullWorker matches the name that a Worker gives its connection: the prefix, the queue in base64, and perhaps a name of its own.
var bullWorker = regexp.MustCompile(` name=(\S+?):([A-Za-z0-9+/]{2,}=*)(?::w:\S*)? `)

// bullWorkers notes the processes that take from a queue in this database. An empty queue has no key but its meta.
func (r *reader) bullWorkers(ctx context.Context) error {
	clients, err := r.ClientList(ctx).Result()
	var owners map[int][]int
	for client := range strings.Lines(clients) {
		name := bullWorker.FindStringSubmatch(client)
		if name == nil {
			continue
		}
		queue, _ := base64.StdEncoding.DecodeString(name[2])
		if r.Exists(ctx, name[1]+":"+string(queue)+":meta").Val() == 0 {
			continue
		}
		if owners == nil {
			owners = r.workers.PortOwners()
		}
		if pids := owners[portOf(client)]; len(pids) > 0 {
			r.Takers = append(r.Takers, pids[0])
		}
	}
	return err
}

func portOf(client string) (port int) {
	if match := clientPort.FindStringSubmatch(client); match != nil {
		port, _ = strconv.Atoi(match[1])
	}
	return port
}

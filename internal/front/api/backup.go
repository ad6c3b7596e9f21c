package api

import (
	"context"
	"net/http"
	"strconv"

	"tidewell/internal/host"
	"tidewell/internal/stack"
	"tidewell/internal/user/client"
)

func (a *API) dumpDatabase(w http.ResponseWriter, call stackCall) error {
	return a.serveGuest(w, call, func(ctx context.Context, guest stack.Guest, s streams) (client.End, error) {
		about, err := guest.DumpDatabase(ctx, s.out, s.errs)
		return client.End{Dump: about}, err
	})
}

func (a *API) archiveData(w http.ResponseWriter, call stackCall) error {
	return a.serveGuest(w, call, func(ctx context.Context, guest stack.Guest, s streams) (client.End, error) {
		return client.End{}, guest.ArchiveData(ctx, call.URL.Query().Get("cluster"), s.out)
	})
}

func (a *API) restore(w http.ResponseWriter, call stackCall) error {
	given := call.URL.Query().Get("data_bytes")
	dataBytes, err := strconv.ParseInt(given, 10, 64)
	if err != nil || dataBytes < 0 {
		return failure(http.StatusBadRequest, "data_bytes is %q: give the length of the archive of /data, or 0", given)
	}
	return a.serveGuest(w, call, func(ctx context.Context, guest stack.Guest, s streams) (client.End, error) {
		return client.End{}, guest.LoadBackup(ctx, host.Backup{Input: s.in, DataBytes: dataBytes, Notes: s.errs})
	})
}

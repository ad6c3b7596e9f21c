package api

import (
	"context"
	"net/http"
	"strconv"

	"tidewell/internal/host"
	"tidewell/internal/stack"
)

func (a *API) dumpDatabase(w http.ResponseWriter, call stackCall) error {
	return a.serveGuest(w, call, func(ctx context.Context, guest stack.Guest, s streams) (int, error) {
		return 0, guest.DumpDatabase(ctx, s.out, s.errs)
	})
}

func (a *API) archiveData(w http.ResponseWriter, call stackCall) error {
	return a.serveGuest(w, call, func(ctx context.Context, guest stack.Guest, s streams) (int, error) {
		return 0, guest.ArchiveData(ctx, s.out)
	})
}

func (a *API) restore(w http.ResponseWriter, call stackCall) error {
	given := call.URL.Query().Get("data_bytes")
	dataBytes, err := strconv.ParseInt(given, 10, 64)
	if err != nil || dataBytes < 0 {
		return failure(http.StatusBadRequest, "data_bytes is %q: give the length of the archive of /data, or 0", given)
	}
	return a.serveGuest(w, call, func(ctx context.Context, guest stack.Guest, s streams) (int, error) {
		return 0, guest.LoadBackup(ctx, host.Backup{Input: s.in, DataBytes: dataBytes, Notes: s.errs})
	})
}

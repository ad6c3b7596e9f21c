package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"

	"tidewell/internal/app"
	"tidewell/internal/host"
	"tidewell/internal/stack"
	"tidewell/internal/user/client"
)

func (a *API) dumpDatabase(w http.ResponseWriter, call stackCall) error {
	return a.serveGuest(w, call, func(ctx context.Context, guest stack.Guest, s streams) (client.End, error) {
		about, err := guest.DumpDatabase(ctx, s.out, s.errs)
		if errors.Is(err, host.ErrMigrated) {
			err = failure(client.StatusMigrated, "%v", err)
		}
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
	var settings map[string]string
	err = json.Unmarshal([]byte(cmp.Or(call.URL.Query().Get("role_settings"), "{}")), &settings)
	if err = cmp.Or(err, app.CheckRoleSettings(settings)); err != nil {
		return failure(http.StatusBadRequest, "bad role_settings: %v", err)
	}
	return a.serveGuest(w, call, func(ctx context.Context, guest stack.Guest, s streams) (client.End, error) {
		return client.End{}, guest.LoadBackup(ctx, host.Backup{Input: s.in, DataBytes: dataBytes, RoleSettings: settings, Notes: s.errs})
	})
}

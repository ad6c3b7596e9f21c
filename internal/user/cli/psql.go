package cli

import (
	"context"
	"path/filepath"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
)

type psqlVerb struct {
	App  appArg   `embed:""`
	Args []string `arg:"" optional:"" sep:"none" help:"Arguments for psql."`
}

var psql = dataTool{
	part: app.DB, program: "psql", debianName: "postgresql-client", socketName: ".s.PGSQL.5432",
	args: func(socket string) []string {
		return []string{"-h", filepath.Dir(socket), "-p", "5432", "-U", client.DatabaseName, "-d", client.DatabaseName}
	},
}

func (v *psqlVerb) Run(ctx context.Context, api *client.Client) error {
	return psql.run(ctx, api, v.App.Name, v.Args)
}

package cli

import (
	"context"

	"tidewell/internal/app"
	"tidewell/internal/front/client"
)

type redisVerb struct {
	App  appArg   `embed:""`
	Args []string `arg:"" optional:"" sep:"none" help:"Arguments for redis-cli."`
}

var redisCLI = dataTool{
	part: app.Cache, program: "redis-cli", debianName: "redis-tools", socketName: "redis.sock",
	args: func(socket string) []string { return []string{"-s", socket} },
}

func (v *redisVerb) Run(ctx context.Context, api *client.Client) error {
	return redisCLI.run(ctx, api, v.App.Name, v.Args)
}

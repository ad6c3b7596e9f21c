package cli

import (
	"context"
	"fmt"
	"os"

	"tidewell/internal/user/client"
)

type drainVerb struct {
	Node string `arg:"" help:"The node's name."`
	Undo bool   `help:"Let the node take replicas again."`
}

func (v *drainVerb) Run(ctx context.Context, api *client.Client) error {
	if v.Undo {
		return api.Undrain(ctx, v.Node)
	}
	if err := api.Drain(ctx, v.Node, os.Stderr); err != nil {
		return err
	}
	fmt.Println(v.Node, "holds nothing, and can be stopped")
	return nil
}

type prepareRebootVerb struct {
	Node string `arg:"" help:"The node's name."`
}

func (v *prepareRebootVerb) Run(ctx context.Context, api *client.Client) error {
	if err := api.PrepareReboot(ctx, v.Node, os.Stderr); err != nil {
		return err
	}
	fmt.Println(v.Node, "can be rebooted; until it restarts, its apps boot for each wake")
	return nil
}

package cli

import (
	"context"
	"fmt"
	"os"

	"tidewell/internal/front/client"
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
	Stop bool   `xor:"undo" help:"Stop the apps cleanly and keep no images, so that each boots."`
	Undo bool   `xor:"undo" help:"No reboot is coming: let the node renew its apps again."`
}

func (v *prepareRebootVerb) Run(ctx context.Context, api *client.Client) error {
	if v.Undo {
		return api.UndoPrepareReboot(ctx, v.Node)
	}
	prepare := api.PrepareReboot
	if v.Stop {
		prepare = api.StopForReboot
	}
	if err := prepare(ctx, v.Node, os.Stderr); err != nil {
		return err
	}
	fmt.Println(v.Node, "can be rebooted")
	return nil
}

package cli

import (
	"context"
	"fmt"
	"strings"

	"tidewell/internal/front/client"
)

type removeVerb struct {
	Nodes   []string    `arg:"" name:"node" help:"The nodes' names or IDs."`
	Consent consentFlag `embed:""`
}

func (v *removeVerb) Run(ctx context.Context, api *client.Client) error {
	names := strings.Join(v.Nodes, " ")
	warning := "This gives up all data on " + names + ", for good. Switch each machine off first: one that is\n" +
		"only cut off can go on serving its own clients, and whatever it accepts is lost."
	if err := v.Consent.confirm(ctx, names, warning); err != nil {
		return err
	}
	for _, node := range v.Nodes {
		if err := api.RemoveNode(ctx, node); err != nil {
			return err
		}
		fmt.Println(node, "is removed, and can return only as a new node")
	}
	return nil
}

package cli

import (
	"context"
	"fmt"

	"tidewell/internal/front/client"
)

type domainsVerb struct {
	List   domainsListVerb   `cmd:"" help:"Show the host names that were added."`
	Add    domainsAddVerb    `cmd:"" help:"Serve the app at a host name, from every node."`
	Remove domainsRemoveVerb `cmd:"" help:"Stop serving the app at a host name."`
}

type domainsListVerb struct {
	App    appArg   `embed:""`
	Format jsonFlag `embed:""`
}

func (v *domainsListVerb) Run(ctx context.Context, api *client.Client) error {
	hosts, err := api.Domains(ctx, v.App.Name)
	if err != nil {
		return err
	}
	return printList(v.Format, hosts, []string{"HOST"}, func(host string) []string { return []string{host} })
}

type domainsAddVerb struct {
	App  appArg `embed:""`
	Host string `arg:"" help:"The host name, such as shop.example.com."`
}

func (v *domainsAddVerb) Run(ctx context.Context, api *client.Client) error {
	if err := api.AddDomain(ctx, v.App.Name, v.Host); err != nil {
		return err
	}
	fmt.Printf("%s is served at %s: point its DNS records at any of the nodes\n", v.App.Name, v.Host)
	return nil
}

type domainsRemoveVerb domainsAddVerb

func (v *domainsRemoveVerb) Run(ctx context.Context, api *client.Client) error {
	if err := api.RemoveDomain(ctx, v.App.Name, v.Host); err != nil {
		return err
	}
	fmt.Printf("%s is no longer served at %s\n", v.App.Name, v.Host)
	return nil
}

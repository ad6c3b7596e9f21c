package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/docker/go-units"

	"tidewell/internal/app/procfile"
	"tidewell/internal/front/client"
)

type accountsVerb struct {
	Create accountsCreateVerb `cmd:"" help:"Make an account. It has no token yet."`
	Set    accountsSetVerb    `cmd:"" help:"Change an account's ceilings. Each app meets them at its next release."`
	Show   accountsShowVerb   `cmd:"" help:"Show an account's ceilings, and the record that proves its domains."`
	List   accountsListVerb   `cmd:"" help:"Show all accounts."`
}

type ceilingFlags struct {
	Apps         *int               `placeholder:"20" help:"The most apps that it may have, forks included."`
	MaxIdle      *procfile.Duration `placeholder:"1h" help:"The longest --idle of each app."`
	MaxMemory    *procfile.Size     `placeholder:"2G" help:"The highest --memory of each app."`
	MaxDisk      *procfile.Size     `placeholder:"10G" help:"The highest --disk of each app."`
	MaxCPUs      *float64           `name:"max-cpus" placeholder:"N" help:"The highest --cpus of each app. 0, the default, is no ceiling."`
	MaxProcesses *int               `placeholder:"1024" help:"The highest --processes of each app."`
}

func (f ceilingFlags) change() (change client.AccountChange) {
	change.Apps, change.CPUs, change.Processes = f.Apps, f.MaxCPUs, f.MaxProcesses
	if f.MaxIdle != nil {
		change.Idle = &f.MaxIdle.Duration
	}
	if f.MaxMemory != nil {
		change.MemoryBytes = &f.MaxMemory.Bytes
	}
	if f.MaxDisk != nil {
		change.DiskBytes = &f.MaxDisk.Bytes
	}
	return change
}

type accountsCreateVerb struct {
	Name     string       `arg:"" help:"The account's name."`
	Ceilings ceilingFlags `embed:""`
	Format   jsonFlag     `embed:""`
}

func (v *accountsCreateVerb) Run(ctx context.Context, api *client.Client) error {
	made, err := api.CreateAccount(ctx, client.NewAccount{Name: v.Name, AccountChange: v.Ceilings.change()})
	return printAccount(v.Format, made, err)
}

type accountsSetVerb accountsCreateVerb

func (v *accountsSetVerb) Run(ctx context.Context, api *client.Client) error {
	changed, err := api.ChangeAccount(ctx, v.Name, v.Ceilings.change())
	return printAccount(v.Format, changed, err)
}

type accountsShowVerb struct {
	Name   string   `arg:"" optional:"" help:"The account's name. Default: the token's own."`
	Format jsonFlag `embed:""`
}

func (v *accountsShowVerb) Run(ctx context.Context, api *client.Client) error {
	name := cmp.Or(v.Name, api.OwnAccount())
	if name == "" {
		return errors.New("this token belongs to no account: name one")
	}
	found, err := api.Account(ctx, name)
	return printAccount(v.Format, found, err)
}

type accountsListVerb struct {
	Paging client.Paging `embed:""`
	Format jsonFlag      `embed:""`
}

func (v *accountsListVerb) Run(ctx context.Context, api *client.Client) error {
	accounts, err := api.Accounts(ctx, v.Paging)
	if err != nil {
		return err
	}
	return printList(v.Format, accounts, []string{"NAME", "STATE", "APPS", "EACH AT MOST", "CREATED"}, func(a client.Account) []string {
		return []string{a.Name, describeStanding(a), describeApps(a), describeCeilings(a), a.Created.Format(time.DateTime)}
	})
}

func printAccount(format jsonFlag, a client.Account, err error) error {
	if err != nil {
		return err
	} else if format.JSON {
		return printJSON(a)
	}
	return printTable([][]string{
		{"name", a.Name}, {"state", describeStanding(a)}, {"created", a.Created.Format(time.DateTime)}, {"apps", describeApps(a)}, {"each at most", describeCeilings(a)},
		{"proof of a domain", "a TXT record at _tidewell.DOMAIN with " + a.DomainProof},
	})
}

func describeApps(a client.Account) string { return fmt.Sprintf("%d of %d", a.Apps, a.Ceilings.Apps) }

func describeCeilings(a client.Account) string {
	limits, cpus := a.Ceilings.Limits, "any"
	if limits.CPUs != 0 {
		cpus = strconv.FormatFloat(limits.CPUs, 'g', -1, 64)
	}
	return fmt.Sprintf("idle %v, memory %s, disk %s, cpus %s, processes %d",
		a.Ceilings.Idle, units.BytesSize(float64(limits.MemoryBytes)), units.BytesSize(float64(limits.DiskBytes)), cpus, limits.Processes)
}

package cli

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"tidewell/internal/front/token"
	"tidewell/internal/user/client"
	"tidewell/internal/user/procfile"
)

type tokensVerb struct {
	Create tokensCreateVerb `cmd:"" help:"Make a token and print it. It is shown only this once."`
	List   tokensListVerb   `cmd:"" help:"Show the tokens and what each allows."`
	Set    tokensSetVerb    `cmd:"" help:"Change a token's ceilings. Its apps keep the settings that they have."`
	Revoke tokensRevokeVerb `cmd:"" help:"End a token, on every node at once."`
}

type ceilingFlags struct {
	Memory    *procfile.Size     `placeholder:"4G" help:"The most --memory that it may give an app."`
	Disk      *procfile.Size     `placeholder:"20G" help:"The most --disk."`
	CPUs      *float64           `name:"cpus" placeholder:"2" help:"The most --cpus, and the limit of an app that names none. 0 sets no ceiling."`
	Processes *int               `placeholder:"4096" help:"The most --processes."`
	Idle      *procfile.Duration `placeholder:"1h" help:"The longest --idle."`
	MaxApps   *int               `placeholder:"10" help:"The most apps that it may have."`
}

func (f ceilingFlags) change() token.CeilingChange {
	return token.CeilingChange{MemoryBytes: f.Memory.Given(), DiskBytes: f.Disk.Given(), CPUs: f.CPUs, Processes: f.Processes, Idle: f.Idle.Given(), Apps: f.MaxApps}
}

type tokensCreateVerb struct {
	Name     string       `arg:"" help:"A name for the token, such as ci."`
	App      []string     `placeholder:"NAME" help:"An app that it may deploy and use, or a prefix such as 'acme-*'. Repeat for more."`
	Metrics  bool         `help:"Let it read /metrics."`
	Ceilings ceilingFlags `embed:""`
}

func (v *tokensCreateVerb) Run(ctx context.Context, api *client.Client) error {
	secret, err := api.CreateToken(ctx, client.NewToken{Name: v.Name, Apps: append([]string{}, v.App...), Metrics: v.Metrics, Ceilings: v.Ceilings.change()})
	if err == nil {
		fmt.Println(secret)
	}
	return err
}

type tokensListVerb struct {
	Format jsonFlag `embed:""`
}

func (v *tokensListVerb) Run(ctx context.Context, api *client.Client) error {
	grants, err := api.Tokens(ctx)
	if err != nil {
		return err
	}
	return printGrants(v.Format, grants)
}

func printGrants(format jsonFlag, grants []token.Grant) error {
	header := []string{"NAME", "APPS", "METRICS", "CREATED", "MEMORY", "DISK", "CPUS", "PROCESSES", "IDLE", "MAX-APPS"}
	return printList(format, grants, header, func(g token.Grant) []string {
		c := g.Ceilings
		return []string{
			g.Name, strings.Join(g.Apps, ","), strconv.FormatBool(g.Metrics), g.Created.UTC().Format(time.DateTime),
			size(c.MemoryBytes), size(c.DiskBytes), cores(c.CPUs), strconv.Itoa(c.Processes), c.Idle.String(), strconv.Itoa(c.Apps),
		}
	})
}

type tokensSetVerb struct {
	Name     string       `arg:"" help:"The token's name."`
	Ceilings ceilingFlags `embed:""`
}

func (v *tokensSetVerb) Run(ctx context.Context, api *client.Client) error {
	grant, err := api.SetCeilings(ctx, v.Name, v.Ceilings.change())
	if err != nil {
		return err
	}
	return printGrants(jsonFlag{}, []token.Grant{grant})
}

type tokensRevokeVerb struct {
	Name string `arg:"" help:"The token's name."`
}

func (v *tokensRevokeVerb) Run(ctx context.Context, api *client.Client) error {
	if err := api.RevokeToken(ctx, v.Name); err != nil {
		return err
	}
	fmt.Printf("the token %s is revoked\n", v.Name)
	return nil
}

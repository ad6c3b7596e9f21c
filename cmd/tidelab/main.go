// Command tidelab measures and tests a Tidewell cluster from outside.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// verbs are added by the file that defines each.
var verbs []kong.Option

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second Ctrl-C skips the clean-up
	options := append(verbs, kong.Name("tidelab"), kong.Description("Measures and tests a Tidewell cluster from outside."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)))
	if len(os.Args) == 1 {
		os.Args = append(os.Args, "--help")
	}
	verb := kong.Parse(&struct{}{}, options...)
	verb.FatalIfErrorf(verb.Run())
}

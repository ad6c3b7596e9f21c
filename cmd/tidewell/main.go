// Command tidewell runs apps that sleep as process images and wake on their first
// request. It is both the node and the client.
package main

import (
	"os"

	"github.com/moby/sys/reexec"

	"tidewell/internal/user/cli"
)

func main() {
	if !reexec.Init() {
		os.Exit(cli.Main(os.Args[1:]))
	}
}

package cli

import (
	"fmt"
	"strings"

	"tidewell/internal/host"
	"tidewell/internal/node"
)

type doctorVerb struct {
	Programs node.Programs `embed:""`
}

func (v *doctorVerb) Run() error {
	if err := host.Check(host.Options{Programs: v.Programs.Paths()}); err != nil {
		return fmt.Errorf("this machine cannot run a node:\n  - %s", strings.ReplaceAll(err.Error(), "\n", "\n  - "))
	}
	fmt.Println("This machine can run a node: root, kernel, userfaultfd, FUSE, namespaces, PostgreSQL and Redis are in order.")
	if err := host.CheckRealTime(); err != nil {
		fmt.Printf("But it allows no real-time threads (%v). Wakes will be slower under load, and rarely a sleep can cut a blocking write short.\n", err)
	}
	return nil
}

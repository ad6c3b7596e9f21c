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
	return nil
}

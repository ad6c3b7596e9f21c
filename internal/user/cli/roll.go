package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"tidewell/internal/front/client"
	"tidewell/internal/user/roll"
)

// connectionLost is the status of an ssh whose other end has rebooted. Whether that was the reason shows soon.
const connectionLost = 255

type rollVerb struct {
	Plan    roll.Plan `embed:""`
	Afresh  bool      `help:"Begin again, instead of going on with a roll of this command that has stopped."`
	Command []string  `arg:"" sep:"none" help:"The program that restarts a node, and its arguments, after --. {node} and {host} stand for the node's name and its peer address's host, as do $TIDEWELL_NODE and $TIDEWELL_HOST."`
}

func (v *rollVerb) Run(ctx context.Context, api *client.Client) error {
	if _, err := exec.LookPath(v.Command[0]); err != nil && !strings.Contains(v.Command[0], "{") {
		return err
	}
	cache, err := os.UserCacheDir()
	if err != nil {
		return fmt.Errorf("keep the roll's progress: %w", err)
	}
	progress, err := roll.OpenProgress(filepath.Join(cache, "tidewell", "rolls"), v.Plan, v.Command, v.Afresh)
	if err != nil {
		return err
	}
	defer progress.Close()
	if err := (&roll.Roll{Plan: v.Plan, Cluster: api, Progress: progress, Restart: v.restart, Out: os.Stderr}).Run(ctx); err != nil {
		return err
	}
	fmt.Println("every node has had its turn")
	return nil
}

func (v *rollVerb) restart(ctx context.Context, n client.Node) error {
	host, _, _ := net.SplitHostPort(n.Peer)
	argv := make([]string, len(v.Command))
	for i, arg := range v.Command {
		if strings.Contains(arg, "{node}") && !isPlainWord(n.Name) || strings.Contains(arg, "{host}") && !isPlainWord(host) {
			return errors.New("a shell could misread its name or address: use $TIDEWELL_NODE and $TIDEWELL_HOST")
		}
		argv[i] = strings.NewReplacer("{node}", n.Name, "{host}", host).Replace(arg)
	}
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), "TIDEWELL_NODE="+n.Name, "TIDEWELL_HOST="+host)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != connectionLost {
		return err
	}
	return nil
}

// isPlainWord keeps what a node calls itself from becoming a command or a flag on the operator's machine.
func isPlainWord(text string) bool {
	const plain = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789.:_-"
	return text != "" && text[0] != '-' && strings.Trim(text, plain) == ""
}

package fdstate

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/fxamacker/cbor/v2"
	"github.com/moby/sys/reexec"
	"golang.org/x/sys/unix"

	"tidewell/internal/engine/proc"
)

// The helper is this program run again, to look at files that may be on a FUSE
// mount. A server that is killed while it waits for itself never exits.
const helperName = "tidewell-fdstate"

func init() { reexec.Register(helperName, runHelper) }

// helperRequest asks for one thing: an object, a named pipe's bytes, the paths of some
// inodes or sockets, a look at the files that are open on volumes, or one at the locks of mapped files.
type helperRequest struct {
	Link   string
	Name   []byte
	Budget budget
	Pipe   *unreadPipe

	PID, UID int // a process of the tree, and its user
	Find     []watchedInode
	Examine  []volumeFile
	Flocked  []string // links in /proc
	Sockets  []string // the same
	Lockers  []locker
}

type helperReply struct {
	Object     object
	Mode       int // of the object
	IsReserved bool
	Budget     budget
	Paths      [][]byte
	Unread     []byte
	Flocks     []mappedFlock

	Failure     []byte
	Unsupported bool
}

func askHelper(request helperRequest) (helperReply, error) {
	var reply helperReply
	input, err := cbor.Marshal(request)
	if err != nil {
		return reply, fmt.Errorf("encode request to file helper: %w", err)
	}
	cmd := reexec.Command(helperName)
	cmd.Stdin, cmd.SysProcAttr = bytes.NewReader(input), nil // the default dies with the calling thread
	output, err := cmd.Output()
	if err != nil {
		return reply, fmt.Errorf("run file helper: %w", err)
	}
	switch err := cbor.Unmarshal(output, &reply); {
	case err != nil:
		return reply, fmt.Errorf("decode reply of file helper: %w", err)
	case reply.Unsupported:
		return reply, &Unsupported{What: string(reply.Failure)}
	case reply.Failure != nil:
		return reply, errors.New(string(reply.Failure))
	}
	return reply, nil
}

func runHelper() {
	var request helperRequest
	err := cbor.NewDecoder(os.Stdin).Decode(&request)
	reply := helperReply{Budget: request.Budget}
	switch {
	case err != nil:
	case request.Link != "":
		var st unix.Stat_t
		if err = unix.Stat(request.Link, &st); err == nil {
			reply.Mode, reply.IsReserved = int(st.Mode&^unix.S_IFMT), st.Size > 0 && st.Blocks*512 >= st.Size
			reply.Object, err = readObject(request.Link, string(request.Name), &reply.Budget)
		}
	case request.Pipe != nil:
		reply.Unread, err = request.Pipe.peek()
	case request.Sockets != nil:
		reply.Paths, err = findSockets(request.PID, request.UID, request.Sockets)
	case request.Flocked != nil:
		reply.Flocks, err = findFlocks(request.Flocked)
	case request.Lockers != nil:
		for _, l := range request.Lockers {
			err = cmp.Or(err, l.checkAlone())
		}
	case request.Find != nil:
		reply.Paths, err = findInodes(request.PID, request.UID, request.Find)
	default:
		err = examine(request.PID, request.UID, request.Examine)
	}
	if u, ok := errors.AsType[*Unsupported](err); ok {
		reply = helperReply{Failure: []byte(u.What), Unsupported: true}
	} else if err != nil {
		reply = helperReply{Failure: []byte(err.Error())}
	}
	if cbor.NewEncoder(os.Stdout).Encode(reply) != nil {
		os.Exit(1)
	}
	os.Exit(0)
}

// enterSandbox gives the helper pid's root folder, and makes tenantMay answer for uid.
// All else is still done as root.
func enterSandbox(pid, uid int) error {
	err := errors.Join(unix.Chroot(proc.Path(pid, "root")), syscall.Setgroups(nil), syscall.Setresgid(uid, 0, 0), syscall.Setresuid(uid, 0, 0))
	if err != nil {
		return fmt.Errorf("enter sandbox: %w", err)
	}
	return nil
}

// tenantMay reports whether a rebuild, which runs as the tenant, would get that access to a path.
func tenantMay(path string, access uint32) bool {
	return unix.Faccessat2(unix.AT_FDCWD, path, access, unix.AT_SYMLINK_NOFOLLOW) == nil
}

package fdstate

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/fxamacker/cbor/v2"
	"github.com/moby/sys/reexec"
)

// The helper is this program run again, to look at files that may be on a FUSE
// mount. A server that is killed while it waits for itself never exits.
const helperName = "tidewell-fdstate"

func init() { reexec.Register(helperName, runHelper) }

// helperRequest asks for one of three things: an object, the paths of some
// inodes, or a look at the types of some files.
type helperRequest struct {
	Link   string
	Name   []byte
	Budget budget

	PID  int
	Find []watchedInode

	Examine []string
}

type helperReply struct {
	Object object
	Budget budget
	Paths  [][]byte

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
		reply.Object, err = readObject(request.Link, string(request.Name), &reply.Budget)
	case request.Find != nil:
		reply.Paths, err = findInodes(request.PID, request.Find)
	default:
		err = refusePipes(request.Examine)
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

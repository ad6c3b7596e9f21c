// Package standby keeps a second copy of a sleeping stack's images on another
// replica, so that the stack can wake there, and so that a damaged block can be
// fetched. A copy is only bytes: whether it may run is for the stack's log to say.
package standby

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/failpoint"
	"tidewell/internal/host"
	"tidewell/internal/pace"
	"tidewell/internal/peer"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/wait"
)

const (
	copyService = "standby.copy"
	filesCall   = "standby.files"
	blockCall   = "standby.block"

	// turnTimeout frees a sender to try another replica, if an earlier copy is stuck.
	turnTimeout = 30 * time.Second
)

// Options connects a Copier to its node.
type Options struct {
	Peers    *peer.Transport
	Pace     *pace.Scheduler
	Logger   *slog.Logger
	ImageDir func(app.ID, app.Part) string
	// Takes reports false if the stack is running here, leaving or not held, when its folders are not to be touched.
	Takes func(app.ID) bool
	// Needs returns what this node's replica names.
	Needs func(app.ID) (ledger.Needs, error)
	// GetFiles, if set, gets this node the system's files that the images map, from the node that has sent those.
	GetFiles func(app.ID, host.Sealed, peer.ID)
	// Replicas, if set, lists the nodes to ask for a block that a copy or a compaction finds damaged here.
	Replicas func(app.ID) []peer.ID
	// OnChanged, if set, follows a copy or a compaction that may have changed the room that the images take here.
	OnChanged func(app.ID)
}

// Copier sends and receives copies of images.
type Copier struct {
	Options
	receiving sync.Map // imageName to a channel that is closed when that copy has ended
}

// imageName names one image, and for a fetch one block of it.
type imageName struct {
	ID    app.ID        `cbor:"1,keyasint"`
	Part  app.Part      `cbor:"2,keyasint"`
	Ref   image.Ref     `cbor:"3,keyasint"`
	Block image.BlockID `cbor:"4,keyasint,omitempty"`
	// Beside is the image of the same part and seal that was sent before this one, if any.
	Beside image.Ref `cbor:"8,keyasint,omitzero"`
	// IsDraft says that another copy will follow at once. Beside is then the image that the part runs from.
	IsDraft bool `cbor:"10,keyasint,omitempty"`
}

// copyHeader opens a copy. Hurried says that requests are held for it.
type copyHeader struct {
	imageName
	Hurried bool `cbor:"5,keyasint,omitempty"`
	// Which blocks the sender can send packed.
	PacksHot bool `cbor:"6,keyasint,omitempty"`
	PacksAll bool `cbor:"7,keyasint,omitempty"`
	// Spare says that the sender stays, with its own images.
	Spare bool `cbor:"9,keyasint,omitempty"`
}

// spareKey marks the context of a Spare copy.
type spareKey struct{}

func (h copyHeader) packing() image.Packing {
	switch {
	case h.PacksAll:
		return image.PacksAll
	case h.PacksHot:
		return image.PacksHot
	}
	return image.PacksNone
}

type sentImages struct {
	ID     app.ID      `cbor:"1,keyasint"`
	Sealed host.Sealed `cbor:"2,keyasint"`
}

// New returns a Copier that serves block fetches. Call Serve to take copies.
func New(opts Options) *Copier {
	c := &Copier{Options: opts}
	peer.Handle(c.Peers, blockCall, func(ctx context.Context, _ peer.ID, name imageName) ([]byte, error) {
		return image.ReadBlock(ctx, c.ImageDir(name.ID, name.Part), name.Ref, name.Block)
	})
	peer.Handle(c.Peers, listCall, c.serveList)
	peer.Handle(c.Peers, dropCall, c.serveDrop)
	if c.GetFiles != nil {
		peer.Handle(c.Peers, filesCall, func(_ context.Context, from peer.ID, sent sentImages) (struct{}, error) {
			c.GetFiles(sent.ID, sent.Sealed, from)
			return struct{}{}, nil
		})
	}
	return c
}

// Push copies the images to a node, which takes only the blocks that it lacks.
func (c *Copier) Push(ctx context.Context, id app.ID, sealed host.Sealed, to peer.ID) error {
	ctx, stop := c.Peers.WhileAnswering(ctx, to)
	defer stop()
	if err := eachImage(id, sealed, "copy", func(name imageName) error { return c.send(ctx, name, to) }); err != nil {
		return err
	}
	// An older node keeps no files, and its images are good while its own are the same.
	_, _ = peer.Call[struct{}](ctx, c.Peers, to, filesCall, sentImages{id, host.Sealed{Parts: sealed.Parts}})
	return nil
}

// PushDraft copies a part's draft to a node, which then lacks few blocks of its next image.
func (c *Copier) PushDraft(ctx context.Context, id app.ID, d host.Drafted, to peer.ID) error {
	ctx, stop := c.Peers.WhileAnswering(ctx, to)
	defer stop()
	return c.send(ctx, imageName{ID: id, Part: d.Part, Ref: d.Ref, Beside: d.Woken, IsDraft: true}, to)
}

func (c *Copier) send(ctx context.Context, name imageName, to peer.ID) error {
	header, err := cbor.Marshal(copyHeader{imageName: name, Hurried: c.Pace.Hurried(string(name.ID)), PacksHot: true, PacksAll: true, Spare: ctx.Value(spareKey{}) == true})
	if err != nil {
		return err
	}
	conn, err := c.Peers.Dial(ctx, to, copyService)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if _, err := conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(header))), header...)); err != nil {
		return err
	}
	return image.Send(ctx, conn, c.ImageDir(name.ID, name.Part), name.Ref, c.mendingOptions(name))
}

// Serve takes copies from other nodes until ctx ends.
func (c *Copier) Serve(ctx context.Context) {
	listener := c.Peers.Listen(copyService)
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			defer conn.Close()
			sender, stop := c.Peers.WhileAnswering(ctx, conn.RemoteAddr().(peer.Addr).Node)
			defer stop()
			context.AfterFunc(sender, func() { conn.Close() }) // or its next copy would wait behind this one
			if err := c.receive(ctx, conn); err != nil && ctx.Err() == nil {
				c.Logger.Info("standby copy was not completed", "error", err)
			}
		}()
	}
}

func (c *Copier) receive(ctx context.Context, conn net.Conn) error {
	var size uint16
	if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return err
	}
	header := make([]byte, size)
	if _, err := io.ReadFull(conn, header); err != nil {
		return err
	}
	var asked copyHeader
	if err := cbor.Unmarshal(header, &asked); err != nil {
		return err
	}
	name := asked.imageName
	done, err := c.awaitTurn(ctx, name)
	if err != nil {
		return err
	}
	defer done()
	if !c.Takes(name.ID) || !slices.Contains(app.Parts, name.Part) {
		return fmt.Errorf("no use for an image of %s here", name.ID)
	}
	defer c.changed(name.ID)
	if err := c.takeImage(ctx, conn, asked); err != nil {
		return err
	}
	if name.IsDraft {
		failpoint.HitFor(name.ID.Name(), "draft.received")
	}
	return c.tidyAfter(ctx, name)
}

func (c *Copier) changed(id app.ID) {
	if c.OnChanged != nil {
		c.OnChanged(id)
	}
}

// tidyAfter removes what a copy has outdated. It can arrive late, so it must not push out what the log names now.
func (c *Copier) tidyAfter(ctx context.Context, name imageName) error {
	idle := c.Takes(name.ID) // first too, or a session could seal and end after the log was read
	needs, err := c.Needs(name.ID)
	if err != nil || !idle || !c.Takes(name.ID) {
		return err
	}
	dir := c.ImageDir(name.ID, name.Part)
	if err := image.Prune(dir, c.imageOptions(name.ID), append(needs.Images(name.Part), name.Ref, name.Beside)...); err != nil || name.IsDraft {
		return err
	}
	return image.Compact(ctx, dir, name.Ref, c.mendingOptions(name))
}

func (c *Copier) takeImage(ctx context.Context, conn net.Conn, asked copyHeader) error {
	if asked.Hurried {
		defer c.Pace.Hurry(string(asked.ID))()
	}
	opts := c.imageOptions(asked.ID)
	opts.Dispensable = asked.Spare && !asked.Hurried
	return image.Receive(ctx, conn, asked.packing(), c.ImageDir(asked.ID, asked.Part), asked.Ref, opts)
}

// awaitTurn waits for another copy of the same image, whose files would have the same names.
func (c *Copier) awaitTurn(ctx context.Context, name imageName) (done func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, turnTimeout)
	defer cancel()
	for own := make(chan struct{}); ; {
		other, busy := c.receiving.LoadOrStore(name, own)
		if !busy {
			return func() { c.receiving.Delete(name); close(own) }, nil
		}
		if err := wait.On(ctx, other.(chan struct{})); err != nil {
			return nil, fmt.Errorf("wait for another copy of the image: %w", err)
		}
	}
}

// Compact gives back the space of the pages that this node's images no longer use.
func (c *Copier) Compact(ctx context.Context, id app.ID, sealed host.Sealed) error {
	defer c.changed(id)
	return eachImage(id, sealed, "compact", func(name imageName) error {
		return image.Compact(ctx, c.ImageDir(id, name.Part), name.Ref, c.mendingOptions(name))
	})
}

// FetchBlock gets one block of an image from whichever other node has it.
func (c *Copier) FetchBlock(ctx context.Context, id app.ID, part app.Part, ref image.Ref, block image.BlockID, from []peer.ID) ([]byte, error) {
	found, err := AskOthers(ctx, c.Peers, from, blockCall, imageName{ID: id, Part: part, Ref: ref, Block: block})
	if errors.Is(err, peer.ErrUnreachable) {
		err = errors.Join(image.ErrUnanswered, err)
	}
	return found, err
}

// AskOthers makes a call on each of the nodes but this one, and returns the first
// bytes that any sends back. It asks all at once, since one may hang.
func AskOthers(ctx context.Context, peers *peer.Transport, nodes []peer.ID, call string, request any) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		block []byte
		err   error
	}
	others := slices.DeleteFunc(slices.Clone(nodes), func(node peer.ID) bool { return node == peers.Self() })
	answers := make(chan answer, len(others))
	for _, node := range others {
		go func() {
			block, err := peer.Call[[]byte](ctx, peers, node, call, request)
			answers <- answer{block, err}
		}()
	}
	failures := errors.New("no other replica has the block")
	for range others {
		a := <-answers
		if a.err == nil {
			return a.block, nil
		}
		failures = errors.Join(failures, a.err)
	}
	return nil, failures
}

func (c *Copier) imageOptions(id app.ID) image.Options {
	return image.Options{Pace: c.Pace, Stack: string(id)}
}

// mendingOptions are for reading an image's blocks here.
func (c *Copier) mendingOptions(name imageName) image.Options {
	opts := c.imageOptions(name.ID)
	if c.Replicas != nil {
		opts.FetchBlock = func(ctx context.Context, ref image.Ref, block image.BlockID) ([]byte, error) {
			return c.FetchBlock(ctx, name.ID, name.Part, ref, block, c.Replicas(name.ID))
		}
	}
	return opts
}

// eachImage takes the app last. If a copy is cut short, the app then boots with
// the parts that must, and does not wake to find its pooled connections reset.
// A damaged image does not hold the others up.
func eachImage(id app.ID, sealed host.Sealed, verb string, do func(imageName) error) (failure error) {
	for _, part := range []app.Part{app.DB, app.Cache, app.Web} {
		name := imageName{ID: id, Part: part}
		for _, ref := range sealed.Parts[part].Images() {
			name.Beside, name.Ref = name.Ref, ref
			if err := do(name); err != nil {
				if failure = fmt.Errorf("%s the image of %s: %w", verb, part, err); !errors.Is(err, image.ErrUnusable) {
					return failure
				}
			}
		}
	}
	return failure
}

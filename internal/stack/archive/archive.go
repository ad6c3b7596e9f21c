// Package archive keeps the latest point of every stack outside the cluster, and reads it back.
//
// Each cluster writes under a lineage of its own, and each stack under its ID, so nothing that is restored writes over its origin:
//
//	LINEAGE/roster                          the apps, domains, accounts and tokens
//	LINEAGE/key-check                       tells a damaged roster from a wrong key while there is nothing else
//	LINEAGE/revoked/MARK                    a token's revocation, until the roster has long had it
//	LINEAGE/standing/ID                     a stack's last suspension or resume
//	LINEAGE/accounts/ACCOUNT                the same for an account
//	LINEAGE/bills/ACCOUNT                   all that an account has used
//	LINEAGE/files/DIGEST                    a release's bundle
//	LINEAGE/apps/ID/POINT-FROM-FIRST.data   a volume.Delta for each volume that differs from point FROM
//	LINEAGE/apps/ID/POINT-FROM-FIRST.link   that point and its release; written once the data has been read back
//	LINEAGE/apps/ID/newest                  names the newest link, so that its loss is noticed
//
// Links form a chain back to FIRST, whose FROM is 0. A name fixes its content, so two nodes may upload one stack at once.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"tidewell/internal/app"
	"tidewell/internal/codec"
	"tidewell/internal/format"
	"tidewell/internal/stack/ledger"
	"tidewell/internal/store/bucket"
)

const linkSuffix, dataSuffix = ".link", ".data"

// Lineage is one cluster's part of an archive.
type Lineage struct {
	Bucket *bucket.Bucket
	Name   string
}

// A stack's points are numbered by their IDs, plus a turn for each time that its log has gone back, as it does with old disks.
const turn = 1_000_000_000_000_000

// place names a link.
type place struct {
	_                  struct{} `cbor:",toarray"`
	Point, From, First uint64
}

type link struct {
	place place

	// At has one point, since only Points stores all of its fields.
	At       ledger.Points `cbor:"1,keyasint"`
	Release  app.Release   `cbor:"2,keyasint"`
	Previous place         `cbor:"3,keyasint"`
	// Links and Bytes count the chain after its first link.
	Links int   `cbor:"4,keyasint"`
	Bytes int64 `cbor:"5,keyasint"`
	// Continues has the last links of the earlier chains that this point is known to descend from. No other chain is ever deleted.
	Continues []place `cbor:"6,keyasint,omitempty" level:"6,optional"`
	// Nonce is that of an epoch whose history has the point.
	Nonce uint64 `cbor:"7,keyasint,omitempty" level:"6,optional"`
	// Checked says that the release's files were compared with their digests.
	Checked bool `cbor:"8,keyasint,omitempty" level:"6,optional"`
	// Suspended and AccountOrder are the stack's when the link was written.
	Suspended    app.Suspension `cbor:"9,keyasint,omitempty" level:"7,optional"`
	AccountOrder int64          `cbor:"10,keyasint,omitempty" level:"7,optional"`
}

func (l link) point() ledger.Point {
	if len(l.At) == 0 {
		return ledger.Point{}
	}
	return l.At[0]
}

func (l Lineage) folderOf(id app.ID) string { return path.Join(l.Name, "apps", string(id)) }

func (l Lineage) pathOf(id app.ID, p place) string {
	return path.Join(l.folderOf(id), fmt.Sprintf("%d-%d-%d", p.Point, p.From, p.First))
}

func (l Lineage) newestPath(id app.ID) string { return path.Join(l.folderOf(id), "newest") }

func (l Lineage) filesPath(digest string) string { return path.Join(l.Name, "files", digest) }

// object is one of a stack's.
type object struct {
	bucket.Entry
	place
}

func (o object) isLink() bool { return strings.HasSuffix(o.Name, linkSuffix) }

// objectsOf lists the newest first.
func (l Lineage) objectsOf(ctx context.Context, id app.ID) (objects []object, _ error) {
	entries, err := l.Bucket.List(ctx, l.folderOf(id))
	for _, entry := range entries {
		o := object{Entry: entry}
		if _, err := fmt.Sscanf(entry.Name, "%d-%d-%d.", &o.Point, &o.From, &o.First); err == nil {
			objects = append(objects, o)
		}
	}
	slices.SortFunc(objects, func(a, b object) int { return cmp.Or(cmp.Compare(b.Point, a.Point), cmp.Compare(b.First, a.First)) })
	return objects, err
}

var errNothing = errors.New("the archive has none of its data")

func (l Lineage) newestOf(ctx context.Context, id app.ID, objects []object) (link, error) {
	if at := slices.IndexFunc(objects, object.isLink); at >= 0 {
		return l.readLink(ctx, id, objects[at].place)
	}
	return link{}, errNothing
}

func (l Lineage) readLink(ctx context.Context, id app.ID, p place) (link, error) {
	found := link{place: p}
	err := l.load(ctx, l.pathOf(id, p)+linkSuffix, &found)
	return found, err
}

// lastLinks returns the links that no other builds on, the newest first.
func lastLinks(objects []object) (last []object) {
	builtOn := map[[2]uint64]bool{}
	for _, o := range objects {
		if o.isLink() {
			if builtOn[[2]uint64{o.First, o.From}] = true; !builtOn[[2]uint64{o.First, o.Point}] {
				last = append(last, o)
			}
		}
	}
	return last
}

// ownLine leaves out each other chain that may hold writes which a link's history lacks.
func ownLine(newest link, objects []object) []object {
	rivals := map[uint64]bool{}
	for _, last := range lastLinks(objects) {
		if last.First != newest.place.First && !slices.Contains(newest.Continues, last.place) {
			rivals[last.First] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(objects), func(o object) bool { return rivals[o.First] })
}

// superseded lists the chains before one that has been whole for longer than any upload lasts. That of the newest link is never among them.
func superseded(objects []object, now time.Time) []object {
	var newest, settled uint64
	for _, o := range objects {
		if o.isLink() {
			if newest = cmp.Or(newest, o.First); now.Sub(o.Written) > oldChainsStay {
				settled = max(settled, o.First)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(objects), func(o object) bool { return o.First >= min(settled, newest) })
}

// save stores a value as CBOR, behind the byte of its format level.
func (l Lineage) save(ctx context.Context, name string, value any) error {
	encoded, err := cbor.Marshal(value)
	if err != nil {
		return err
	}
	return l.Bucket.Write(ctx, name, func(w io.Writer) error {
		_, err := w.Write(append([]byte{byte(format.Five)}, encoded...))
		return err
	})
}

func (l Lineage) load(ctx context.Context, name string, value any) error {
	return l.Bucket.Read(ctx, name, func(r io.Reader) error {
		stored, err := io.ReadAll(r)
		if err != nil || len(stored) == 0 {
			return cmp.Or(err, bucket.ErrDamaged)
		} else if format.Level(stored[0]) > format.Current {
			return fmt.Errorf("format %d needs a newer Tidewell", stored[0])
		}
		return codec.Decode(stored[1:], value)
	})
}

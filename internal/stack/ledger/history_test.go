package ledger

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"tidewell/internal/app"
	"tidewell/internal/engine/image"
	"tidewell/internal/format"
)

// diary is a state that gets points as an owner would add them.
type diary struct {
	State
	now time.Time
}

func newDiary() *diary {
	d := &diary{now: time.Unix(1e9, 0)}
	d.Apply(1, Record{Kind: KindActivate})
	d.deploy()
	return d
}

func (d *diary) add(r Record) Verdict {
	r.Epoch, r.Seq = d.Epoch, d.Seq+1
	return d.Apply(d.Applied+1, r)
}

func (d *diary) next() app.Release {
	current, _ := d.Release()
	return app.Release{Version: current.Version + 1}
}

func (d *diary) deploy() { d.add(Record{Kind: KindRelease, Release: d.next()}) }

func (d *diary) point(after time.Duration, cause app.Cause, label string) Point {
	d.now = d.now.Add(after)
	edit := Edit{Add: Point{UnixMS: d.now.UnixMilli(), Cause: cause, Label: label}}
	edit.Forget, edit.Squeeze = d.Thin(Outlived(d.History.Points, d.now, app.DefaultHistory), nil, d.now)
	d.add(Record{Kind: KindPoint, History: &edit})
	return d.History.Newest()
}

func busyWeek() *diary {
	d := newDiary()
	for range 9 * 24 * 60 {
		d.add(Record{Kind: KindWrite, Part: app.DB})
		d.point(time.Minute, app.AfterWrites, "")
	}
	return d
}

func TestEveryAgeHasAPointWithinAFifthOfIt(t *testing.T) {
	d := busyWeek()
	require.Less(t, len(d.History.Points), 80)
	for age := time.Minute; age <= app.DefaultHistory; age += time.Minute {
		p, err := d.History.Find(app.Moment{Time: d.now.Add(-age)})
		require.NoError(t, err)
		require.LessOrEqual(t, d.now.Sub(p.Time()), age+age/agePerGap)
	}
}

func TestAPointAgesOnlyOnceItIsThePast(t *testing.T) {
	d := newDiary()
	old := d.point(0, app.AtSleep, "")
	d.point(365*24*time.Hour, app.AfterWrites, "")
	d.point(app.DefaultHistory, app.AtSleep, "")
	require.Contains(t, d.History.Points, old)
	d.point(time.Minute, app.AtSleep, "")
	require.NotContains(t, d.History.Points, old)
}

func TestManyDeploysAndLabelsPushOutNeitherARecentLabelNorItsRelease(t *testing.T) {
	d := newDiary()
	var asked []Point
	for range 300 {
		d.deploy()
		asked = append(asked, d.point(time.Second, app.Marked, "old"))
	}
	asked = append(asked, d.point(time.Second, app.BeforeRestore, ""), d.point(time.Second, app.BeforeRewind, ""))
	var automatic []Point
	for range 300 {
		d.deploy()
		automatic = append(automatic, d.point(time.Second, app.BeforeDeploy, ""))
	}
	require.Equal(t, Points(slices.Concat(asked[300-20:], automatic[290:])), d.History.Points)
	require.Equal(t, Squeeze{UnixMS: d.now.UnixMilli(), Label: "old"}, d.History.Squeeze)
	needs, err := NeedsOf(Hint{d.State}, nil)
	require.NoError(t, err)
	require.LessOrEqual(t, len(needs.Releases), mostReleasesInPoints)
	for _, p := range d.History.Points {
		require.True(t, slices.ContainsFunc(needs.Releases, func(r app.Release) bool { return r.Version == p.Version }))
	}
}

func TestARewindNamesAPointThatIsKeptAndNoImage(t *testing.T) {
	d := newDiary()
	p := d.point(0, app.Marked, "here")
	d.add(Record{Kind: KindCache, DurableCache: true})
	rewind := Record{Kind: KindSeal, Release: d.next(), Rewind: Rewind{To: p.ID, UnixMS: p.UnixMS + 1}}
	gone, withImage, stale := rewind, rewind, rewind
	gone.Rewind.To++
	stale.Release.Version--
	withImage.Seal.Sealed.Parts = map[app.Part]image.SealedPart{app.Cache: {}}
	for _, r := range []Record{gone, withImage, stale} {
		require.Equal(t, Refused, d.add(r))
	}
	require.Equal(t, Accepted, d.add(rewind))
	require.False(t, d.Open || d.DurableCache)
	require.Equal(t, Point{ID: d.Applied, UnixMS: p.UnixMS + 1, Cause: app.AfterRewind, Version: 2}, d.History.Newest())
}

func FuzzPointsAreReadAsTheyWereStored(f *testing.F) {
	packed, _ := Points{{1, 2, app.Marked, "größe", 3, 4, 5}, {ID: 6, UnixMS: -1}}.MarshalBinary()
	f.Add(packed)
	f.Fuzz(func(t *testing.T, given []byte) {
		var state State
		if state.History.Points.UnmarshalBinary(given) != nil {
			require.NotEqual(t, packed, given)
			return
		}
		stored, err := encodeState(state)
		require.NoError(t, err)
		read, err := decodeState(bytes.NewReader(stored))
		require.NoError(t, err)
		require.True(t, slices.Equal(state.History.Points, read.History.Points))
	})
}

func BenchmarkReadState(b *testing.B) {
	for name, d := range map[string]*diary{"no points": newDiary(), "a busy week": busyWeek()} {
		dir := b.TempDir()
		require.NoError(b, writeState(dir, stateFile, d.State))
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := readState(dir, stateFile)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(len(d.History.Points)), "points")
		})
	}
}

func TestNoBoundOnNumberDropsAMarkThatNoVerbHasNamed(t *testing.T) {
	for _, deploys := range []bool{false, true} {
		d, named := newDiary(), map[Point]bool{}
		var marks []Point
		for range 2 * mostPoints {
			if marks = append(marks, d.point(time.Second, app.Marked, "nightly")); deploys {
				d.deploy()
			}
			for _, p := range d.CrowdedOut() {
				named[p] = true
			}
			for range 3 {
				d.point(time.Second, app.AfterWrites, "")
			}
			for _, p := range marks {
				require.NotEqual(t, named[p], slices.Contains(d.History.Points, p))
			}
		}
	}
}

func TestThePointOfAFailedRewindBringsNoCacheBack(t *testing.T) {
	s := State{Level: format.Six, Open: true, DurableCache: true, Releases: []app.Release{{Version: 1}}}
	apply := func(r Record) uint64 {
		r.Seq = s.Seq + 1
		require.Equal(t, Accepted, s.Apply(s.Applied+1, r))
		return s.Applied
	}
	begin := Record{Kind: KindPoint, History: &Edit{Add: Point{UnixMS: 1, Cause: app.BeforeRewind}}}
	rewind := func(to uint64) (undo uint64) {
		s.Open = true
		undo = apply(begin)
		apply(Record{Kind: KindSeal, Release: app.Release{Version: len(s.Releases) + 1}, Rewind: Rewind{To: to, UnixMS: 1, LoadCache: true}})
		return undo
	}
	undo := rewind(apply(begin))
	require.False(t, s.DurableCache)
	require.True(t, s.IsWayBackWithCache(undo))
	rewind(undo)
	require.True(t, s.DurableCache)
}

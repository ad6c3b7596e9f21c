package policy

// A page of pointers or small objects is touched many times as often as one of opaque data, and it packs. So faults on
// such pages, the skeleton, are counted apart, and buy only their like. See journal/design/skeleton.md.

// Layers says which blocks are of the skeleton. An image.Image is one.
type Layers interface {
	IsPacked(position int) bool
	SkeletonIn(start, end int) (pages, diskPages int)
}

// skeletonSizes are the ranges whose skeleton is loaded beside the process, largest first.
var skeletonSizes = [...]int{262144, 65536, 16384, 4096, 1024, 256}

// leastSkeletonFaults, outside a range's busiest quarter, are more than chance.
const leastSkeletonFaults = 4

// isBought reports whether the skeleton around a position is on its way.
func (f *Forecast) isBought(position int) bool {
	if f.AllBought {
		return true
	}
	for _, size := range skeletonSizes {
		if f.ranges[area{Around(position, size), true}].bought {
			return true
		}
	}
	return false
}

// buySkeleton returns the largest range around a counted fault whose skeleton costs less than the faults to come, and that cost.
func (f *Forecast) buySkeleton(position int, toCome float64, p Prices) (_ Range, cost float64) {
	for i, size := range skeletonSizes {
		a := area{Around(position, size), true}
		t := f.ranges[a]
		if t.spread() < leastSkeletonFaults {
			continue
		}
		if t.cost == 0 {
			pages, diskPages := f.Layers.SkeletonIn(a.Start, a.End)
			t.cost = float64(pages)*p.install + float64(diskPages)*p.page/largeReadGain
		}
		cost = max(t.cost-t.paid, 1)
		t.bought = toCome*float64(t.spread())*p.fault >= cost
		if f.ranges[a] = t; t.bought {
			f.credit(position, skeletonSizes[:i], cost)
			return a.Range, cost
		}
	}
	return Range{}, 0
}

// credit books what a part has cost on the ranges of those sizes around it, whose rest is so much cheaper.
func (f *Forecast) credit(position int, sizes []int, cost float64) {
	for _, size := range sizes {
		a := area{Around(position, size), true}
		t := f.ranges[a]
		t.paid += cost
		f.ranges[a] = t
	}
}

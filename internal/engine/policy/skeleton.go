package policy

// A page of pointers or small objects is touched many times as often as one of opaque data, and it packs. So faults on
// such pages, the skeleton, are counted apart, and buy only their like. See journal/design/skeleton.md.

// Layers says which blocks are of the skeleton. An image.Image is one.
type Layers interface {
	IsPacked(position int) bool
	SkeletonIn(start, end int) (pages, diskPages int)
}

// boughtSizes are the ranges that are loaded beside the process, largest first.
var boughtSizes = [...]int{262144, 65536, 16384, 4096, 1024, 256}

// leastBuyingFaults, outside a range's busiest quarter, are more than chance.
const leastBuyingFaults = 4

// isBought reports whether the skeleton around a position, or else the data, is on its way.
func (f *Forecast) isBought(position int, packed bool) bool {
	for _, size := range boughtSizes {
		if f.ranges[area{Around(position, size), packed}].bought {
			return true
		}
	}
	return false
}

// buy returns the largest range around a counted fault whose pages of its kind cost less than the faults to come, and that cost.
func (f *Forecast) buy(position int, packed bool, toCome float64, p Prices) (_ Range, cost float64) {
	for i, size := range boughtSizes {
		a := area{Around(position, size), packed}
		t := f.ranges[a]
		if t.spread() < leastBuyingFaults {
			continue
		}
		if t.cost == 0 {
			pages, diskPages := f.Layers.SkeletonIn(a.Start, a.End)
			if !packed {
				pages, diskPages = size-pages, size
			}
			t.cost = float64(pages)*p.install + float64(diskPages)*p.page/largeReadGain
		}
		cost = max(t.cost-t.paid, 1)
		t.bought = toCome*float64(t.spread())*p.fault >= cost
		if f.ranges[a] = t; t.bought {
			f.credit(position, packed, boughtSizes[:i], cost)
			return a.Range, cost
		}
	}
	return Range{}, 0
}

// credit books what a part has cost on the ranges of those sizes around it, whose rest is so much cheaper.
func (f *Forecast) credit(position int, packed bool, sizes []int, cost float64) {
	for _, size := range sizes {
		a := area{Around(position, size), packed}
		t := f.ranges[a]
		t.paid += cost
		f.ranges[a] = t
	}
}

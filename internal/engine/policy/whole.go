package policy

import "tidewell/internal/xp"

import "time"

const (
	// faultTime is how long a program waits for a page from a good disk, with both hand-overs.
	faultTime = 250 * time.Microsecond
	// faultBytes of windows and streams take as long as one more fault.
	faultBytes = 512 << 10
	// tollLearning is the weight of the latest wake.
	tollLearning = 1.0 / 3
)

// Toll is what paging has cost a tree's recent wakes until their first answers. The zero value knows of none.
type Toll struct {
	Seconds float64 `cbor:"1,keyasint,omitempty"` // the sum of those, each times its weight
	Weight  float64 `cbor:"2,keyasint,omitempty"` // the sum of the weights; what it lacks of 1 is a guess's
}

// AfterWhole returns the toll after a wake that showed nothing, so that one dear wake is not held against a tree for ever.
func (t Toll) AfterWhole() Toll {
	return Toll{t.Seconds * (1 - tollLearning/2), t.Weight * (1 - tollLearning/2)}
}

// AfterPaged returns the toll after a wake that had so many faults on the disk, and read so much.
func (t Toll) AfterPaged(faults, readBytes int64) Toll {
	took := time.Duration(faults+readBytes/faultBytes) * faultTime
	if xp.On("F") && t.Weight == 0 {
		took /= 2
	}
	return Toll{t.Seconds + (took.Seconds()-t.Seconds)*tollLearning, t.Weight + (1-t.Weight)*tollLearning}
}

// Expected returns what paging would cost the next wake. guess is for memory that does not pack. Memory that packs to a small
// share is pointers and small objects, of which a request touches far more pages.
func (t Toll) Expected(guess time.Duration, packedShare float64) time.Duration {
	share := min(max(packedShare, 0.25), 1)
	return time.Duration((t.Seconds + (1-t.Weight)*guess.Seconds()/(share*share)) * float64(time.Second))
}

package policy

import "tidewell/internal/engine/image"

// Recollection is what the working set of an earlier boot says about some content. The zero value says nothing.
type Recollection struct {
	chance float32
	early  bool // the wake waited for it
}

// Recall returns what a page of that working set says about each of so many parts of its content.
func Recall(h image.HotPage, parts int) Recollection {
	return Recollection{float32(recordOf(h).chance / float64(parts)), !h.Later}
}

// Or joins what two pages say about the same content.
func (r Recollection) Or(other Recollection) Recollection {
	return Recollection{max(r.chance, other.chance), r.early || other.early}
}

// And joins what is said about two parts of one page.
func (r Recollection) And(other Recollection) Recollection {
	return Recollection{r.chance + other.chance, r.early || other.early}
}

// Faded returns what it says one boot later.
func (r Recollection) Faded() Recollection { return Recollection{r.chance / 2, r.early} }

// record is no surer of a page than a survey would be.
func (r Recollection) record() record {
	return record{chance: min(float64(r.chance), float64(Requested)), behind: !r.early, installed: true}
}

package bench

import (
	"os"
	"strings"
)

func (r *run) variants(f func() error) error {
	for i, v := range strings.Fields(os.Getenv("VARIANTS")) {
		_ = os.WriteFile(os.Getenv("VARIANT_FILE"), []byte(v), 0o644)
		if i > 0 {
			r.dice.reseed(r.Seed + uint64(i))
			r.Train = 0
		}
		if err := f(); err != nil {
			return err
		}
		for _, s := range r.report.Series {
			if !strings.Contains(s.Name, "@") {
				s.Name += "@" + v
			}
		}
		for _, s := range r.report.Figures {
			if !strings.Contains(s.Name, "@") {
				s.Name += "@" + v
			}
		}
	}
	r.report.Headline = r.report.Series[0].Name
	return nil
}

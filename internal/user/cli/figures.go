package cli

import (
	"encoding/csv"
	"fmt"
	"os"
	"strings"
	"time"

	"tidewell/internal/app"
)

// tableFlags are those of the listings that a spreadsheet may want.
type tableFlags struct {
	JSON bool `xor:"format" help:"Print JSON."`
	CSV  bool `xor:"format" help:"Print CSV."`
}

// printCSV puts an apostrophe before each cell that a spreadsheet would run as a formula.
func printCSV(rows ...[]string) error {
	out := csv.NewWriter(os.Stdout)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = asText(printable(cell))
		}
		_ = out.Write(cells) // out keeps the error
	}
	out.Flush()
	return out.Error()
}

// asText also looks after each semicolon, at which spreadsheets split cells in many countries.
func asText(cell string) string {
	pieces := strings.Split(cell, ";")
	for i, piece := range pieces {
		if start := strings.TrimLeft(piece, " \t\r\n\""); start != "" && strings.ContainsRune("=+-@", rune(start[0])) {
			pieces[i] = "'" + piece
		}
	}
	return strings.Join(pieces, ";")
}

// moment is a flag that takes a time, or how long ago that was.
type moment struct{ time.Time }

func (m *moment) UnmarshalText(text []byte) error {
	if m.Time = app.ParseMoment(string(text), time.Now()).Time; m.IsZero() {
		return fmt.Errorf("bad time %.40q: give an age such as 10m or 30d, a day such as 2027-01-31, or 2027-01-31T12:00:00Z", text)
	}
	return nil
}

func showBytes(bytes int64) string {
	size, units := float64(bytes), []string{"B", "KiB", "MiB", "GiB", "TiB", "PiB"}
	if bytes < 1024 {
		return fmt.Sprint(bytes, " B")
	}
	for ; size >= 1024 && len(units) > 1; units = units[1:] {
		size /= 1024
	}
	return fmt.Sprintf("%.1f %s", size, units[0])
}

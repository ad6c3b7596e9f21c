// Command figures draws the README's plot, docs/figures.svg, from docs/figures.csv. Run it by `make figures`.
package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"image/color"
	"io"
	"log"
	"os"
	"strconv"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

const (
	dataPath, plotPath = "docs/figures.csv", "docs/figures.svg"
	targetMS           = 500
)

var (
	blue = color.RGBA{R: 0x09, G: 0x69, B: 0xda, A: 0xff}
	grey = color.Gray{Y: 0x70}
	red  = color.RGBA{R: 0xcf, G: 0x22, B: 0x2e, A: 0xff}
)

type figure struct {
	what                string
	medianMS, slowestMS float64
	ours                bool
}

func main() {
	log.SetFlags(0)
	data, err := os.Open(dataPath)
	if err != nil {
		log.Fatal(err)
	}
	figures, err := read(data)
	if err != nil {
		log.Fatalf("read %s: %v", dataPath, err)
	}
	if err := save(figures, plotPath); err != nil {
		log.Fatalf("draw %s: %v", plotPath, err)
	}
}

// read takes the first four columns. The others say where a row comes from.
func read(data io.Reader) ([]figure, error) {
	rows, err := csv.NewReader(data).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) < 2 || len(rows[0]) < 4 {
		return nil, errors.New("give a header and rows that begin with what,median_ms,slowest_ms,tidewell")
	}
	var figures []figure
	for _, row := range rows[1:] {
		median, badMedian := strconv.ParseFloat(row[1], 64)
		slowest, badSlowest := strconv.ParseFloat(row[2], 64)
		ours, badOurs := strconv.ParseBool(row[3])
		if err := errors.Join(badMedian, badSlowest, badOurs); err != nil {
			return nil, fmt.Errorf("%q: %w", row[0], err)
		}
		if median <= 0 || slowest < median {
			return nil, fmt.Errorf("%q: the median must be above 0, and at most the slowest wait", row[0])
		}
		figures = append(figures, figure{row[0], median, slowest, ours})
	}
	return figures, nil
}

// save draws a row for each figure: a dot at the median, and a line from there to the slowest wait.
func save(figures []figure, path string) error {
	plot.DefaultFont.Variant, plotter.DefaultFont.Variant = "Sans", "Sans"
	p := plot.New()
	p.X.Label.Text, p.X.Scale = "ms", plot.LogScale{}
	p.X.Min, p.X.Max = 20, 7000
	// The padding leaves room for a viewer that has only a wider font.
	p.Y.Width, p.Y.Tick.Length, p.Y.Padding = 0, 0, 30
	var waits, rows plot.ConstantTicks
	for _, ms := range []float64{20, 50, 100, 200, 500, 1000, 2000, 5000} {
		waits = append(waits, plot.Tick{Value: ms, Label: fmt.Sprint(ms)})
	}
	target := line(plotter.XYs{{X: targetMS, Y: 0.5}, {X: targetMS, Y: 0.5 - float64(len(figures))}}, red, 1)
	target.Dashes = []vg.Length{4, 3}
	p.Add(target)
	for i, f := range figures {
		y, ink := -float64(i), color.Color(grey)
		if f.ours {
			ink = blue
		}
		median := plotter.XYs{{X: f.medianMS, Y: y}}
		label, err := plotter.NewLabels(plotter.XYLabels{XYs: median, Labels: []string{fmt.Sprint(f.medianMS)}})
		if err != nil {
			return err
		}
		label.TextStyle[0].XAlign, label.TextStyle[0].YAlign, label.Offset.X = draw.XRight, draw.YCenter, -10
		dot := &plotter.Scatter{XYs: median, GlyphStyle: draw.GlyphStyle{Color: ink, Radius: 4.5, Shape: draw.CircleGlyph{}}}
		p.Add(line(plotter.XYs{median[0], {X: f.slowestMS, Y: y}}, ink, 2), dot, label)
		rows = append(rows, plot.Tick{Value: y, Label: f.what})
	}
	p.X.Tick.Marker, p.Y.Tick.Marker = waits, rows
	return p.Save(20*vg.Centimeter, 7*vg.Centimeter, path)
}

func line(points plotter.XYs, ink color.Color, width vg.Length) *plotter.Line {
	return &plotter.Line{XYs: points, LineStyle: draw.LineStyle{Color: ink, Width: width}}
}
